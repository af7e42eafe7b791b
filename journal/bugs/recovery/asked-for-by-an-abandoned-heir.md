# A record that an abandoned heir had asked for is `LOST`, though its sender has it

**Open.** It is what [lending](sent-to-an-abandoned-heir.md) leaves, as the model that made that fix said.

**How it shows.** A claim at an heir recalls a record from a retired cluster. The answer is lost, and the heir is destroyed and abandoned. The object is `LOST`.

**Two runs.** In the other the answer arrives, and the owner saves before the heir is destroyed. Every cluster that is left has seen the same. To serve the sender's copy in the first is to undo that save in the second.

**Test.** `LostHeirTest.oneThatItsHeirAskedForIsLost…`.

**With an operator's word,** looked at for 0.5.1 and not built. The word comes after the abandonment, and by then the next heir has refused the record, the list has finished and the sender has dropped it. Holding the list until the word would turn `LOST` into `UNAVAILABLE` for every record that the lost heir was sent, and keep the sender running. Nor can the copy be [set aside](../../one-invariant-for-recovery.md#a-record-that-gives-way): that takes a pointer, and `Salvage` needs a blank there. The way to an older copy remains a restore by id.
