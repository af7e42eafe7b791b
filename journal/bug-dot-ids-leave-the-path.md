# HTTP libraries drop the ids `.` and `..`

**Open. Found by** a model tester, with generated clients. curl, Python's requests and Node's `fetch` show it too.

**Cause.** They remove dot segments before they send a path. A look at `.` then arrives as the operator's call for the object `look`: without TLS, or for an operator, it gets that object's answer, usually `NOT_FOUND`. A look at `..` is `INVALID`.
Hosts serve both ids if the path arrives whole, as it does from the `tenure` command. `%2E` gets through curl and requests, but not through `fetch`.

**No fix was built.** A host cannot see what was dropped. Refusing these ids would shut out objects that exist. A new escape would change the meaning of another id.
An id in the query would work, but a host of 0.4.0 ignores it and would act on the path's placeholder. So it takes new routes.

**Test.** `OpenApiTest.aClientThatNormalizesPathsReachesAnIdThatIsADot` is expected to fail.
