# One table of how peers fare, and the judges that stay

## The problem

What a host knew of its peers lay in four places: their grace, their broken paths, their word of overload, and whether they were fit. [The score](one-score.md) had been added beside the old judges, which it was meant to replace.

## What changed

`PeerTable` holds all four. Verdicts, probation, the choice of voters and relays, and `safe-to-stop` read it. Each thread's bypasses still keep their own findings, since each has its own connections, and those reach the table with the beats.
The controller's interface, which repeated its only class, went too. Together that is 132 lines, and no behaviour.

## What could not be deleted

[Three rules](../experiments/fewer-judges/README.md) looked as if the score or the table covered them. They were taken out together, and each has a test that then failed.

| Rule | In its place | Outcome |
|---|---|---|
| No verdict while a third of the hosts are accused | The budget, and each witness's own count | With half of the hosts slow, 23 to 36 were set aside in each of three seeds, against none. Verdicts that are borne out cost a small cluster almost nothing |
| A leader on probation times its own timers | Its grace | A leader that starves once it is set aside kept its office. Grace begins at a lag of 30 ms, and the rule at 6 |
| Probes ask whether healthy hosts shed calls | Their word of overload | A host that the cluster needed was set aside again |

They would have saved 45 lines. The other timings answer questions that one number cannot: a hedge needs the times of its own kind of call, and a verdict within 350 ms cannot wait for a beat.
