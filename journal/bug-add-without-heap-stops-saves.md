# Adding a cluster whose heap cannot open a class stops saves

**Open, with no test.** Found by the tester of the commands' fixes, a model, twice of two. The new cluster was the only standby, and `config add` asked no `--force`.

**Cause.** `Previews.preview` does not ask `ShardRoom` which classes it would withhold. No fix has been tried.
