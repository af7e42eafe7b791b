# The whole target on 200 hosts

## The question

[The run of 3,010 hosts](crowded-target.md) carried a quarter of the load, as most of a crowded host's cost is fixed. Do 200 hosts of four cores carry the same 90 million objects and 400,000 activations a second,
through the same events and a launch of 1,000,000? Where does their time go, and what gives way first?

These are the target's own data and load. One machine holds a twenty-fifth of those cores, so it takes 200 machines, and 54 for the load.

The ramp left one more question for the same machines. A shard loop ran for 65% of the time and waited for a core for 27%, while 28% of its machine was idle. Does a higher priority, or a core of its own, give that time back?
