# An election or a failed scrape reset the alerts

Found by a model that read Prometheus's rules of staleness beside `deploy/alerts.yml`. A series ends at the first scrape
that lacks it, and the old leader can be scraped up to 15 s before the new one. In that gap a page resolved, and a `for`
of up to an hour began again. The test "through a change of leader" had the two leaders meet exactly, so it could not see
that. A promtool test with a gap of two scrapes showed it: `TenureShardsLost` and `TenureDiskFull` stopped firing, and
`TenureHostsDown` had not fired after its ten minutes.

| Option | Outcome, with promtool 2.42 |
|---|---|
| `max_over_time(...[1m])`, the first proposal | Closes the gap. But it stretches one bad scrape to a minute, so a failover that one scrape saw paged as `TenureShardsUnavailable`, whose `for` is 1m |
| `keep_firing_for` | Not tried: it holds only alerts that fire already, so timers would still restart |
| `last_over_time(...[45s])` | Chosen. A series that goes on is read as before, and one that ends lingers for less than any `for` |

The cost is that an alert may resolve 45 s late after an election, and that scrapes must be at most 15 s apart to gain
all of it. Both cases are in `deploy/alerts.test.yml`.
