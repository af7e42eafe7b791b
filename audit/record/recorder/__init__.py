"""Records what clients send and get while a lab fails, and judges that. See ../README.md."""
