# The C# layer, and a description of the HTTP API

## C# over the native library

A client in pure C# would be the fourth copy of the duties that duplicate items when they are wrong, and its renewals would stop with the collector. So it is a layer over `tenure.h`, with no logic of leases or repeats.

| Question | Chosen | Instead of |
|---|---|---|
| Who polls | A thread of the layer's own, unless the game sets `Polled` | Always the game. A server with no loop would then hang at its first `await`, with no error |
| Notices | Tasks: `Wanted`, `Lost` and `Mail` | C# events. One that fires between the grant and the subscription is lost, and the C++ layer needs a table to replay them |
| An `Owned` that is dropped | It stays owned until it is disposed of | A finalizer, by which a collection would release an object at a time that nobody chose |
| `Client.Dispose` | Closes, and polls to the end | `tenure_destroy` alone, which drops events, so a last save's task would never end |
| Text with half a surrogate pair | An exception | The default encoder, which makes it `?`, so that two players could share one id |

.NET Standard 2.1 had seemed not to build without a package feed. That was tried with the SDK 10, which no longer ships its reference pack. The SDK 8 does.

The audit's part `native` runs the Java client's drill on it, through the same lines. Its first run, with TLS and seed 52001, kept every rule in 23,646 checks of the client.

An independent test traded numbered items among six C# servers on eight hosts, through 68 kills and pauses: 9,459 atomic writes and 9,016 letters, with none lost or doubled. But it found three faults in the layer itself, each now with a test:

| Fault | Cause |
|---|---|
| `WriteAsync(null)` wiped the state | C# turns a null array into an empty span without a word |
| Two traders both got the sword | `Save` kept the caller's array, to spare a copy, and the game reused its buffer |
| `await Mail` hung after a loss | Nothing ended a notice that could no longer come |

## OpenAPI

| Option | Verdict |
|---|---|
| A file written by hand, with a test against the routes | Every key is written twice, and a test sees only the answers that it provokes |
| Made from the routes and their records | **Chosen.** A route's `describe` takes the class of its handler's answer, so a wrong one does not compile. Which keys are required comes from the rule that the reader of bodies uses |

The test calls running hosts by the description alone. It found two faults in the first version: enumerations were listed by their Java names, though `survive` is written in small letters, and the empty answer was described as the string `DONE`.
openapi-generator 7.27 validates it. Making it takes 0.3 s, so that is done off the core's thread, at the first request.

## A console test that failed one run in some

`shows a dead host…` killed the one host that does not vote, and waited for an unavailable shard. The test before it has h4 set aside, which moves its one-replica shards away.
Just after h4 is let back, `safe-to-stop` calls it safe; a second later it has four only copies again. So when the other three were the voters, nothing became unavailable. The test now waits until its victim has an only copy.
