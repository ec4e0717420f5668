"""Checks that a careless query hurts no node and no other user."""
