# `tenure load` sent a retired cluster's players past its heir

**Found by** [the run on 200 hosts](../../dense-target.md#what-spoiled-it). The players of `deu` ended up in `uae`, three to seven seconds after the change, and `swe` never had them. Twelve generators could not start once a cluster was off.

**Cause,** by reading. The generator took any `NOT_JOINED` that came 3 s after a move for a refusal by the cluster then in use. But a game server that is to quit without releasing lives for 5 s, and went on taking players in the retired cluster.
An heir that took 3 s to give sessions was passed over too, and only the players' own cluster was ever tried again. At the start, only `NOT_JOINED` made the generator look further.

**Fix.** A visit remembers the cluster that it was sent to, and only a refusal by the one in use moves the players. A quitting server takes players only in that cluster.
Each cluster that was passed over has a scout, and the players return to the first that gives a session. A cluster that does not answer at the start is passed over like any other.

**Cost.** One more idle client for each cluster that was passed over.

**Test.** `ServersTest`.
