# The Python client outlived a session that a call had found expired

**Found by** the clients tester, a model, twice of two on real hosts.

**How it showed.** A session was closed from outside, and a write got `SESSION_EXPIRED`. Until the next renewal, `is_owned()` was true for objects that a rival held, and activations failed.

**Cause.** Only a renewal's answer ended the session.

**Fix.** Every call under the session heeds that answer, prefetches and background releases included.

**Cost.** None.

**Test.** `test_a_call_that_finds_its_session_expired_ends_it`, which failed before.
