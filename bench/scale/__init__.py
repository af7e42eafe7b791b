"""A large group on many machines: its plan, what each machine does, and the report."""
