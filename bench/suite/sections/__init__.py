"""One module for each subject. A section takes a `Bench` and returns its figures."""
