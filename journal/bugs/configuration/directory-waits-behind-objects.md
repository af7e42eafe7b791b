# A retirement's directory waited for its objects

**Found by** the [run at full size](../../where-the-time-goes.md), where two clusters took 44 and 50 s more for it, and then by reading.

**Cause.** A slot's change is shipped once the one before has finished. By then its sweeps queued behind those of the objects, 64 at a time and in one window. They were also reported only every few seconds while any other sweep ran.

**Fix.** The directory has its own queue, window and reports.

**Cost.** The objects have half of the handover's share meanwhile.

**Test.** `QuietHandoverTest.aChangeOfTheDirectoryWhoseTurnComesLateDoesNotWaitBehindTheObjects`. The case was not run again on real hosts.
