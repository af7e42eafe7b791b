# A record that an abandoned heir had asked for is `LOST`, though its sender has it

**Open.** It is what [lending](sent-to-an-abandoned-heir.md) leaves, as the model that made that fix said.

**How it shows.** A claim at an heir recalls a record from a retired cluster. The answer is lost, and the heir is destroyed and abandoned. The object is `LOST`.

**Two runs.** In the other the answer arrives, and the owner saves before the heir is destroyed. Every cluster that is left has seen the same. To serve the sender's copy in the first is to undo that save in the second.

**Test.** `LostHeirTest.oneThatItsHeirAskedForIsLost…`.
