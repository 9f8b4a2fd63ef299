"""Generates the MPI headers, entry points and function list from the API table in src/bindings/api."""
