# HTTP libraries drop the ids `.` and `..`

**Found by** a model tester, with generated clients. curl, Python's requests and Node's `fetch` show it too.

**Cause.** They remove dot segments before they send a path. A look at `.` then arrives as the operator's call for the object `look`: without TLS, or for an operator, it got that object's answer, usually `NOT_FOUND`. A look at `..` is `INVALID`.
Hosts serve both ids if the path arrives whole, as it does from the `tenure` command. `%2E` gets through curl and requests, but not through `fetch`.

**Fix,** of the wrong answer. A host cannot see what was dropped, so it refuses both calls, and names `%2E` for the one and a query for the other.
Refusing only when there is no object `look` would break no caller, but would still give that object's version to a look at `.`.

**Cost.** A program that shows the object `look` with no query must add one. So 0.4.0's `history erase` cannot tell that this one id is gone.

**Left.** Such libraries still do not reach these ids by themselves. Refusing these ids would shut out objects that exist. A new escape would change the meaning of another id.
An id in the query would work, but a host of 0.4.0 ignores it and would act on the path's placeholder. So it takes new routes.

**Tests.** `OpenApiTest.suchALookGetsNoOtherObjectsAnswer`. `aClientThatNormalizesPathsReachesAnIdThatIsADot` is expected to fail.
