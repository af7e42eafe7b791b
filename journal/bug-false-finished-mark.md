# A mark that 0.2.0 wrote too early is believed (fixed for names; open for minted ids)

**Found by** the developers of 0.3.0, who stopped it from being written.

**How it shows.** In 0.2.0, a change of standbys in the moment between a purge's check and its commit left a shard's mark saying
that the earlier list was finished. If the holder then goes dark before that list really is, heirs skip it for the shard's objects, and their records are missed.

**Cause.** A false mark has the same bytes as a true one, and a true one keeps a purged object from coming back out of an old list when gossip has forgotten
that the list is finished.

**Fix for names.** It was first thought that marks could therefore never be ignored. But only minted ids are purged. If a list is really finished, a later one has a
record of each of its names, so the heir never gets as far. It now goes by the mark only for minted ids. That costs nothing but a wait, in the few shards with a mark,
that all others have too.

**Why minted ids stay open.** Take two runs that end with the holder dark. In one, the mark is false and the id was never committed in the new list. In the other, the list
was finished, the id was deleted and purged, and a power cut took the fact from every host. In both, the old standbys have the object, and the new ones have a mark and no
record. Reading on would bring a deleted escrow back in the second. A holder notes who has read a record, but standbys do not, and the holder is dark. Tagging today's marks
as sure would not help with those that 0.3.0 wrote, which are true.

**Tests.** `OpenLossesTest.anHeirReadsAListThatWasFalselyMarkedFinished`; and `soItDoesForAMintedId`, expected to fail.
