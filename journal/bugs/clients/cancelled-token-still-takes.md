# C#: a cancelled token still took the object

A model tester called `ActivateAsync` with a take and a token that was cancelled already. The task was cancelled, but the owner lost its player.

**Cause.** The call was started first, and cancelled afterwards. By then it could have reached a host.

**Fix.** Activations, parties and mints look at the token first, as .NET's own calls do. There is no cost.

**Test.** `LayerTests.ATokenThatIsCancelledAlreadyStartsNothing`.
