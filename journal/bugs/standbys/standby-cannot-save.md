# A new class got a standby that could not save it

**How it showed.** A `survive: cluster` class was kept to SSDs. Its standby was the nearest cluster, which had none, though two others did. The class was never protected.

**Cause.** Standbys are chosen among the clusters that say that they can save the class. But they were asked before the class existed, so none could, and distance alone decided. A standby then stays.

**Fix.** A change's survey carries the classes whose rules are new, and each cluster says whether it could place them. A standby that the new rules shut out is replaced in the same change.

| Not taken | Why |
|---|---|
| Replace an unable standby at any later change | One that only lacks a rack for an hour would cost a copy of every object, just as an operator retires a dark cluster |
| Plan, preview the plan, and plan again | The same answer for one more round trip |

While any cluster runs 0.3.1, distance decides as before, since that one would seem unable.

**Tests.** `AbleStandbysTest`.
