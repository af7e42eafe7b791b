# A cancelled mint left its object if the client then closed

Model testers cancelled a mint and closed the client, in C, C# and Python. The object stayed, under an id that nobody knew. Java did the same.

**Cause.** The client deletes such an object once its grant arrives, and closing did not wait for that.

**Fix.** The native and Python clients wait for mints that are under way, and for their withdrawals and deletes. Java [at first](close-leaves-open-mint.md) waited only for mints that were given up or ended `UNKNOWN`. The first fix missed the latter, as another model tester showed.
A review then saw that Java went on repeating a cancelled mint, only to delete its object, so that one which was being refused held `close` up for its whole timeout. It is now withdrawn at once, as in the other clients.
`tenure_cancel` of a mint after `tenure_close` is `TENURE_CLOSED`, since the session may be gone by then.

**Cost.** Closing can take the calls' timeout longer if hosts are silent. A client that reaches no host in that time still leaves the object. A close just after a session ended was [a bug of its own](close-leaves-cancelled-mint.md).

**Tests.** `Calls.AMintThatIsCancelledAtAnyMomentOfClosingIsDeleted`, in which 44 of 60 stayed before; `GivingUpTest`; `RepeatTest.aCloseWaitsUntilAnUnknownMintIsUndone`; and Python's `test_a_cancelled_mint_is_deleted_though_the_client_closes_at_once`.
