# After `--keep-older`, each object comes from its newest copy

**Problem.** A rebuilt cluster either kept a protected class whole, undoing writes that a standby had, or gave it up whole and relied on its standbys. `OlderCopies` chose, in 207 lines, from who was sound at that moment. A wrong choice could not be taken back, so give-ups gained two refusals, and the runbook rules about order.
Nine bugs were fixed there, each fix bringing the next. Three were left: a [retired standby](bugs/recovery/retired-standby-counts-as-older.md), a [partly lost one](bugs/recovery/partly-lost-standby-counts-as-sound.md), and [a dry run](bugs/recovery/dry-run-misses-later-loss.md) that could not see the choice coming.

| Option | Outcome |
|---|---|
| Count retired standbys as sound | Tried for 0.4.1. It turned an older object into a `LOST` one |
| Keep a class shard by shard | Not built. Clusters have different numbers of shards, and the choice would still be made once |
| Keep every class, and read an older holder with all its standbys | A model's prototype on 76f23d58, of 96 lines. It passed the three bugs' four tests. Of 48 other cases 10 differed: seven got the latest write, and three pinned the old rules. It believed no absence, so by reading a deleted minted id came back, and any other deletion was `LOST` |
| **The same, but with sound standbys read only those** | Kept. It gives exactly what the give-up gave |
| Serve an older standby's copy when a sound home is lost | Not taken. The word was given for that cluster's own objects |

**How it works.** A member of a list is *older* once its rebuild has the class in `merged_tables`. That is one more `Loss`, which `MissingRecord` weighs for each id:

| Holder | Standbys | The heir reads | An absence, or a tombstone |
|---|---|---|---|
| Sound | Any older | The holder, and waits if that is dark | Is believed |
| Older | All sound | The standbys | Is believed |
| Older | Any older or gone, or none | All that are left; the newest wins | Is `LOST` |
| Gone | Any older | Nothing | Is `LOST` |

Lists are dropped once they are handed over, so the last two rows are kept as `write_offs`. An older member's sweep is partial, so a record that only a standby has is handed over too.

**What was not obvious.**

- *"All copies are prefixes of one history" is not quite true.* A survivor may have logged a move that never committed, while the lost hosts went on saving. Its generation is then the highest, with the oldest state. So an unconfirmed record wins only if its sequence is higher too.
- *A holder's earlier lists count.* With its only standby retired, its last list has none. The prototype knew this; a planted bug now shows it.
- *An heir that has not heard the word* would take an older standby for a sound one. The check that turns away a sender who has not heard of a loss covers this, so no message changed.
- *Listings read standbys too*, when a holder is dark. Striking the standbys off had hidden that. They now ask the holder unless all standbys are sound, which also mends a listing beside a standby that gave up shards.
- *Abandoning a dark cluster* is refused while its objects seem within reach. With closed shards on its list they seem so for ever, so that check and the dry run count closed shards as older.

**The gate.** An heir of 0.4.1 would read an older holder alone. So a protected class stays closed until every joined cluster runs 0.5.0, and the command says so. Retired clusters need not: they only sweep and answer, and a dark one could never be upgraded. What 0.4.1 stored is read as before.

**Cost.** Nothing on the request path. Objects of an older home wait until its standing is outwaited, and for a dark standby until that is abandoned; the refused give-up made them wait as long. The cluster's other lost shards no longer wait with them.
A give-up beside a dark standby is no longer refused. Its dry run names the older copies that it discards, and `--keep-older` as the way to keep them.
A home that gives up before a standby says `--keep-older` loses its objects, even if it had said the word under 0.4.1.

**Tests.** `NewestCopyTest`. Ten planted bugs take out one rule each. Two were missed at first, because another list or `spread_tables` gave the same answer, and their stories were changed.
