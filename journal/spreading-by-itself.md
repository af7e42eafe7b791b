# Copies are spread over failure domains without a rule

## The problem

`survive: rack` spread nothing unless the class also had a rule, and `status` said that all conformed. The voters and the
directory went by racks alone, so a class that was spread over zones could lose its service with one zone.

## Options

| Option | For | Against |
|---|---|---|
| Imply a strict `at most 1 per rack` | Simplest | Stops the writes of existing classes until they are mended, and for good on fewer than three racks |
| Imply `prefer at most 1 per rack` | Never stops a write | Makes acknowledgements `relaxed` that were not. Ties with the class's own preferences, so `prefer rack = r1` can still put every copy there |
| Only forbid all copies in one rack | Keeps uneven racks balanced | A rack's loss leaves many shards with one copy |
| Two safeguards, weighed around the `prefer` rules | Neither fault | The placer's breaches need weights |

The last was built (`placement.Safeguard`). One keeps a copy outside any one domain, and outranks preferences. The other
spreads as widely as there are domains, and gives way to them. Its cap follows from the number of domains, so a shard
on two racks counts as content, and is not searched again at every plan.

Voters are exchanged one at a time while that lowers a convex cost, summed over domains. With racks inside zones no
single exchange helps only at the best spread. A count rule names a domain only if it has a ceiling or a companion:
otherwise `at least 1 where disk = ssd` would put the whole directory on the one such host.

`SurvivalTest` holds each case.
