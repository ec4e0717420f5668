"""Checks that a long `shoal-bench run` neither leaks resources nor slows down."""
