"""Utilities for tests that drive real processes."""
