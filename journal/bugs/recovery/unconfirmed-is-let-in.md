# An unconfirmed record was let in on a guess

**Found by** a model's reading, which left two bugs open: [`kept-by-0.4.1`](letter-ties-with-arrival.md), and the rest of [`uncopied-arrival-is-lost`](uncopied-arrival-is-lost.md).

**How it showed.** A retired holder returns with a change that only a lost standby could have confirmed. If 0.4.1 had kept the object elsewhere, that arrival could outrank it, and acknowledged writes were gone. If the kept object had been lost since, the arrival was served, with no word that it was older.

**Cause.** In each case a run in which the change was acknowledged looks the same. `Ranking` told the first pair apart by the order of retirements, which a second rebuild undoes, and did not try the second.

**Fix.** Such a record still gives way to a live object by itself. Otherwise it is refused, if any seat has lost records of the id or an older release's heir may have passed it over, until `--keep-older` at its heir. No other verdict rests on it meanwhile. The word skips no survey, and a state that then loses to it is [set aside](../../one-invariant-for-recovery.md#a-record-that-gives-way). The guesses are gone from `Ranking`.

| Not taken | Why |
|---|---|
| Keep the guesses, and refuse only where they fail | They cannot tell when they fail |
| After the word, let the record that was confirmed win | Both may be unconfirmed, and a sender that forgot its move has a confirmed record |

**Cost.** Stories that the guess got right now take a command, and then serve the arrival: the operator writes the other state back. No record says whether 0.4.1 or 0.5.0 judged, so that goes for both. A deletion that loses is undone, as by any `--keep-older`.

**Tests.** `KeptByOlderReleaseTest`, which no longer expects a failure, and `UncopiedArrivalTest.anArrivalThatWasPassedOverNeedsTheWord…`.
