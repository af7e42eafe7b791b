# 50,000 game servers in a cluster

## Connections

A client sends each call to its shard's primary, and an idle connection lasts an hour. In `CrowdTest` a client with 64 objects was connected to all ten hosts. So each host has a connection for every game server, and its port takes 16,384.

| Option | Verdict |
|---|---|
| Hang up when idle | A game server with one save a second meets each of 214 hosts every few minutes. Nearly every call would begin with a handshake |
| Raise the limit | Ten million connections in a region of 214 hosts, each with its buffers and TLS state. Not tried |
| Dial only the hosts that are used most | Objects are spread by hash, so none is |
| **Keep to a share of the hosts, which the routes state** | Nothing changes up to 12,288 sessions. Above that, other calls are passed on |

The same client then kept three connections among 30,000 sessions, while each host in turn was killed. At 50,000 sessions three calls in four take the extra hop; its cost on real hosts has not been measured.

Two mistakes showed in a test that silenced a client's whole share. It had scouted only among those hosts, so it knew of no live one. And hanging up counted as a failure of the host, so all others looked dead.
The seeds needed thought too: every client greets them, so they fill first.

## Routes

Each change sent three whole tables to every client. Now a watcher is sent the changes since its own last table: under 50 bytes for one host's loss among 214, where the table has over 5,000.

Changes that apply to any recent table would spare a client its three copies. But a host that skips ahead by an image cannot know what changed and changed back. So they are exact for one connection, and the host checks each by applying it.

The table was also built anew whenever the controller's position had moved, which each login does. It now keeps the position of its last change.

The C library keeps to its share, but still takes whole tables.

## A rush of takes

When game servers crash, each of their players' takes sent the leader a reminder every second, and a revocation. Those went in batches of up to 1 MiB, on the connection that leases use, and a batch that timed out was sent again whole.
Notices are now gathered, and a host has 256 revocations under way, about 10 KB. That this ends the lost leases on starved hosts is by reading: the load that showed them could not be repeated on a busy machine.

## Shards

Ten for each host, in steps of 1,024. Forty would keep hosts even after tenfold growth too, but every host applies every shard's change of term when a rack is lost, and keeps 800 bytes for each.
