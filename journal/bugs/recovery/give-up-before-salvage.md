# Giving up shards that could have come back

**Problem.** `config give-up` wrote off every lost shard. Some were whole: those that `cluster recover --gather` would have opened, and those that
only waited for `--unchanged`. Its help and its dry run said so, but the command went on. Plain `cluster recover` said "needs no recovery" beside them.
Reading found a third case: for a moment after `--unchanged` or `--keep-older` is accepted the shards are still marked lost, and the runbook's next step is to give up.

| Option | Why not, or what was kept |
|---|---|
| Gather as part of every give-up | A gathering ends every session, uses one of the group's 511 eras, and writes off the directory. In a group of one, new names would then be `LOST` |
| Refuse until there has been a gathering | The same cost, even where three wiped disks have plainly left nothing |
| Ask every disk what a gathering would find | Not built. It would repeat the gathering's rules, and a disk's report lacks what it has heard |
| Refuse where the shard map shows that a step may help | Kept |

**Fix.** `layout.Salvage` refuses the give-up, and its dry run, and names the step. A rebuild asks less than an ordinary failover in two ways only: it forgives a primary's gaps
in terms that took no saves, and needs no disk of such a term. So `Outage.mayBeGathered` is true only in those cases, and `status` and `cluster recover` name `--gather` only then.
`--force` passes both refusals, but not the wait for shards that are about to reopen.

**Cost.** The map does not record that a gathering was in vain, so the operator may have to say `--force` after one. So must one whose answer to `--unchanged` is no.

**A gathering that stopped the group.** On real hosts, in a group of three with b cut off, `--gather` at a was accepted. A rebuilt controller abstains until it has relearnt its vote,
which needed b. That left c without a majority, so no cluster granted anything until the cut healed, and b could not be retired. `--gather` is refused while a joined cluster is dark.
Keeping the vote through a gathering would be better, but the command also serves disks that were put back, whose vote cannot be trusted. A cluster that goes dark in the seconds after the check still has that effect.

**Tests.** `SalvageTest`, on three seeds. Each of its cases fails with its refusal taken out.
