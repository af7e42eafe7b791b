# Giving up shards whose hosts still run relied on clocks

**Found by** the model that [made those hosts stop](../placement/lost-hosts-go-on-saving.md).

**How it showed.** Every host of a shard was cut off, declared lost, and the shard given up. If their clocks stood still meanwhile, they accepted an old owner's write after
the object was started again.

**Cause.** A write needed only the shard's members, and a give-up needs only the controller. The two had no host in common, so only a lease stood between them.

**Fix.** An owner's write, read or delete succeeds only once a majority of the voters, asked after it came, has said that its host is on the roster (`Countersigns`). A voter that has the loss in its log, applied or not, does not say so.
The voters are asked beside the commit, and calls that come together share a round. A host that has had no answer in the last second asks first, so that its refusal is `UNAVAILABLE` and not `UNKNOWN`. That [proved too slow](../hosts/stalling-hosts-save-nothing.md) among hosts short of CPU.

**Wrong guess.** It was thought that no write could then outlast an election. The voters answer without a leader, as they do for sessions.

| Also considered | Why it is no fix |
|---|---|
| One more host acknowledges each write | It can be cut off and declared lost with the others |
| Refuse to give up a shard whose hosts were all declared lost | Hosts that burned never come back, so the refusal has no way out |

**What it leaves.** Grants are not countersigned, so such hosts can still grant an object that can then be neither read nor saved. Hosts that are cut off with most of the voters are a [second cluster](../../../docs/known-issues.md).

**Cost.** The voters are on the path of every save and read. A busy host asks each of them every 2 ms, or every 0.1 ms times its cluster's hosts, so a voter answers at most 10,000 questions a second.
A call waits for the next round: by arithmetic up to 2 ms in a cluster of 20 hosts, and up to 21 ms in one of 214, less what its commit takes anyway. That was not measured on real hosts.
With most voters out of reach saves stop at once, where they went on until the sessions ended.

**Tests.** `LostShardsTest.soDoThoseWhoseClocksStoodStill`, and `norIsAWriteAcknowledgedThatComesJustAfterTheCut` for a busy host.
