# A complete placer that is also fast

## The problem

A greedy placer misses layouts that exist. With `at most 1 per rack` and `at most 1 per power`, taking
the roomiest host first can block both of the others; Solr's rule-based placement failed this way,
and placed 209 objects a second on 3,000 hosts. CRUSH is fast (about 69,000 a second) but stateless, so
its greatest load was 1.36 times the mean, and it moved up to 1.9 times the minimum. We wanted a
complete search at twice CRUSH's speed, within 1.05 on both.

## One reading of the rules

Every form turned out to be a cap on groups of hosts. A spread caps each value. `at least 2 where X`
caps the hosts that are *not* X at the replicas less two. A plain condition caps those that fail it at
none. Checking, placing and explaining all use those two functions, group and cap.

Under one such rule, cheapest-first is exact, so each rule gives a bound and a candidate answer. With
the usual rules the first candidate meets the bound, and the search never branches: 190,000 to 200,000
placements a second. Keeping loads, which CRUSH does not, gives 1.008 and 1.00.

## When rules pull against each other

| Search | Five replicas, four rules, 3,000 hosts | Random rule sets on 1,000 hosts, 40 placements each |
|---|---|---|
| Exact, over a shortlist of hosts | The benchmark did not finish in 100 s | not run |
| Branch briefly over all hosts first; give up proving the best *balance* | 1,100 a second | 4 of the first 149 took over 2 s |
| Also add rules only as answers break them, and bound all improving | 320 a second | 1 of 600 took over 2 s |

We had guessed that the shortlist, which provably keeps a best layout, would be enough. It shrinks
little when a tag has a dozen values, and the time went into proving that no layout was one replica
better balanced. The second row's failures were mostly clashing rules, such as `prefer at least 2`
and `prefer exactly 1` on one tag, beside an innocent rule that made every host look different.

We took the third although it is slower on the benchmark (that run was on a busier machine), because
the placer runs on the controller's leader, where the worst case matters most. For the same reason the
planner counts the placer's steps, and plans in slices. The problem is NP-hard, which is why
replicas and rules are limited. The search for a first layout was unbounded at first; it now gives up
on strict rules that form a puzzle, and says so.

## A sample first

Each step of that search read all 3,000 hosts once for each rule, because the hosts that a rule needs most are the fullest, and so come
last. Now one pass takes a few dozen: for each rule, the cheapest hosts of each of its first groups. That holds every single rule's own best
layout, so its bounds are true of all hosts, and its answer stands unless more than balance could be better. The benchmark went from 309 to
3,668 a second (one run each, side by side on a busy machine). After 6,000 shards the greatest loads over the mean were the same as before, 1.013
on NVMe hosts and 1.042 on the others, and so were the breaches.

## How we know

Property tests compare the placer with every possible layout, scored by a separately written reading
of the rules, on 6,600 random cases. Another holds each "allowed" from explain against the same oracle.
