# A removed host of 0.4.1 turned confirmed saves into empty states

**Found by** a model tester, on real hosts of 0.5.0.

**How it showed.** The last host of 0.4.1 was removed or declared lost, which ended the upgrade, but it still ran. A game server lost its connection to a primary for a moment, and sent a save by that host. The save was confirmed, and the next login found 0 bytes. That hit five to eight players in each of four runs. The same host also dropped due times.

**Cause.** A client sends a patch once its lease says that every host of the group understands it. "Every host" meant the roster's, but a primary took a `ForwardedCall` from any process of its cluster. A host drops the fields that it does not know, and a write without its patch is a valid write of nothing.

**Fix.** `Forwarders`: a primary serves a call that was passed on only if that very process is on the roster, at the floor or above. Otherwise it says `UNAVAILABLE`, and names the host.

The roster alone is not enough. A client can have its new lease from one host while the primary has yet to hear of the removal. So if the sender runs 0.4.1, and the call could be what is left of a newer one, the primary first catches up with its leader. A lease that was given before the call rests on an entry that the primary then has. It does the same before it refuses a stranger, which may be a host that was just admitted.

| Option | Why not |
|---|---|
| A field that says the sender's release | 0.5.0 sends none |
| The old host refuses by itself | 0.4.1 is released |
| Compare the client's position with the primary's | The host that passes the call on overwrites that with its own |
| Catch up for every call of an old host | Owners' plain saves would then stop with the controller's leader. A write that has a state cannot have lost a patch |

**Other roads.** A tester found [its looks](old-host-looks.md) and [its proposals](old-host-reopens-closed-class.md). By reading, requests that it passes on between clusters keep the fields that a host does not know, and 0.4.1 refuses an imported envelope or an HTTP body that has any. An update or a question for due objects is no call to it at all.

**Cost.** Two look-ups in the roster for a call that is passed on. While a host of 0.4.1 is on the roster, the claims, mints and atomic writes that it passes on wait for an entry in the controller's log. Each loop asks for at most 50 of those a second.
A host that has just restarted is a stranger until it is admitted. A tester counted about nine calls refused at each restart, which their clients repeated; the slowest took 2 s.

**What is left.** A primary that still runs 0.5.0 has the bug, so stop removed hosts of 0.4.1 before that upgrade ends.

**Test.** `ForwardersTest`.
