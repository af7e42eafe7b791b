# In a polled C# game, a task's second awaiter went on in the thread pool

**Found by** a tester, a model: of three parts of a game that awaited one `Taking`, two went on outside the loop's thread. It takes a loop with no `SynchronizationContext`. Unity has one.
It was first filed as a delay, with a workaround in the manual. It is a data race on the game's own state.

**Cause.** The task does end inside `Poll`. But .NET resumes only its first awaiter in place, and queues the others.

**Fix.** `Poll` throws on a thread with no context, and names the way out: a `LoopContext`, which the game installs itself and `Poll` drains.

No code was run for the others:

| Way | Why not |
|---|---|
| A task for each reader of the property | `await Task.WhenAny(x, ada.Wanted) == ada.Wanted` would never be true again. And a game that reads `Wanted.IsCompleted` in each frame would leak a task each time |
| A context that `Poll` installs while it runs | It misses awaits that begin outside `Poll` |
| A context that the client installs by itself | It captures the game's other awaits too. `while (true) { client.Poll(); await Task.Delay(16); }` would then hang without a word, since the delay ends only inside the next `Poll` |
| A subclass of `Task` with its own `GetAwaiter` | It changes the properties' types, so games that are built already would not load. A variable of type `Task` gets round it |

**Cost.** A polled game with no context fails at its first `Poll`, until it gains one line. `Poll(wait)` is not woken by another library's await that ends during the wait.

**Tests.** `LayerTests.EveryAwaiterOfOneTaskGoesOnInsidePoll` and `AThreadWithNoContextMayNotPoll`, which `CSharpConformanceTest` runs on real hosts.
