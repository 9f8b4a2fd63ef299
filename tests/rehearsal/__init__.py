"""Takes ocean_model through the faults of a long forecast on one machine; see docs/rehearsal.md."""
