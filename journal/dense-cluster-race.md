# The largest dense cluster, release against release

## The question

On one machine a packet costs a few microseconds. On the target's virtual machines it crosses a tunnel on the host's own four cores, and other tenants take some of those.
So one machine cannot say which of these holds there:

1. Does the largest dense cluster, 30 hosts in cells, carry its share of 67,000 activations a second? What does 0.5.0 carry on the same machines?
2. Do two shard loops on four cores gain more than their extra packets cost?
3. What do a robbed host and a killed rack cost its players?

That takes 30 machines of four cores, and 8 for the load.
