# Costs that grew with a group's age

Pointers name seats for ever, so each retirement leaves a chain of lists for every class. After 262 joinings with 8
classes, retiring their heir stalled every cluster for 9 s. Each chain had its own report and its own fact. At each
fact every host listed all its unfinished chains, and compared each with every other.

| Cost | Was | Is |
|---|---|---|
| Noticing finished lists | Quadratic, at each fact | Linear, twice a minute |
| A host's reports, and gossip's announcements | One for each class and seat | One for each class (`handover.Cohort`) |
| Finding a record's duty | A search through all duties | A look-up by seat |
| A survey | A request to each seat | One to each cluster |
| A search's look at inherited seats | All of them | The last 16 |
| The configuration, after 2,000 changes with 64 classes | 797 kB | 59 kB (`config.change.Folding`) |

`OldGroupTest` makes those 2,000 changes, with one cluster inheriting all 1,000 seats, and then retires it. `object show`
sends one request to that cluster, and the retirement takes 136 gossip messages with facts in them. The simulator ran
it in 2.5 s of one thread for all three hosts. Before, 520 changes with two classes had not ended after nine minutes.

On real processes (four clusters of one host, 16 shards, 8 classes, 262 joinings, one run on a busy machine) the heir
was retired in 2.1 s. The slowest creation of a name elsewhere took 101 ms meanwhile, and 37 ms before.

## How far to fold

| Option | |
|---|---|
| Merge old seats' records into their holder's seat, and keep only an alias | Nothing would grow but the list of seats. But every inherited record is written again, and "no record here" stops meaning one thing: it decides whether a name is new, lost or on its way. Not built |
| **Fold the chains in the configuration, and leave the records** | No protocol changes. A seat costs about 60 bytes for all classes together |

So three things still grow with the number of seats: those 60 bytes; a survey's look-ups in the holder's index; and,
once, the retirement of an heir, whose chains are spelled out until they are finished.

## What is left, measured

`OldGroupTest`'s group (1,000 seats, 64 classes, three hosts) against one of two changes, in processor time of the simulator's one thread. One run on a busy machine, after a round to warm up.

| | Young | Old |
|---|---|---|
| 120 s idle | 43 ms | 37 ms |
| 3,000 creations | 365 ms | 537 ms (it ran first) |
| An add or a retirement: the longest single step of any host | 2 to 3 ms | 70 to 76 ms |
| Retiring the heir of every seat: the longest step; in all | 4 ms; 0.17 s | 298 ms; 3.3 s |

So a change still has a step that grows with seats times classes, probably where the next version is made from every chain spelled out. It was left, as
the case that had stalled, 262 joinings with 8 classes, has a thirtieth as many chains.
