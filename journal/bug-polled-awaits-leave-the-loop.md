# In a polled C# game, a task's second awaiter goes on in the thread pool

**Open** as `polled-awaits-leave-the-loop`. **Found by** a model tester: of three parts of a game that awaited one `Taking`, two went on outside the loop's thread. It takes a loop with no `SynchronizationContext`. Unity has one.

**Cause.** The task does end inside `Poll`. But .NET resumes only its first awaiter in place, and queues the others.

No code was run for these:

| Way | Why not |
|---|---|
| A task for each reader of the property | `await Task.WhenAny(x, ada.Wanted) == ada.Wanted` would never be true again. And a game that reads `Wanted.IsCompleted` in each frame would leak a task each time |
| A context that `Poll` installs and drains | It misses awaits that begin outside `Poll`. It also captures the game's other awaits, which would hang once it stops polling |
| A subclass of `Task` with its own `GetAwaiter` | It changes the properties' types, so games built against 0.4.0 would not load. A variable of type `Task` gets round it |

**Test.** `CSharpConformanceTest.everyAwaiterOfOneTaskGoesOnInsidePoll` is expected to fail.
