# Activating several objects, all or none

A tester, a model, had two servers of one region each `TAKE` a player's five objects at once. They ended with some each in
43 of 120 logins. `activateAll` takes one class, and has an outcome for each object.

## Options

| Option | Result |
|---|---|
| Side by side, as before | With `TAKE`, the splits above. With `WAIT`, 19 of 60 deadlocked until their timeout (a model's prototype on 76f23d58) |
| One at a time, in a common order | Not built: five commits in a row, and a deaf owner is outwaited five times |
| A call that hosts serve | Not built. The objects lie in different shards, so it needs a coordinator. Claiming again needs a new `request`, which only the client can give |
| **Try all at once, and wait only while holding earlier objects** | Kept. Client code only, so it works against hosts of 0.4.1 |

The prototype took 2.1 to 2.3 ms for five free objects and 1.3 to 1.4 for one, and none of 1,200 rivals failed. Against a
deaf owner it took 5 s with takes of the later objects beside the first, and 23 s without.

## What differs from the prototype

- **A take of a later object is not withdrawn.** The design withdrew those once the first was granted, and began again. A
  withdrawal costs a commit, and a new take begins the owner's 2 s anew. Here it stays in line: its grant is kept if every
  earlier object is held or merely being tried, and released otherwise. The withdrawing form was not built.
- **A wait goes for one object at a time.** Waiting for all would move each later object to this cluster, only to let it go.
  My first draft then waited for each of the others in turn, a round trip each. Now all are tried again together after a wait.
- **The result is an `OwnedSet`.** `Party` is keyed by id, and a player's inventory and wallet have the same one.
- The order is by UTF-8 bytes. Java's strings and C++'s signed characters each give another, and clients with different
  orders can deadlock. One conformance case has three ids that tell them apart.

The held prefix only grows, so a call ends within one round for each object. A member that is lost fails the call: were it
claimed again, two takers could evict each other until their patience ended.

## Measured

`bench/calls/run together`: three real hosts and the clients on 3 to 6 cores of a busy machine. One object and several
take turns, and each figure is a median in ms. The C++ layer is a header over the C call.

| Client | 1,000 rival logins that take, and 1,000 that wait | One / five of 100 B | Of 200 kB | One / 100 of 100 B |
|---|---|---|---|---|
| Java | None split or failed | 1.27 / 1.89 | 1.85 / 3.61 | 1.35 / 5.65 |
| C++ | The same | 1.09 / 1.61 | 1.57 / 2.82 | 1.32 / 7.54 |
| C# | The same | 2.25 / 2.98 | 2.26 / 4.08 | 1.56 / 9.06 |
| HTTP, from Python | The same | 2.50 / 3.38 | 4.23 / **13.24** | 1.96 / 6.38 |

The goal was under twice a single activation. Five small objects take 1.3 to 1.5 times as long, and five of 200 kB 1.8 to
1.95 times. On HTTP those miss it, at 3.1: the answer is 1.3 MB of base64 in JSON. A rival's median login took 11 to 32 ms,
and the longest 633. With one rival in each language, across three regions, none of 120 failed, and the longest took 1.9 s.

**HTTP still misses it.** Jackson's base64 was the suspect, and the JDK's now takes its place. Alone, five states then took 1.9 ms
to write against 3.0, in the second of two noisy passes, and 4.4 against 2.6 in the first. From outside nothing changed: 2.95 to
3.03 times before, and 3.00 to 3.09 after, three rounds each on 3 busy cores. The time goes with the bytes:

| States of 200 kB, ms | Until the answer begins | Reading it | Python's parser |
|---|---|---|---|
| One | 3.07 | 0.11 | 0.44 |
| Five | 9.34 | 0.47 | 2.18 |

One host gathers all five, most by way of their primaries, and copies each several times on the way to JSON. Sending the five
calls side by side, on connections of their own, was not tried.

A first run showed 1.03 to 1.19 times for 200 kB. That was the benchmark's error: only the single activation printed its state.
