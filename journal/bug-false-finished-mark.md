# A mark that 0.2.0 wrote too early is believed (open)

**Found by** the developers of 0.3.0, who stopped it from being written.

**How it shows.** In 0.2.0, a change of lists in the moment between a purge's check and its commit left a shard's mark saying
that the earlier list was finished. Heirs skip that list for the shard's names, and its records are missed.

**Why it is open.** A false mark has the same bytes as a true one. A true one that gossip has forgotten is what keeps a purged
object from coming back out of an old list, so marks cannot be ignored either. The harm is done by the sweep of that same
handover, so only a group that upgrades while it is still unfinished could be helped. No fix was built.

**Test.** `OpenLossesTest.anHeirReadsAListThatWasFalselyMarkedFinished`, expected to fail.
