# Knowing that every host is upgraded

**Problem.** A rolling upgrade must fail no call, so a new message or format may be used only once no host
of 0.2.0 can meet it. Those hosts report no release, and cannot be taught to check one.

| Option | |
|---|---|
| An operator's command, after the upgrade | It allows a rollback for longer, but a group whose operator forgets it never gets what is new |
| Ask each peer when connecting | Says nothing of hosts that are down, or of what is on disk |
| A field of the configuration | Only operators change the configuration, and a host of 0.2.0 would carry the field along while adding an old cluster |
| **A floor in each controller's log, which only rises** | Chosen. Each cluster's card carries it to the others |

The leader raises the floor once every host on the roster, up or down, has reported the release, and refuses
older hosts from then on. A stale card of a dark cluster can therefore only be too low.

A refusal does not stop an old voter: it has the log on its disk, and could be elected. A new field would pass
it unnoticed, but 0.2.0 stops at a state machine whose name it does not know. So the floor is one of its own.
For the same reason a new state machine is left out of the controller's images until the floor has risen.

**The price.** There is no rollback after a cluster's last host is upgraded, and a dead host holds its cluster
back until it is declared lost. `config add`, run at a host of an old cluster that is being added, makes no check;
the group's floor then shows as lower again.

## What was run against 0.2.0 (`e645d46`)

All on real processes on one busy machine, so the times say little.

| Trial | Result |
|---|---|
| Its data after a crash, and 0.1.0's | Open whole (`ReleasedDataTest`). Each `RESERVE` in the new archive is zeros, as its noise made that 12 MB |
| Its Java and Python clients, under the conformance suite on new hosts | Each passes the 13 cases that it was released with, and fails the 6 that ask for what is new |
| Its commands at new hosts | `status`, `config`, `class`, `object`, `repair`, `drain`, `undrain`, `safe-to-stop`, `cluster recover`, `import`, `export` and `load` work. They pass over the new JSON keys |
| Three of four hosts upgraded, loaded, and rolled back | No call refused; 6,000 imported objects export unchanged |
| Nine hosts killed in the middle of a handover, and all but the retired cluster's started upgraded | The handover ends; the same 6,000 are unchanged |
| `bin/test-upgrade`, on `7f78bbf` | 53,953 activations. The only failures were the retirements': 4 claims `NOT_JOINED`, and 91 owners evicted. An earlier run failed on 3 claims that met `SESSION_EXPIRED` as a cluster was added again within its grace. The client repeated each in a new session, as it should, so the script now allows that |

**A wrong guess.** A retirement between the releases sat 52 s on its last list, which looked like a fault of the mix.
It is the minute's grace of owners that the load never releases: it ended after 61 s with an old heir too.

**Folded chains.** A retired cluster that stays on 0.2.0 does not see them. Its `object show` said `NOT_FOUND`
of an object whose first home was folded. Holding the folding back for such a cluster would hold it back for ever
once that was switched off. Answering its look-ups for the folded seats too would fail while their holder was dark.
So an older host is sent the configuration with every chain spelled out, when it asks, and a new host folds whatever it is given.

## Again, with parcels, early terms and parity (`e8732f39`)

| Trial | Result |
|---|---|
| `bin/test-upgrade`, which now rolls a host back, and excuses a cluster only from its retirement on | 53,954 activations. The only failures were the retirements': 3 claims `NOT_JOINED`, 2 `SESSION_EXPIRED`, and 91 owners evicted |
| Three of four hosts upgraded and written to, the whole cluster killed and started on 0.2.0, written to, killed and upgraded again | Every export has every state, of 4,800 and then 7,800 objects in each of three classes. One class has a single replica, so no other host could have supplied it |
| `object show` and `export` at two spares on 0.2.0, after two retirements were folded | They find the objects. An import there is refused, with the reason, and so is adding such a spare |
| The old clients, in their 13 conformance cases each; the old commands, as text and JSON | They pass, and so does founding a group with the old commands and certificates, under TLS. Not tried: `config abandon` |

**A fault that the passing run hid.** Its logs had "writes are refused" five times in 18 restarts, each for under half a second, which the
client's repeats covered. A new leader counts its predecessor's silence from before the election. A restarted voter makes the
leader stand again, and it then counted from when it had last followed that predecessor, so it marked a healthy host down.
Release 0.2.0 does the same. A host now forgets its predecessor when its own office ends. In the next run (`85f35695`), which passed too, no write was refused,
and the only three false verdicts came from a leader that still ran 0.2.0.

## Release 0.1.0

The one thing that served only hosts of 0.1.0 was taking a plain answer to a bundle. It is gone, so such a host can
no longer take part in a handover beside a new one. Two faults that reading found are in
[library-assumptions.md](library-assumptions.md).
