"""A check of Tenure from outside: it knows the HTTP API, the lab and the docs, and no more."""
