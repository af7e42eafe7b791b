# A survivor that had lost its last vouching dropped an acknowledged save

**Found by** the model that fixed [a loss beside it](rebuild-drops-granted-object.md), by reading, and then shown in the simulator. It was never released.

**How it showed.** A cluster lost power just after a save, and only a backup survived. Its last write, the word that [vouched](rebuild-revives-dropped-write.md) for that save, was damaged, and so was
that write's mark. The rebuild granted the state before the save, and refused nothing.

**Cause.** A backup answers after one mark. With that one bad, the other says that the log ended at the record, and the rest looks like a torn write. So the record counted as unvouched.

**Two runs.** A power cut can tear a write and its mark together. The disk is then the same, but the record was never acknowledged, and the others may have shown the state before it. So neither
dropping nor keeping is right in both.

**Fix.** A host that starts with an unreadable mark, and a log that does not prove its own end, notes that on each replica that has an unvouched record. Until its next term such a replica drops nothing.
A rebuild from it takes those classes for ones that [may be older](../../../docs/recovery.md#what-may-be-older). A `survive: cluster` class then comes from its standbys, and `--keep-older` serves any other with the record.

| Not taken | Why |
|---|---|
| Backups write both marks before they answer | One more sync in a row for every save |
| Doubt every log that ends in bad bytes | With both marks sound, nothing acknowledged is missing. And a write that was zeroed leaves no bad bytes |
| Refuse only that record | A `give-up` would then lose its earlier state too |

**Cost.** A power cut that tears both a write and its mark, on a rack that is then the only one left, needs an operator's second command. Of 150 seeds with a forced disaster one newly did, and the
`disaster` seeds' operator now gives it in that case. Three optional fields. A start reads the marks once more.

**Test.** `LostVouchingTest`. Its three cases with both faults were granted the older state before.
