# A ruined pin closed its shard until it was given up

Left by the model that fixed [a bug beside it](../storage/ruined-mark-closes-shard.md), which found it by reading. It was then shown in the simulator.

**How it showed.** The record that pins a shard's configuration was ruined on every replica, and the hosts restarted.

- In a cluster that had just been retired, its objects were still `UNAVAILABLE` after two minutes. A `config give-up` lets the handover finish with all of them.
- In one of a directory's three keepers, after another had been retired dark, the slots' earlier lists never finished, and a name that nobody knew was `UNAVAILABLE`.

**Cause.** A pin is written anew at the group's latest version, and a retired cluster cannot ask for that. The directory's pin also says which of slot 0's lists are closed, which cannot be worked out while one is unfinished.
Where the list needs this keeper in order to finish, each waits for the other. A guess that is too low would take votes or writes under a configuration that the shard has promised to refuse.

**A wrong guess.** The first tests of the directory passed. It seems that the list had finished first, as it can when the leaver is in good order or there are no names, and the pin was then written anew.

**Fix.** A retired cluster could ask all along: half of the joined clusters show that there is no later version, whoever asks. Only the check that it borrowed, of a refusal, left them out for a cluster that is not joined.

**The directory, in 0.4.1.** A keeper closes a list only in order to let go of its entries, and only one that leaves the slot does that. So one that stays, or joins, writes the pin anew with the unfinished lists open.
Closing every earlier list is unsafe: `Keeping.recall` takes a closed list for a finished one, and tells the group so.

A leaver may have let go upon news that a power cut has since taken, which looks the same as not having done so. Its new pin says so (`maybe_closed_below`), once its cluster runs 0.4.1.
It then hands its entries over and votes with those that it has, but never with a blank, which may be one that it has dropped. It tells nobody that the list is finished.
So for a new name of slot 0 it counts as a dark keeper until the list ends.

**No bug.** A review saw that `Acceptor.voteAll` lacks this check. It applies to a vote whose proposer still counts an earlier list, and no parcel has such a vote:
`FastBallots` sends none while a slot changes hands, and all other parcels are decisions.

**Tests.** `RuinedRecordTest.thatNeedsNoOperatorEither`, `norThatOfAKeeperWhichIsLeaving` and `norDoesThePinOfTheDirectory`, and `aCutsMarkHoldsUpNoChangeOfSlotZero` is its control.
