# An HTTP owner kept an object that its cut-off cluster had lost to an heir

**Found by** four testers of different parts, all models, each by itself. The same fault as [the main entry](http-owner-after-protect.md), through the runbooks. This tester also saw that HTTP gave no mint prefix, without which an unknown mint cannot be withdrawn.

**Fix.** See [the main entry](http-owner-after-protect.md).

**Cost.** As there.

**Tests.** `ProtectedWhileHeldTest.anOwnerOnHttpStopsBeforeTheHeirGrants`.
