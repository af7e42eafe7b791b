# One view of the cluster

The code that serves shards called some 45 methods of the live controller, group and sessions, so it could run only on their thread. It now reads a `ClusterView`, and sends the messages of `Control`.

| For the tables in it | A new view | A look-up |
|---|---|---|
| Copy them | 50,000 sessions for each login | One hash |
| A persistent balanced tree, from a library | About 16 nodes | About 16 pointers, and a boxed key |
| **A radix tree of 64 branches (`LongMap`)** | Three to five small arrays | Three to five steps |

These are by reasoning; only the last was built. Two versions share what is unchanged, so comparing them visits only what differs. That is how a loop learns which shards changed and which sessions ended,
with no list of events beside the view, and it replaced a scan of all callers at each session's end.

A view is made once for each entry of the log, never within one, so its map, hosts and sessions agree. Leases are deadlines, so a view that comes late allows less, and never more.

One test broke: it restored the shard map by hand, outside any entry, and nothing published that.
