# An import returned letters whose receiver came later

**Found by** a model tester. Release 0.4.0 has it too.

**How it showed.** Ten letters waited at a full guild when a backup was taken. With the players imported before the guild, all ten came back as `NOT_FOUND`. In the other order none did.

**Cause.** The courier starts as soon as the sender exists, and `Settlement` finishes only letters that have a booking.

**Fix.** The import notes in each letter that it is to wait a day for a receiver that does not exist. An erasure ends the wait, as it does at a full inbox.

| Option | Why not |
|---|---|
| Put the letter into its receiver's line | Thousands can wait at one full inbox |
| Refuse until the receiver is loaded | Two classes can have letters for each other |

**Cost.** If the receiver is gone for good, such a letter returns a day late, and its sender cannot be deleted until then.

**Test.** `ImportedLettersTest`.
