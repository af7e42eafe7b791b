# Saves were acknowledged with every copy in one rack

Found by an earlier tester, a model. With racks of five, one and one hosts and a class with no rule, the two small racks were
killed in turn. Saves went on, on three hosts of the large rack, and did not say `relaxed`. Losing that rack would have lost them.

**Cause.** The spread over racks was only a cost to the placer, which looks at the hosts that are up. When none was left in
another rack, one rack was the best layout, and nothing judged the result.

**Fix.** `TwoRacks` judges each placement that the planner records, and counts hosts that are down. If three racks could hold
the class, a shard in one rack is marked unmet, which its term carries to the primary, and its move out is not put off. With
two racks it is marked `relaxed`. `safe-to-stop` asks the same judge.

**Not taken.** An unwritten strict rule, `at most N-1 per rack`, in the class's policy. The placer would then leave a shard
short of copies just when it is most exposed, and a class of two replicas would stop granting too. And primaries do not know
the other hosts' disks, so they would go on demanding a rack that a `freedisk` rule forbids.

**Cost.** With one rack of three left, saves stop until a second returns or the others are drained. A drained host is
[called back](drain-stops-saves-in-one-rack.md) for this. No format or message changes; the judgement holds whenever the controller's leader runs 0.3.1.

**Test.** `OneRackLeftTest`. The seeded runs give every class `at most 1 per rack`, and do not reach this.
