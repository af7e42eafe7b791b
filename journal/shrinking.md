# Shrinking

A tester, a model, had to end an ordinary shrinking with `cluster recover --lose`, which also gives up hosts that hold
the only copy of something. A retired cluster stayed in `status` as `DARK` for ever, and was dialled every two seconds.
And a cluster of 4 shards grew to 10 hosts with no word that four of them served a class.

## Removing a host

`tenure remove` drains, and then makes the same change to the roster as `--lose`, but only for hosts that hold nothing.
It needs no new state. Asking the operator to stop the host in between was the first plan, but a StatefulSet restarts it.
Striking a running host off is already safe, since a host that is declared lost may only have been cut off.

## A retired cluster that is off

| Option | Outcome |
|---|---|
| A change of configuration that forgets it | Its seats must stay for pointers and minted ids, and it is one more step to forget |
| Leaving it out of `/v1/status` | An erasure reads that list to learn which disks it has not reached, and would have exited 0 |
| Dialling it rarely | A cluster that returns would be missed for that long |
| Leaving it out of the text and the console, and dialling only once it has called | Chosen |

A returning cluster's leader calls the first door on each card, which is that cluster's leader, so the way back needs no
new message. Two clusters that each took the other for retired could both fall silent. So a cluster dials everybody
unless it is needed itself, and all others that are needed answer.

The test listens at the retired host's port, and so caught the next mechanism that dialled it: a lone cluster had begun to
report its milestones to every spare, retired ones too. It now skips those that are off, which to a witness is the same as
a lost report. A cluster that has rebooted still asks them all.
