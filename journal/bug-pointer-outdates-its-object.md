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
still be carried. That does not hold of a copy that was kept as older, so such a one is judged as before, and can still be lost this way.

**Tests.** `VerificationTest` has the rule. `UncommittedHeirTest` tells the story, and ends in `UNAVAILABLE` without the fix. Its first four versions passed either way, since
the object was verified before the pointer, or the uncommitted copy was never read. The seed passed with the fix, on the build where it failed. It was not tried on real hosts.
