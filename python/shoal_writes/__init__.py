"""Measures the dashboards' latency beside `CREATE TABLE AS`."""
