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
