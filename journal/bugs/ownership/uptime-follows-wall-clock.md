# Setting the wall clock ahead made two owners, where the uptime follows it

**Found by** reading gVisor's source, whose `/proc/uptime` is the wall clock less a fixed boot time. gVisor itself was not run. A preloaded library gave three
real hosts its formula. After a step of 60 s, a rival was granted an object 0.9 s into its owner's lease of 10 s.

**Cause.** The [fix for suspended machines](K16-suspended-clock.md) took any readable `/proc/uptime` for the boot clock. When the wall clock jumped and the uptime had
jumped with it, a host concluded that it had slept, and that the leases which it was waiting out had ended. The wrong guess was that a file which Linux
defines means the same wherever it exists.

| Option | Outcome |
|---|---|
| Recognise the sandbox, and ignore its uptime | Not built. It mends one kernel, and the next imitation brings the bug back |
| Use the monotonic clock alone | Not built. A suspended host would then go on granting under a lease that had run out |
| Keep `SleepWatch`, and give it `CLOCK_BOOTTIME` | Not built. Its only reason is that the file is slow to read, and the wall clock would still decide when to look |
| **Read `CLOCK_BOOTTIME` at every look** | Chosen. A host's time no longer involves the wall clock at all. The same run grants after 11.2 s |

**Cost.** None. One call of the C library takes 44 to 66 ns of CPU, where the two clocks took 83 to 91 (four alternating runs of ten million, on a busy machine).

**What is left.** The Java client runs on Java 17, which cannot call the C library, so it keeps `SleepWatch`. In such a sandbox a step ahead ends its session early.
That errs on the safe side, since a client only holds leases.

**Test.** `BootClockTest` preloads such a library into a JVM of its own. Without the fix, an hour passes there.
