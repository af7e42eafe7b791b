# With no locale, `object show` denied an object that exists

**Found by** a tester of the commands, a model, with the id `José`.

The command asked for another id, with U+FFFD in it. The cause, the fix, the cost and the tests are those of [the spoilt arguments](arguments-in-c-locale.md).
