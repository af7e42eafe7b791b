# A sole voter with a damaged checkpoint was sent from `recover` to `init` and back

**Found by** reading the code, by a model tester.

**How it showed.** `cluster recover` found no state and named `cluster init`, which found a formed cluster and named `cluster recover`. A damaged `controller.identity` passed for an empty folder, so its shards could be offered to any cluster.

**Cause.** Each file had one copy, and a failed checksum read as absence.

**Fix.** A sole voter keeps a second checkpoint, and after reading it waits for `cluster recover --rebuild`. With both gone, the refusal names a way that works. Every host keeps two copies of its identity and mends either at its start; with both damaged it does not start.

**Cost.** Two more small files, and a second write of each checkpoint at a sole voter.

**Test.** `SoleVoterDamageTest`.
