# Verifications that kept each other from ending

**How it showed.** Two seeds of many thousands. In 2788 a handover never ended; in 811148 an activation took over 5 s, long after the last fault.

**Cause.** They had one. After a rebuild, an heir verifies a name in each seat by asking all the others. A seat with no record reads its unfinished lists across the ocean, under the key's lock,
and commits nothing, so the next question reads them again. With seven seats, two lists and 145 ms a turn, the line at each lock was longer than a question's 2.3 s.
Questions that had timed out kept their places, and their repeats joined behind them.

| Option | Why not, or what was kept |
|---|---|
| A longer timeout | The line grows with the number of seats |
| Drop a question whose asker has given up | Each of the others still waits nearly its whole time |
| Remember that the lists had nothing | A cache that every change of lists and every loss would have to empty |
| Equal questions share one turn | Kept. The line is as long as the kinds of question, whatever the number of seats |

A question may join until the lists have been read, since reading them stops their changing. It may not join later: the round that proves the answer current has begun by then.

**Tests.** `ManyDoubtsTest`. Both seeds pass.
