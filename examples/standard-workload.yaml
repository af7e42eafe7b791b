# The standard workload of `tenure load`. A file needs only the keys that it changes.

mode: open                # open: arrivals keep coming, answered or not; cycles: see the end
duration: 60s             # measured, after the warm-up
warmup: 10s
rate: 1000                # activations a second, over all clusters and processes
steps: []                 # later rates, as in [{from: 20s, rate: 2500}, {from: 40s, rate: 1000}]
objects: 100000           # inventories, over all clusters
seed: 1

# The default is every joined cluster, each with cluster-ratio of the traffic of the one before,
# which gives 14 clusters from 17% down to 2%. Clusters next to each other are neighbours.
# clusters:
#   use: {share: 60}
#   deu: {share: 40, hosts: ["10.0.2.1:7400"]}    # with hosts, no --dir or --host is needed
cluster-ratio: 0.845

inventory-class: inventory
zipf: 0.6                 # popularity among the players who are offline
state-median: 1536B       # lognormal, and incompressible
state-p99: 24KiB          # 16 times the median, unless given

hold-min: 20ms            # even on a logarithmic scale
hold-max: 2s
writes-min: 1
writes-max: 3
write-and-release: false  # true: a hold's last write also releases it, in cycles too
patience: 5s              # how long a claimant waits for an owner

escrow-class: escrow
escrow-share: 0.15
escrow-activations: 3     # the first mints it, and the last deletes it
escrow-state-min: 300B
escrow-state-max: 2KiB

roaming-share: 0.03       # come from another cluster, mostly a neighbour
new-share: 0.005          # of inventory activations create a name
take-over-share: 0.001    # find an owner whose session has ended

announced-share: 0        # of roamers and new names are prefetched,
announced-ahead: 2s       # so long before they are activated
announced-wrong: 0        # of those prefetches name another object than the one that comes

resident-share: 0.05      # of inventories are held throughout,
resident-save: 30s        # and saved this often

shared-objects: 3000      # really contended; held for hold-min, with one write
shared-share: 0.002
shared-zipf: 1.1

# With `mode: cycles`, workers activate, write once and release, as fast as they are answered.
concurrency: 256          # workers in each cluster
cycle-state: 1KiB
