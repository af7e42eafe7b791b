# A chain of atomic writes overflowed the client's stack

A model tester found it by reading. With 5,000 queued writes, each sharing an object with the next, the end of the session gave Java a `StackOverflowError`. The native client recursed in the same way.

**Cause.** A refused write ended its turn at each object, which refused the next write within the same call.

**Fix.** It ends those turns from the event loop, which costs a refusal one more task.

The same tester saw that an oversized `writeAll` blamed the length of an id. That message now names both limits.

**Tests.** `aLongChainOfAtomicWritesIsRefusedWhenTheSessionEnds`, in `BurstTest` and the native `Transfers`, and `GivingUpTest`.
