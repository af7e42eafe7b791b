# Keeping load away from the controller

**Problem.** Some of the controller's work grew with the load and reached every host, or ran for long on the thread that renews leases. A model of 76f23d58 with 451 hosts counted 177 pushes a second to each host, nearly all for lodged grants.
It also counted 274 probes a second from the leader, and 22 to 33 ms for each Raft snapshot. On 450 real hosts a silent rack brought 16,808 lodged grants.

## What each change gains

`bench/model LargeCluster 451 2048 5 load=20 noise=10/2 noise=150/120 run=5000`, one seed. The changes touch different messages and tasks, so each row is one change's doing.

| | Before | After |
|---|---|---|
| **Lazy pushes:** pushes to a host each second | 157 | 6.9 |
| Its control thread's CPU, ms a second | 4 | 2 |
| What the leader sends in 5 s, MB | 19.8 | 10.9 |
| **Probing only the accused:** answers to the leader's probes each second | 291 | Under 25 |
| **Snapshots off the thread:** the longest task of Raft's at the leader; at a voter, ms | 52; 32 | 5.5; 1.6 |
| A grant's median and p99, ms | 2.1; 6.4 | 2.2; 6.5 |

With a rack of 90 killed silently after that, the longest write took 318 ms. That misses the goal of 300.

## Lazy pushes

A state machine says which commands [can wait](../core/src/main/java/io/tenure/core/controller/StateMachine.java): lodgings, and reports of terms that are open already. From 48 hosts on those are pushed every 250 ms.
Their sender gets the entries with its answer, as before. If they do not fit, the leader pushes at once.

The trap is that positions travel. A client's routes, a forwarded call or an inquiry may name one that has not been pushed, and its receiver would wait 250 ms for entries that it does not need.

| Option | Why not |
|---|---|
| Hand out only the position of the last urgent command | It is not in an image, so hosts would disagree on it, and routes' deltas go by positions |
| Push eagerly for a second after anything urgent | Sessions open all the time in a large fleet, so it would never be lazy |
| The receiver fetches | When the leader is late with a rack's terms, every host would fetch them all |
| **After 20 ms it sends a batch with no commands** | Chosen. The answer has 16 KB at most, or else brings a push. It needs no new message |

Each host used to save up 128 lodgings, so 57,600 among 450. It now saves 21 s of its share of the cluster's rate, which is 24 there, and still 128 up to 83 hosts. That was not measured by itself.

## Snapshots

MicroRaft wants a snapshot's bytes at once, at every 256th entry. An image could already carry a tail of later entries, and two messages' bytes in a row parse as the two merged.
So the image is taken 64 entries early and serialized elsewhere, and the snapshot is those bytes and the tail. If it is not ready, the voter serializes on the spot as before. The format is the same, and 0.4.1 reads it.

The session table's snapshot is still built on the thread, and so is the image for a host that fetches one.

## Hearings

One complaint used to try the whole rack, and to count all hosts. Now only the accused is tried, until an eighth of its rack is accused. So racks of up to eight are tried as before.
The first model waited for a quarter, which took a silent rack's longest write from 199 ms to 229.
