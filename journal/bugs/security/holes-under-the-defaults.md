# What the defaults leave open (open)

**Found by** a model's review of the manual. One of its five holes is [closed](slow-calls-log-ids.md). The rest were argued, and not built.

| Hole | Why no default closes it |
|---|---|
| Data and backups are not encrypted | A host must restart with nobody there, so it could only keep a key on its own machine, where the thief of a disk finds it. A key from outside needs a service that the operator names, which an encrypted volume already is |
| Without TLS, every local user is an operator | A loopback connection carries no proof of its user, and a secret in a file for every client and browser is what a certificate already is. A host with none leaves loopback only when told `--insecure` |
| A flood of handshakes delays its own addresses | Until a handshake ends, a flood and a fleet behind one address send the same bytes. [Two limits were tried](handshakes-are-unlimited.md) |
| A game's erasure rewrites no log or archive | That rewrites every host's whole log, so any game server could keep all disks busy with one call after another. And hosts only serve archivers, and cannot write to the archive. `history erase` does it, for many names at once |
