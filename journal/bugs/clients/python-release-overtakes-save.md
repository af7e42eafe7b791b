# In Python, a release could overtake the last save, and a closed client came back to life

**Found by** the clients tester, a model, by reading.

**Cause.** On hosts of 0.2.0, or after an unknown write, `write_and_release` is two calls. It gave up the object's lock before them, so a
`release` that waited behind it went first, and the save was refused as `STALE_EPOCH`. Separately, nothing recorded that a client was closed. Its next `activate`,
`mint` or `prefetch` opened a session that nobody would close, and a call that waited for a session got a `CancelledError` that was not its own.

**Fix.** Both steps run under the one lock. A closed client refuses as `INVALID`, as the Java one does, and its `prefetch` gives false. It can still be entered again.

**Not changed.** Cancelling a `write` or `read` releases the object. A cancelled write may have been saved, and a cancelled task seldom comes back
to release, so that is the safe course. The README now says so, and a test holds it.

**Cost.** None.

**Tests.** In `test_client.py`: `test_no_release_overtakes_the_last_save`, `test_a_closed_client_opens_no_session`, `test_a_call_that_waits_for_a_session_is_told_of_the_close`.
