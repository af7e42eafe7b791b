# A rebuilt directory keeper forgot its votes, and a name was created twice

**Found by** one of the core, configuration and follow-up testers, all models.

**How it showed.** A keeper voted for four names while one of its racks was down, and was then rebuilt from that rack. With the creator cut off, it and a keeper that had never heard made a majority. Each name was created again under the same epoch.

**Cause.** A vote commits on the members that a shard has, and the survivor's lack of one was believed.

**Fix.** The change that records a rebuild gives up the cluster's whole directory, so it is never counted for an earlier list. No shard opens before that. See [the shared fix](recover-two-owners.md).

**Cost.** The other keepers fill it again. In a group of one, every look-up in the directory asks the earlier seats from then on, and if objects were ever written off there, a new name needs `acceptLoss`.

**Test.** `RebuildTest.aNameThatItVotedOnMeanwhileIsNotCreatedAgain`.
