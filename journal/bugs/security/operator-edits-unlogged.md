# An operator's edits left no line in the log

**Found by** a model tester, with `object write` and `object delete`.

**Cause.** Only the operators' own routes were logged, and these commands use the game servers'.

**Fix.** `LoggedGateway`, which both ports pass through, logs each call of an operator's certificate that can change an
object, with the object's name.

**Cost.** A load that is run with an operator's certificate writes a line for each such call.

**Test.** `TlsTest.anOperatorsEditsAreLoggedOnBothPortsAndAGameServersAreNot`.
