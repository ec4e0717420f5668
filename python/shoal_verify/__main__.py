"""The entry point. `command` is a module of its own because worker processes import it."""

import sys

from shoal_verify.command import main

if __name__ == "__main__":
    sys.exit(main())
