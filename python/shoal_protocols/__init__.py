"""Times small and large queries through each client protocol."""
