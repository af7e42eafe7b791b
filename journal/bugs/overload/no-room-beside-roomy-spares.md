# A large save was refused for good, though other hosts had room

Found by the tester of the storage fixes, a model, three times of three. It came with the [loans of room](burst-passes-freedisk.md).

**How it showed.** Under `freedisk > 10MiB`, a save of 4 MB was `RULES_UNMET` for 45 s beside two roomy spares.

**Cause.** Replicas leave within 10% of a bound. Where that is less than a state, a host denied loans and never came so near.

**Fix.** A host that [reports a denial](status-green-while-no-room.md) gives up that class's replicas, as a full one does.

**Cost.** One large save can empty a nearly full host of its class for ten minutes. That save waits for its shard to move.

**Test.** `DiskBurstTest.replicasLeaveAHostThatHasNoRoomForTheirStates`.
