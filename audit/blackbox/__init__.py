"""A check of Tenure from outside: it knows the docs and the public interfaces, and no more.

`main` runs each part on a `lab` of its own. A part is a `stage`: the long `scenario`, or one of the
`drills`. On it game servers, `operators` and `faults` act, and `service` makes demands. All that
they see goes into a `record`, and the `judge` reads nothing else. audit/README.md has more.
"""
