# Seventy crowded hosts on five machines

**The question.** On rented machines, 450 hosts of 0.4.1 spent 10 ms of CPU on an activation, most of it on packets and flushes, and their median wait was 152 ms.
Bounded signatures, the quiet controller, the budget of verdicts, cells and spaced turns were each measured in the simulator, or on one machine whose loopback costs little and whose cores nobody steals.
Do they together bring a crowded cluster near the goal of 4 ms for an activation at a p99 of 150 ms, where packets cross a tunnel and disks are virtual? And what gives way first?

One machine cannot say. The smallest shape that can is five machines of eight cores, each a rack of 14 hosts at the target's 133 activations a second for a host, and one more for the load.
That is the crowding of 450 hosts on 32 machines, with enough racks for cells of five and enough hosts for the rules that begin at 48. 0.4.1 runs on the same machines first.
