# A host whose HTTP port was full failed its health checks

**Found by** a tester of the input fixes, a model, as a lead: at the limit of connections `/live` answered 429, for which a supervisor restarts a sound host.

**Cause.** Room was demanded before the route was known.

**Fix.** `/live` and `/health` are answered past the limit, and the connection is then closed.

**Cost.** None.

**Test.** `HttpConnectionTest.aFullPortStillAnswersHealthChecks`, which failed before.
