"""The scenario of writes: faults in their commits, and a check of the tables afterwards."""
