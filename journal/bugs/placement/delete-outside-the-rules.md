# A delete was acknowledged on replicas that broke the rules

**Found by** a model that read the rebuild's fixes.

**How it showed.** By reading; then in the simulator, with a rule that a member broke. A rebuild took such a term for one that had acknowledged nothing, so it could have undone the delete.

**Cause.** A record with no state needs only the full number of members, so that full disks can be emptied. That let it past rules about racks and hosts too, and `Terms.canSave` had another idea of it.

**Fix.** `canSave` counts members as the primary does. A delete is refused while the members break a strict rule about fixed tags, or are in one rack where two are needed.
That is tested when it is proposed, and not again if the term changes before it commits.

**Cost.** Deletes wait for such replicas to move.

**Test.** `MisplacedDeleteTest`, and `OneRackLeftTest.soAreDeletes`.
