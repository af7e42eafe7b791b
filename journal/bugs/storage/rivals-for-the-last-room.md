# Several loops passed the heap's limit, and waited for ever for the disk's last room

Three scripted tests failed once hosts had several shard loops. The guess was one cause, that each loop had a budget of its own. That held only for the heap.

| Symptom | Cause, by a trace of each loan | Fix |
|---|---|---|
| A small heap went 8% past its limit | Each log published what it kept once a second | One counter for the host, changed with each row |
| Saves were `OVERLOADED` until their deadline, and no refusal named the rule | With 233 KiB of room, six loops each wanted 97. Half of the room goes out unasked, in shares too small for one save, so one borrower had a usable loan. It was a different one at each member, and a save needs all three. The lender named the rule only for a save larger than half of the room | It names the rule for a save larger than that half divided among those who wait. Below that, all of them fit |
| `repair status` showed no shortage after a refusal | The room went from 3.4 MiB to 7.4 and back three times in 4 s, as tails committed and compactions ended. Each rise ended the shortage | It ends at twice the room that was lacking |

The last two are not about loops: six hosts of one loop each are six borrowers too. So the option of **one loan for all of a host's loops** was not built. It would have put a lock on every save of a class with a bound, and left large clusters as they were.

The tests now run with one loop and with two or three, and passed once with five.
