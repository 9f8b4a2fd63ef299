"""The harness's exception."""


class HarnessError(Exception):
    """A problem that ends the run with a message instead of a traceback."""
