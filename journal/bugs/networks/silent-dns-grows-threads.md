# A silent name server made clients and hosts start a thread for each dial

**Found by** a tester of the clients, a model, as a lead in the Java client. Hosts had the same code.

**Cause.** Each look-up took a thread, which then queued behind the one that waited for the resolver.

**Fix.** Both use `LookUps`, in which all who ask for a name share the look-up under way.

**Cost.** None. A host no longer changes threads to dial an IP address.

**Test.** `LookUpsTest`. It is of the new class, so it was not run on the old code.
