# The target has the last word

## The problem

Losing racks starts thousands of copies at once, on disk readings that are seconds or minutes old.
Elasticsearch (46128) and Ceph (22797) both admitted many copies just under a limit. In a model of
675,000 copies onto 2,850 fairly full hosts:

| Choice of target | Hosts overfilled |
|---|---|
| Random | 1,353 |
| The better of two | 537 |
| The better of two, with a reservation at the target | 0 |

## The design

The target reserves. A reservation kept by the controller or the source leaks when either dies (Ceph
22255), and needs leases to clean up. Ours is a number in the target's memory, tied to a copy that the
target itself drives, so there is nothing for anyone else to release.

A host that turns a copy away, or breaks a rule, sends the leader its own reading, not a verdict. The
planner then runs its usual evaluator on better facts, and `RULES_UNMET` names the rule with no second
path. The host repeats the notice after its replicas have gone, or a frozen reading would send them
straight back.

Tags can be stale too: a host may come back in another rack, and a term may open before the planner
has reacted. So each primary also holds its term's members against the rules about fixed tags.

## What failed

- **Rules are not the only limit.** The first test of frozen readings turned no copy away: its hosts
  were so full that they took none before any rule was asked. The store keeps a reserve of its own,
  and the planner did not hear of it. A notice now says so, and such a host is emptied.
- **Nearest miss, taken literally.** Under a `prefer freedisk` rule that every host bent, one host of
  eight got no replicas at all, since a few bytes outranked balance. In a running cluster, misses
  within a tenth of the bound now tie. `tenure place` stays exact.
