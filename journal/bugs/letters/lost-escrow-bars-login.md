# A lost escrow kept its player from logging in

A review found it in the escrow recipe: every login settles the player's trades, and threw at an escrow that was `LOST`.

**Fix.** `Trades.settle` logs that trade and goes on to the next. The item stays pledged, since nothing says whether the other player has collected it.

**Cost.** Each login asks for that escrow again, until somebody removes the pledge.

**Test.** `StalledTradeTest.aLostEscrowKeepsItsPledgeAndHoldsUpNothingElse`.
