# A dark cluster's unused reservations became objects

**Found by** the authors, models, who admitted it in the docs.

**How it showed.** After a retirement while dark, ids that had only been reserved were listed, and granted empty.

**Cause.** A mint under a reserved number told no standby, so the standbys had to keep each reservation as an empty object.

**Fix.** Every `survive: cluster` mint waits for a standby, and the standbys keep a reservation as the tombstone that it is. The
clients do not reserve. While a cluster has hosts of 0.3.0, which still mint at home alone, its standbys get the old form. The
code is in [experiments](../../../experiments/local-mints/README.md).

**Not taken.** Making `reserve` do nothing: clients of 0.3.0 would stock numbers that [go bad](../clients/mint-invalid-after-a-rush.md).

**Cost.** A round trip to the standby in each such mint: a median of 42 ms against 3.8 ms, as measured when reserving went in.

**Tests.** `MintTest.aReservedIdDoesNotComeToExistWhenItsStandbysHandItOver`, and the audit's `calls`.
