# One role for each field of a record

**The problem.** Model testers found four bugs of 0.5.0 with one cause. Each piece of code that copied or compared a record had its own list of fields, and each list was right on the day it was written.
Due times came later, so [three comparisons overlooked them](bugs/backups/comparisons-overlook-due-times.md). Moves took a name's fields along, but a restore did not, so [erased objects came back](bugs/erasure/restore-revives-erased-traveller.md). The same had been mended for letters in 0.4.1, by adding them to one list.

**The design.** `Fields` gives each field of `Head`, `Stamp` and `Envelope` one role.

| Role | Copied to a backup | Compared by an import | By a dry run | Taken from a pointer |
|---|---|---|---|---|
| The name's | Yes | Posts' keys, by containment | No | Yes |
| The object's | Yes | Yes | Yes | No |
| Letters | Yes | The inbox, by containment | Yes | No |
| A transfer's | Yes | No | No | No |
| Passing | No | No | No | No |

`FieldsTest` fails on a field with no role. It also sets each field alone and checks what becomes of it, so a new field is covered with no new test.

**A wrong guess.** The review that proposed the table had three roles. With letters among the object's fields, the repeat of an import would fail, since hosts deliver them as soon as they are loaded. With them among the passing ones, backups would drop them. So letters and transfers have roles of their own.

| Option | Why not |
|---|---|
| Compare whole exported envelopes | As above: they change with no save |
| Roles as options in the schema | It would keep each role beside its field, but needs `descriptor.proto` in every schema of records |
| Let a move follow the table by reflection | Every move would pay. `Heads.ofName` spells the name's fields out, and the test holds it to the table |
| A restore asks the directory for each object's mark | A distant call for each object. It would not keep the mark for later restores either |
| A restore first finishes each move | A closed group refuses moves, and that is what makes the rewriting safe |
| Carry the pointer's whole stamp | Its place in a feed is of a change that the receiver never had |

None of these was built or timed.

**While releases are mixed.** A host of 0.5.0 ignores the new field of a rewrite. Three ways were weighed.

1. Refuse every restore until the upgrade has ended. But a bad upgrade is when a restore is wanted.
2. Have the asking host decide, with the fields that 0.5.0 knows. That cannot store a mark beside an object that is put back, and an older host may be the one that asks.
3. Close the group only to look, and list the ids that are between two clusters. If one has a mark, open it again and refuse. This was chosen. It costs a listing of ids with the group closed, and only in a mixed group. On six hosts of 0.5.0, with names travelling, the first run was refused, and one a minute later left all 40 erased objects out. A restore that replaces an unfinished one cannot look first, and relies on that one's look.

**Not done.** Code for moves and recovery still builds a few heads by hand, so nothing forbids `Head.newBuilder` outside `Heads` yet.
