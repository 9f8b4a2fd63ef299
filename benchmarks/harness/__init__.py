"""Runs the benchmark programs under Libra and other MPI libraries, and compares the results."""
