"""Says where the time of a run went, from the machines' raw samples."""
