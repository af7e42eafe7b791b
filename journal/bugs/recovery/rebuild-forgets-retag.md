# A rebuild served older states after a lost host changed its rack

**Found by** the tester of the rebuild's fixes, a model.

**How it showed.** With the survivor down, a fourth host was restarted in a new rack, so saves went on without it. After the rebuild all 12 objects were
older, six of them `survive: cluster`. Hosts that were added meanwhile did the same, unless the operator named them.

**Cause.** `OlderTables` asked whether the lost hosts could have saved alone, by the hosts, tags and rules that the survivor last knew.

**Fix.** The question is now put to those who were there. Each leader tells the other joined clusters, for each class, the latest term that opened and
could save, and they keep that in their controllers (`config.Witnesses`). With a rack of three away no such term opens, unless something changed. So a term
that the survivors never heard of marks the class, whatever made it possible. Where no cluster has kept track, see
[the lone cluster](rebuild-forgets-class-change.md).

**Not taken.** A digest of hosts, tags and rules: any harmless change would have marked every class. Making a term wait for its witness: every failover
would cross an ocean, and a cluster that is cut off could not replace a host.

**Wrong guess.** A first version trusted a witness only if enough others answered too. Beside one dead cluster that marked every class, and
giving up a `survive: cluster` class whose other standby is dead loses it.

**Cost.** One call to each cluster, and one commit there, when such terms open. A survivor that missed the news of a term that it was itself in marks the class needlessly.

**Tests.** `UnknownToTheSurvivorTest.aHostThatChangedItsRack`, `aHostThatWasAddedAndThatNobodyNames` and `aClassThatWasRelaxedAndTightenedAgain`.
