"""A check of Tenure from outside: it knows the HTTP API, the lab and the docs, and no more.

`main` runs each part on a `lab` of its own. A part is a `stage`: the long `scenario`, or one of the
`drills`. On it `resident` and `roamer` game servers, `operators` and `faults` act, and `service`
makes demands. All that they see goes into a `record`, and the `judge` reads nothing else.
"""
