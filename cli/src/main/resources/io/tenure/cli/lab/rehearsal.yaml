clusters:
  # Enough shards that replacing a host is compiled before a real one needs it.
  use: {hosts: 4, shards: 512}
  usc: {hosts: 2}
  can: {hosts: 2}
  usw: {hosts: 2}
  uks: {hosts: 2}
  bra: {hosts: 2}
joined: [use, usc, can, usw, uks]
rtt: azure
shards: 16
# Logs this small compact every few seconds, and use their files again.
quota: 128MiB
settings: {gossip-interval: 200ms, host-lease: 2s, standing: 3s, session-ttl: 4s}
classes:
  inventory: {replicas: 2, survive: rack, rules: [at most 1 per rack, freedisk > 1KiB]}
  escrow: {replicas: 2, survive: cluster}
