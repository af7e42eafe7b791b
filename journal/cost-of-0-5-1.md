# What the fixes of 0.5.1 cost

Fixes touched the request path, so 55040362 (new) was timed against the last release, 6a788332
(old). On hosts that had just started, the new commit's saves took about 9% longer and
17% more of the hosts' CPU. The runs are too short and scattered to establish that, and they
do not show that the fixes are free. Warm cycles showed no difference, in runs that were too scattered to show a small one.

## Method

On an otherwise idle virtual machine of 32 cores (AMD EPYC), the commits took turns, three times
each, the old one first. Install the tools as `.ci/run` does, and then in each checkout:

```sh
export JAVA_HOME=$(bin/find-jdk) TENURE_NATIVE_BUILD=release
cmake -S native -B native/target/release -G Ninja -DTENURE_TESTS=ON
cmake --build native/target/release --target adapter tenure
(cd native/csharp && ./dotnet build Tenure.Tools -c Release)
bin/tenure --help && mvn -pl cli -am test-compile && bin/tenure prepare
```

Each run made the saves of `bench/calls/run patches`, one at a time, on three fresh hosts in one
region. That took 21 to 24 s. Then it ran `cycles`.

```sh
PYTHONPATH=bench python3 - <<'E'
from calls.main import *
with lab_of(ONE_REGION) as lab:
    with closing(connect("java", lab, "use")) as c:
        patches.saves(lab, c, "inventory", 100, 500, True)
    for l in LANGUAGES:
        with closing(connect(l, lab, "use")) as c:
            for size, n, alike in ((100, 300, True), (200_000, 60, True), (200_000, 60, False)):
                print(l, size, alike, patches.saves(lab, c, "inventory", size, n, alike))
E
timeout 62 bench/run --quick --json --only cycles  # Too short a limit: leave it out.
```

## Saves

Times are in ms, in the order of the runs. A wait is the run's median, and CPU is all three hosts'
for one save. A ratio is the new median over the old.

| Client | Saved | Wait, old | Wait, new | Ratio | CPU, old | CPU, new | Ratio |
|---|---|---|---|---|---|---|---|
| Java | 100 B | 5.1, 4.4, 3.3 | 6.0, 4.4, 5.4 | 1.23 | 14.7, 13.9, 11.6 | 20.5, 17.8, 18.6 | 1.34 |
| Java | 8 B of 200 kB | 10.2, 10.2, 9.0 | 10.9, 10.6, 12.0 | 1.07 | 32.2, 18.2, 16.5 | 31.0, 20.8, 29.2 | 1.60 |
| Java | all of 200 kB | 7.6, 8.4, 8.4 | 8.6, 8.8, 10.1 | 1.05 | 16.8, 19.8, 20.2 | 18.3, 23.7, 20.3 | 1.03 |
| C++ | 100 B | 2.8, 3.1, 3.1 | 3.4, 3.1, 3.8 | 1.10 | 9.3, 11.9, 13.0 | 8.7, 8.9, 13.0 | 0.75 |
| C++ | 8 B of 200 kB | 12.4, 13.5, 12.5 | 14.1, 11.9, 13.8 | 1.10 | 18.8, 17.7, 18.0 | 21.0, 21.0, 21.7 | 1.17 |
| C++ | all of 200 kB | 12.6, 11.6, 11.3 | 14.1, 10.3, 12.5 | 1.08 | 11.5, 13.0, 13.3 | 18.5, 17.7, 11.3 | 1.36 |
| C# | 100 B | 3.1, 3.1, 3.7 | 3.1, 3.0, 3.2 | 1.00 | 6.2, 6.3, 8.5 | 7.3, 7.5, 7.7 | 1.19 |
| C# | 8 B of 200 kB | 7.0, 7.7, 6.7 | 7.5, 7.2, 7.3 | 1.04 | 15.2, 13.5, 12.2 | 11.5, 10.8, 11.3 | 0.84 |
| C# | all of 200 kB | 6.3, 6.7, 6.0 | 7.0, 6.8, 6.5 | 1.08 | 10.8, 14.2, 9.0 | 17.5, 11.7, 8.8 | 1.08 |
| HTTP | 100 B | 4.9, 4.5, 4.9 | 5.9, 4.1, 4.8 | 0.98 | 12.9, 11.9, 12.8 | 13.3, 10.3, 13.7 | 1.04 |
| HTTP | 8 B of 200 kB | 10.1, 8.9, 9.0 | 11.5, 9.4, 11.6 | 1.28 | 16.8, 14.3, 14.0 | 29.7, 24.7, 38.5 | 2.08 |
| HTTP | all of 200 kB | 7.9, 10.7, 8.1 | 9.5, 8.9, 10.4 | 1.17 | 15.0, 27.3, 12.7 | 20.5, 15.7, 15.8 | 1.05 |

Every state read back as it was saved. Both commits' clients sent the same bytes: 0.18, 0.11 and
200.09 kB for the three kinds of save, and over HTTP 0.38, 266.9 and 266.9 kB.

## Cycles

The limit of 62 s was about what a run needs, and it cut off four of the six.

| Run | CPU for a cycle, µs | Cycles a second | Activation's p99, ms |
|---|---|---|---|
| Old, 1 | 74.0 | 58,850 | 32.3 |
| Old, 2 | 70.7 | 61,000 | 27.9 |
| Old, 3 | cut off | | |
| New, 1 to 3 | cut off | | |

They were then run again with no such limit, on another such machine.

| | CPU for a cycle, µs | Cycles a second | Activation's p99, ms |
|---|---|---|---|
| Old | 88.7, 118.9, 66.3 | 52,380, 39,410, 65,690 | 46.9, 69.1, 27.4 |
| New | 95.2, 86.7, 79.4 | 46,910, 49,860, 54,950 | 45.6, 39.9, 36.4 |

## What follows

- The new commit's median wait is longer in 10 of 12 rows, and its CPU greater in 10. The
  geometric means of the ratios are 1.09 and 1.17. The rows share their hosts, so they are not
  independent: for the three pairs of runs, the waits' ratios are 1.13, 0.96, 1.17.
- One commit's runs differ by up to 55% in a row's wait, and twofold in its CPU.
- In CPU, every new run is worse than every old one in three rows: Java's 100 B, and the 8 B changes
  of C++ and HTTP. The last is the largest, about twofold, and the first to time again. C#'s 8 B
  change is better in every run. In the wait, two rows are worse in every run: Java's large states.
  With three runs each, chance alone makes one comparison in twenty look so.
- The CPU includes idle work and compilation, and is about a hundred times a warm cycle's or more. It
  cannot tell dearer requests from a longer warm-up. Clients ran in a fixed order, so they cannot be
  compared with each other either.
- Every new run of `cycles` lies within the old ones' range, which is nearly twofold.

## Side by side

A later build of 0.5.1 and release 0.5.0 each had three fresh hosts, on the same four cores of a busy machine, with their data in memory. One caller saved 8 bytes over HTTP to each in turn, and read the state back.
Each cell has the new figure over the old, for three such labs. CPU leaves the compilers out.

| Saves, in this order | Median wait | CPU |
|---|---|---|
| 500 of 100 B | 1.09, 1.06, 1.03 | 0.95, 1.07, 0.93 |
| 100 of 200 kB | 0.91, 1.08, 0.95 | 0.93, 1.31, 1.03 |
| After 3,000 more, 2,000 of 100 B | 0.98, 1.00, 0.99 | 0.98, 1.01, 0.99 |
| After 600 more, 300 of 200 kB | 1.00, 1.00, 0.99 | 0.99, 1.02, 0.98 |

So a warm save costs the same, and HTTP's twofold CPU did not repeat. The first few hundred may take 3 to 9% longer. In those the compilers took more CPU than all other threads,
and one build's compilers differed nearly twofold between labs, which would explain the scatter above. The other clients were not timed again.

## Not measured

`light-load`, `survive`, `together`, states of 4 MiB, and saves across
regions.

An earlier attempt, with ffd8fcbf as the new commit, ran all of `bench/calls/run patches` and then
`together`. A limit of 220 s ended all six runs in `together`, before any figures were printed. All
that remains is that `patches` passed, in 78, 85 and 81 s (old) and 85, 83 and 83 s (new).
