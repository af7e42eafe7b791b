# What a blank host can know

Every packet names its group, so a stranger at a reused address is ignored by any host that has a
configuration. One with an empty folder has none. It joined the first cluster of its name to answer, and a
new cluster took the first configuration that anyone offered, even a stranger that merely called it.
The seeded run met this three times, and each time its `stranger` fault was narrowed to avoid it. In
another seed a list injected at a rebuilt cluster founded a second group.

| Option | Outcome |
|---|---|
| A group name in every host's file | Existing files have none, and a default name is everyone's |
| A cluster follows no group until it is added | Safe, but an unjoined host could neither show the configuration nor take a change |
| Follow for now, and switch groups when added | A host's version would go backwards |
| A plain majority of the seeds | A host could not come back while two of three seeds were down, or far seeds cut off |
| A majority, in which the cluster's roster answers for silent seeds; an operator's `init` or `add` overrides it | Chosen |

Seeds that are blank themselves abstain. Otherwise two new hosts, or two new clusters, that name each other
would each wait for the other.

The first version forgot hosts that had been declared lost, and a recovery test showed the cost: after a
disaster, a replacement waited for a seed that would never return. The roster now keeps their addresses.

## What cannot be done

Take a host whose only seed answers as a cluster of its name. Its settings and every packet that it gets
are the same whether the operator meant that cluster or the address changed hands, so no rule can join in
one case and wait in the other. The same holds whenever most of the seeds that count are in one foreign
group. So in the runs where a stranger may meet a blank cluster, hosts name two hosts of each other
cluster. The other half of its runs keep a single seed in each, and start once every cluster has its
configuration. In both it meets blank hosts, under their own cluster's name.

One seed in 100,000 got there all the same (756083, at commit 5e762f6). Of a new host's three seeds, two were
blank and abstained, and the stranger had the third's address. That was first put down as undecidable, since a cluster of one that
grows to three looks the same. It was a wrong guess: in a growing cluster the blank seeds name the same three addresses, and
here they named hosts of ours. So a blank host now reports its own seeds. If the blank ones could have tipped the vote, it must be won a second time
with their seeds added. Replacing the first vote would let a stranger's blank host outvote ours.

The test for that found a second fault. A host polled its seeds for one cluster at a time, and a stranger that always
answered first took every turn, so the right cluster was never considered. Each cluster is now polled by itself.

The price is that a list of one live seed and one that never existed no longer admits a new host. It
looks the same as a stranger beside a seed that is down.

## Retired seeds

That price fell on every replacement host whose `--join` still named a retired cluster. Counting a seed for a cluster because the
leader has it in its own `--join` would be simplest, but the simulator's stranger names our hosts too. Giving up on
silent seeds after a while would admit a stranger after that while. So each cluster's card carries the seeds at which
its leaders have *met* the group, and cards outlast their clusters. A silent seed that is on one counts for that group.
