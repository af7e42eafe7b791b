# An object that was held while its class was protected had two owners

**Found by** four testers of different parts, all models, each by itself. The same fault as [the main entry](../ownership/http-owner-after-protect.md): by the documented rule the old owner would have gone on for an hour.

**Fix.** See [the main entry](../ownership/http-owner-after-protect.md).

**Cost.** As there.

**Tests.** `ProtectedWhileHeldTest.anOwnerOnHttpStopsBeforeTheHeirGrants`.
