# Changes of long rules grew the configuration until no change could be made

Found by the stress tester, a model.

**How it showed.** After 15 changes that each replaced 124 KiB of rules, every change failed with "a controller command is limited to 4 MiB". A few more ended a host with a heap of 1 GiB.

**Cause.** A change's summary quoted every rule that it dropped or added, and the configuration keeps 64 summaries. Each step of a vote puts the whole configuration in the controller's
log, which is in the heap until its next snapshot.

**Fix.** A summary is cut to 1,000 characters. Each change cuts the older ones too, so a group that is stuck takes its next change and is small again.

**What it leaves.** The controller's snapshots go by count, as its library requires. With rules at their limit, its log may hold 256 configurations of 300 KiB, which fits the advised heap many times.

**Cost.** The history no longer quotes all of a long change. The review that `class apply` prints still does.

**Test.** `SummariesTest`.
