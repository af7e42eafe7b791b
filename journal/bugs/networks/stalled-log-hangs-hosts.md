# A stalled reader of the logs hung the whole cluster

**Found by** a tester, a model, from reports of the same in etcd and Rancher.

**How it showed.** Six real hosts logged into pipes whose reader had stopped. One spare host was killed, the leader logged that on its control thread, and hung in the kernel. So did each voter that followed it, since a failover logs too.

| With every pipe full | 0.4.1, two runs | Now, one run |
|---|---|---|
| Hosts that hang, of 5 | 5 | 0 |
| Objects lost, of 48 | 48 | 0 |
| Calls served from 20 to 25 s, of a usual 617 | 0 | 632 |

**Fix.** `HostLog` puts a queue of 2 MiB and a thread between the process and its standard error. Lines that do not fit are dropped whole and counted, and a line in their place says how many. A process that ends waits a second at most for the reader.

An operator's line is a record, so it must not be among those dropped. Once the queue is half full the host refuses operators' actions, and the other half is left for the lines of those already admitted.

**Not taken.**

- *Logback's asynchronous appender.* It drops without counting, and would have ended the documented option for debug logs. It also covers only lines that go through it, and not a library's own writes to standard error.
- *Holding an action until its line is out.* That is the stricter record, but one stalled collector would then stop every operator's command at once, just when they are needed. A pipe never promised that its lines were stored either.

**Cost.** Lines that still wait are lost if the process is killed. With a reader that keeps up, that is the last moment's.

**Looked for elsewhere.** Names are resolved, and certificates read, on threads of their own. The control thread still asks its own file system for the free space, which is a read of the kernel's memory on a local disk.

**Test.** `LogQueueTest`.
