"""Times heavy analyst queries on a freight lake, and checks their answers against DuckDB."""
