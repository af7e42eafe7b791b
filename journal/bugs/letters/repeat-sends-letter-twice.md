# Repeating an unknown send sent its letter twice

A model tester paused one host of three. A send ended `UNKNOWN`, the game repeated it as the manual says, and the receiver got two swords, in Java and C++.

**Cause.** A call of `inbox` in between had settled the write, and `Holding` then forgot it. The repeat matched nothing, so it got the next version. `read` did the same, in Python too.

**Fix.** `Holding` keeps such a write with its result, and gives that to an equal write, also one that releases. It forgets them once another write is saved or unknown. At first that included an autosave of the same state, with which another model tester doubled the letter again.
We did not make every later refusal `UNKNOWN`. That game has been told `UNKNOWN` already, and one that repeats until it hears anything else would spin on a lost object.

**Cost.** None on an ordinary write. A game that means a second send with the very same state and letters, straight after an unknown one, gets only one. It looks just like the repeat, and as its state is unchanged, the sender gave nothing up for it.

**Tests.** The conformance suite's `sendsOneLetterThoughAnotherCallSettledItBeforeTheRepeat` and `savesOnceThoughAReadSettledTheWriteBeforeItsRepeat`.
