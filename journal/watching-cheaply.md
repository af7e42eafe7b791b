# Watching the hosts without slowing them

One thread serves every call, with a few microseconds of CPU for each, and an idle host has little
memory or CPU to spare. Monitoring had to fit in both.

## Counting

A metrics library's counters are built for many threads, and would be loaded by every host whether
or not anyone scrapes it. Here one thread counts, so plain arrays do: 60 to 120 ns a call in a loop
round the gateway, two clock readings included. Prometheus's library only writes the text and reads
the JVM, on a thread started for the scrape, so that loading it holds up no call. Scraping added 2
to 9 MiB to a host and no CPU that could be told from noise. The library's own counters were not
measured.

An idle, empty cluster of four with three tables of 1,024 shards, in its first five minutes, read from
`/proc` over 60 to 90 s for each row. One run, on a busy 32-core AMD EPYC; a scrape was 23 kB.

| | The leader | Each other host |
|---|---|---|
| Nobody asks | 2.0% of a core, 182 MiB | 0.7 to 1.2%, 141 to 149 MiB |
| Scraped every 15 s | 2.0%, 184 MiB | 0.7 to 1.2%, 150 to 157 MiB |
| The console's requests, every 2 s | 2.8%, 196 MiB | 2.5% on the host that is asked, else 0.5 to 1.0%; 153 to 158 MiB |

## The group's load

| Option, at 3,000 hosts | Cost |
|---|---|
| The browser, or the host that it asks, polls every host | 3,000 new connections, most across oceans, for each viewer |
| Counts ride on heartbeats | Some 400 bytes from each host all the time, for a page that is seldom open |
| Each host keeps a few minutes of history | A chart that is full at once, but megabytes through a leader whenever a page opens |
| Each leader polls its hosts when asked, and shares the round | 14 calls for a viewer, and one for each host in 1.5 s, on connections that are open anyway |

These are estimates, and only the last was built. Its price is a chart that starts empty; history is
Prometheus's job. In a simulated cluster of 200, fifty viewers caused one poll of each host, and
nothing was sent once they left. Hosts send totals and the leader subtracts, process by process, so
a restart shows as a host fewer and not as a spike.

## Wrong guesses

"Under-replicated" was first taken from the repair backlog. With two of four hosts killed, the rules
could not be met, so nothing was placed and the backlog was empty: the log announced that every
replica was complete. It is now counted against the class's number of replicas.

The leader first logged any outage that it saw. Every new cluster then began its log with a warning,
as its shards take a moment to open. It now looks twice, 2 s apart.
