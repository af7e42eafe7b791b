# The whole target, with fourteen hosts to a machine

## The questions

One machine holds a thirtieth of the hosts that these need, and no tunnel or virtual disk. [Seventy hosts](seventy-crowded-hosts.md) carried their share on five machines, but say nothing of what grows with a cluster.

| Run | Question | Smallest size that answers it |
|---|---|---|
| The largest cluster | What share of 60,000 activations a second do 450 hosts hold on 32 machines of eight cores? Do the controller and its relays stay quiet at that size, and what does a silent rack of 56 cost? | 448 hosts on 32 machines, and five for the load |
| A seventh | Do the directory, the standbys and three retirements fit beside that load, in CPU and in disk? How long does each step of the script take? The whole target can be paid for only once | The same machines, as 15 clusters |
| The whole target | Are 3,000 hosts, 90 million objects and 400,000 activations a second carried together, through changes and lost racks? If not, how much is, and what limits it? | 215 machines, and 35 for the load |
| Rests | The first two runs were short of packets and turns, and not of work. Do longer rests between turns shorten the waits behind a tunnel? Do the changes to failover end a silent rack's stall? | 70 hosts on five machines, and two for the load |
