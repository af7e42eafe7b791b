# A take that followed the same client's wait hid the object's creation

**Found by** the tester of the clients' fixes, a model. In 15 of 50 tries nobody saw `created()`, and the waiter got `UNKNOWN`. It was never released.

**Cause.** [A take goes ahead of its client's wait](take-stuck-behind-own-wait.md) by withdrawing it. If the wait had just created the object, that grant was let go unseen.

**Fix.** The slot remembers such a grant, and the next one says `created` if its epoch follows directly. If another owner came between, the waiter still hears `UNKNOWN`, which is then true. It costs nothing.

**Test.** `OwnClaimsTest.aTakeIsToldOfTheCreationByTheWaitThatItOvertook`.
