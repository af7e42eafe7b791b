# The trade recipe: a missing escrow means no trade

## The problem

A trade changes two inventories that may have different owners in different regions, and any write may end `UNKNOWN`. Escrows are made tens of thousands of times a second, so they must also be deleted.

## Options

| Option | What goes wrong |
|---|---|
| One server activates both inventories | It takes a player from their own server in mid-play, and still needs two writes |
| Move the item into the escrow, then out | Each move is two writes. Dying between them loses the item or copies it, depending on their order |
| Pledge in the inventory, decide in the escrow | Chosen. The item is always in exactly one inventory, and one write decides |

This is two-phase commit with presumed abort, with the escrow as the coordinator's record. It does not block on a dead coordinator, because either player can take the escrow, and the new grant fences the old owner's write.

Deleting is what needs care. A player who finds no escrow must know what that means, so an agreed escrow stays until both have collected, and a player keeps the escrow's id until the escrow knows it. That costs each player one more write: ten writes and deletes for a trade.

Only the chosen recipe was built; the others were ruled out by argument.
