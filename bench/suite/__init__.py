"""The benchmark. It uses only what users have: the `tenure` command and the HTTP API."""
