"""Holds a record to the promises. Nothing here touches a process, a socket or a clock."""
