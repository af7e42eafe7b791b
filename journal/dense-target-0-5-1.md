# The whole target on 200 hosts, again

## The question

[The last run](dense-target.md) served 298,000 of 400,000 activations a second, and no repair or retirement ended under load. Since then the signals of load, the pace of background work, the turns and the store have changed.
[Thirty hosts](dense-cluster-race.md) cannot show fourteen regions' travellers, a retirement of 6.5 million objects, or the worst machine of two hundred.

Do the same 200 hosts of four cores now serve the whole load? Does each change end under load, before the next begins? What gives way first?
