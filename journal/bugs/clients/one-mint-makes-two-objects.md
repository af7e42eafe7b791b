# One successful mint made two objects

**Found by** the clients tester, a model.

**How it showed.** A game server was paused past its lease with calls under way. Each mint left a second object with its first
state, and each creation said that it had created nothing.

**Cause.** The Java client started a claim again in its next session, although the last attempt might have been granted.

**Fix.** Such a mint ends as `UNKNOWN`, and the next session tries to delete its object. A claim that may have created its object
is `UNKNOWN` if it then finds it empty. A mint whose future was given up is deleted, and so is an unknown one in Python.

**Not taken.** Taking over the old id in the new session: a late copy of the mint could still land after `NOT_FOUND`.

**Cost.** Those calls fail where they seemed to succeed.

**Tests.** `AcrossSessionsTest`, and `deletesWhatAnUnknownMintHasMade` for both clients.
