# A pointer that outdated its own object

**Problem.** A seed with a disaster and many changes of membership lost a `survive: cluster` object: its trace ends with two seats pointing at each other, and no state.

1. An heir took the object over at generation 9, and was retired before a standby had that copy.
2. The next heir was rebuilt, so it verified each seat's record of the name. A survey for that shows candidates as they are. It saw generation 9, and committed pointers of generation 9 in two other seats.
3. By the time that it came to the object's own seat, that heir's standby had finished its list, having no copy. So it read the list before, and found generation 8. That is allowed, as 9 was never committed.
4. The pointers were later, so it took the object to have left, and committed a pointer in its place.

| Option | Why not, or what was kept |
|---|---|
| Commit no generation that was read from a candidate | Not built. A survey's answer does not say that it is one, and pointers that are already stored would stay |
| Do not take pointers that lead here as a sign that the object left | Kept |

**Fix.** If every later record is a pointer to this seat that carries nothing, the candidate takes their generation. A real return would have been on the survivors, or would
still be carried.

**After `--keep-older`** that does not hold, as a kept copy can have missed a departure and a return. The first fix therefore stood aside after any such word, even in a class that had kept nothing.
There the two seats pointed at each other for good; in a kept class the object was `LOST`.

| Option | Why not, or what was kept |
|---|---|
| Serve a kept copy even if it had left and come back | It would undo writes that another cluster is known to have had |
| Ask what the seat may have lost of this name, not whether a word was ever given | Kept. It mends every class that kept nothing |
| Mark each pointer that a verification infers | Kept. Such a pointer only repeats what this seat once showed, so it is no sign of a move. The mark is the pointer's generation and not a flag, so that it means nothing in a head that is built from it |

Where the seat's records of the name were written off, an inferred pointer may have seen one of those, and the object is still `LOST`.

**Pointers that 0.3.1 inferred** have no mark. Three facts tell them from a return all the same.

| Fact | So the pointer records no move if |
|---|---|
| Leaving and coming back take two generations | It is one above the candidate |
| Nothing is sent to a seat that is known to be retired | The candidate is an heir's, or comes from a home or standbys that were never rebuilt |
| Each loss since the seat's removal began an era | It is of one of those eras |

One case is left: the home itself was rebuilt with older copies, after two heirs in a row had each raised the generation uncommitted. Its bytes are those of a real return, for which `LOST` is the right answer.
To take every unmarked pointer for an inferred one would undo writes that another cluster is known to have had.

**Tests.** `VerificationTest` has the rule. `UncommittedHeirTest` tells the story, and ends in `UNAVAILABLE` without the fix. Its first four versions passed either way, since
the object was verified before the pointer, or the uncommitted copy was never read. The seed passed with the fix, on the build where it failed. It was not tried on real hosts.

**Since 0.5.0** a survey [no longer shows such a copy](../recovery/uncopied-arrival-is-lost.md), and the rule stays for pointers that are already stored. The test makes one by taking the `unconfirmed` mark out of the survey's answers, as 0.4.1 took no notice of it.

**Since 0.5.1** a kept copy [stands for a return that it missed](../recovery/keep-older-loses-returners.md), so no pointer needs to be told from one.
