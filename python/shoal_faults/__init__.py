"""A fault suite on real processes: it records what clients see, then checks the record."""
