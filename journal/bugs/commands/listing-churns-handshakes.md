# A listing with TLS failed on one starved handshake

**Found by** the audit's `retirement`, with 16 hosts on four cores. `object list --stranded` exited 1, and its host logged a handshake that had timed out after 10 s.

**Cause.** A listing or export makes up to 256 calls at once, and Java keeps five idle connections, so most calls began with a handshake. A host that is behind with
handshakes takes the latest first, and the command does not repeat one that fails. That is from reading. A model of the command, calling one host for a minute, agrees with it:

| Calls at once | Cores | Connections kept | Calls | Failed |
|---|---|---|---|---|
| 24 | Three | 5 | 64,342 | 0 |
| 256 | Two, beside eight busy loops | 5 | 8,643 | 649 |
| 256 | The same | 512 | 131,507 | 0 |

**Fix.** `jvm.options` has `-Dhttp.maxConnections=512`. A handshake that does fail still ends the command.

**Cost.** A command keeps as many connections open as it has used at once.

**Test.** None but that part, which need not meet the bug in every run.
