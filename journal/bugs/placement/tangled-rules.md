# The placer gives up on strict rules that have a layout

**Open, and narrowed.** Found by a model that listed the promises and their exceptions. With nine replicas and eight `at most 1 per` rules, a shard had a copy on the one host that no layout includes, and its writes were refused as "too tangled".

**Cause.** The exact search goes depth first from the cheapest host, and spent all its work below that first choice.

**Fix, in part.** When it runs out of work with no layout, `Wander` tries a tabu search, which undoes any choice at once. That solves the case above, for each of 20 shards.

**What failed.** One layout hidden among 3,000 hosts with 32 random tags is still missed. With eight times the work the tabu search missed it too, and took the whole to 12 s; at 100 to 1,000 hosts the layout was then found.

**Why no bound is enough.** Rules of `at most 1 per` ask for an independent set in the graph of hosts that share a value. No way is known to find one of nine among thousands that is much better than trying, and the caller leads a cluster. Refusing the rules that could form a puzzle would refuse `at most 1 per rack` beside two other such tags.

**Cost.** An eighth more steps before giving up.

**Tests.** `PlacerTest.aPuzzleThatHasALayoutIsSolved`; and `thePlacerSaysThatItGaveUp…`.
