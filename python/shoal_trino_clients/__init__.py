"""Drives Shoal through the Python and Java clients of Trino: failover, CPU and downloads."""
