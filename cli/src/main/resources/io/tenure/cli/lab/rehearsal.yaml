clusters:
  use: {hosts: 4}
  usc: {hosts: 1}
  can: {hosts: 1}
  usw: {hosts: 1}
joined: [use, usc, can]
rtt: azure
shards: 1
settings: {gossip-interval: 200ms, host-lease: 1s}
classes:
  inventory: {replicas: 1, survive: rack, rules: [at most 1 per rack, freedisk > 1KiB]}
  escrow: {replicas: 1, survive: cluster}
