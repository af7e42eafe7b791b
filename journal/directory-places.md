# A directory that hardly moves

An entry's key held the index of its slot's list. So when one keeper of five changed, all five sent every entry to a
majority of the new list, all five committed it again, and all five deleted the old copy. That was most of a
retirement's work. A new name took four wide-area rounds meanwhile: look, prepare, read the earlier list, accept. An
added cluster took no slots, since taking one cost so much.

## Options

| | For | Against |
|---|---|---|
| Five numbered places, each an acceptor that is sealed, shipped and opened | The simplest proof for one replacement | A group of fewer than five must keep several places in one cluster, and so write each name five times even if it is alone; or it needs a second protocol to grow. A place is silent while it is shipped, so one more slow keeper costs the fast ballot |
| Keep the keys, and send the fast ballot while the earlier list is read | A small change | Ships as much as before. And a later ballot cannot tell whether one stray vote in the old list or the fast votes in the new were chosen |
| **One entry for each cluster, and quorums of both lists until the old one is finished** | One protocol for growing, shrinking, replacing and overlapping. The leaver votes to the end | A ballot must reason about several lists |

Only the third was built. The first two fell on paper, for the reasons given. It needs no migration, since a list
that is changed in place keeps its predecessor's key.

## Why it is safe

A list may be forgotten once every majority of the next leads to each value that was chosen. `gossip.Places` has the
rule. If the newcomers have a decision, a later majority either has one of them in it, or consists of keepers who stayed
and is an earlier majority too. If as many come as leave, each newcomer stands for a leaver, so only leavers ship.

Working it through found four traps. Each is now a planted bug.

| Trap | Guard |
|---|---|
| A leaver's bare promise, if dropped, lets a lower ballot win beside a higher one's stray vote | A promise is overtaken by a ballot in both lists |
| Fast votes can look chosen in the old list and in the new at once | The oldest list decides, and an entry refuses a proposer whose oldest list is older than its votes' |
| A keeper that has deleted its entries answers blank to a proposer that missed the list's end | It durably closes the list first |
| A second change is shipped before the first has delivered | Only the oldest unfinished list ships |

`ChurnTest` has rivals race for names in eight clusters that are added and retired several at a time, faster than
slots change hands, with most decisions never learned, restarts, dark clusters and clusters that hear of no list's end.
