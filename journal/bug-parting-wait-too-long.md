# An heir can wait 77 s for a retired cluster, where 30 are promised

**Open.** It is the price of [the minute to save](bug-minute-to-save.md), and the model that made that fix named it. It was never released.

**How it shows.** A cluster is retired alive, and is then lost, rebuilt or gives a shard up before its `survive: cluster` objects are handed over. In a sweep of 2,000 seeds at b23e7be2, seeds 200863 and 201821
failed `FULL_SERVICE` with this wait's message. They were not traced further.

**Cause.** The heir cannot tell whether the owners were given their minute, so it outwaits it, counting from its own start if it has restarted.

No fix has been tried. The earlier one stays: without it, owners lose their last saves in every planned retirement.

**Test.** `MinuteToSaveTest.norIsOneThatIsLostJustAfterIt`, expected to fail.
