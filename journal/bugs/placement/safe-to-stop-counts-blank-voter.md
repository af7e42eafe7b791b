# `safe-to-stop` counted a voter that had lost its log

**Found by** one of the operator, moves and follow-up testers, all models. One voter was wiped and started again. The next was called safe, and stopping it left no majority.

**Cause.** A voter counted if its host was up.

**Fix.** The leader calls the roll (`VoterRollCall`): only voters that answer in Raft after the question count, out of Raft's own list.

**Cost.** Up to 0.8 s when a voter is silent. With a leader before 0.3.1, voters count if their hosts answer.

**Test.** `SafeToStopTest.aVoterThatHasLostItsLogDoesNotCount`.
