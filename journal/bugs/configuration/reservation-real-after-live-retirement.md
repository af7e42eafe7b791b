# A stall turned a live retired cluster's reserved ids into objects

**Found by** the follow-up tester, a model.

**How it showed.** One host stalled for 3 s during a long handover, and some reserved ids then existed.

**Cause.** Once the holder's standing was outwaited, any refusal sent the heir to the standbys, which had each reservation as an
empty object.

**Fix.** That of [reservations that became objects](../standbys/K13-reservations-become-objects.md): the standbys have the same record as the holder.

**Cost.** See there.

**Tests.** See there; both take the same path through the standbys.
