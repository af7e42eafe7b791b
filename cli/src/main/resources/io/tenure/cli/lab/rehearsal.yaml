clusters:
  use: {hosts: 3}
  can: {hosts: 1}
joined: [use, can]
rtt: azure
shards: 4
settings: {gossip-interval: 200ms, host-lease: 1s}
classes:
  inventory: {replicas: 1, survive: rack, rules: [at most 1 per rack, freedisk > 1KiB]}
  escrow: {replicas: 1, survive: cluster}
