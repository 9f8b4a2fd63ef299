"""Checks a record of MPI traffic under faults against Libra's promises; see docs/audit.md."""
