"""The benchmark. It uses only what users have: the `tenure` command and the HTTP API.

`main` runs the `sections` that `catalog` names. Most start a `lab`, put a `load` on it, and read
the cost from the `machine`.
"""
