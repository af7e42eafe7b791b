# Two foundings at the same moment both won

**Found by** the configuration and follow-up testers, both models.

**How it showed.** Two clusters that named each other as seeds were each given `config inject` of themselves. There were two groups, and one name had an owner in each.

**Cause.** A founding only read its seeds. Racers met only if their lists shared a cluster.

**Fix.** Every cluster that a founding leads to, by its list or from seed to seed, consents to it, and then polls its own seeds. Consents are
taken in the order of the names, so one racer gets them all, and the other hears `CONFLICT`. A consent that is given again lapses from then.
Consenting does not make an unlisted cluster follow the group, or a stranger could capture it by naming it as a seed.

**Cost.** A few round trips, once. New clusters among the seeds must have a leader, and run 0.3.1. With seeds that lead one way only, a host
that stalled between its last check and the vote could still [found a second group](stalled-founder.md).

**Test.** `FoundingTest.ofFoundingsWithNoClusterInCommonOneWins`.
