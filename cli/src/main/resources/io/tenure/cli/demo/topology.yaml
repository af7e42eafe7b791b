clusters:
  use: {hosts: 4, racks: 4} # a rack to spare, so that writes go on when one is lost
  usw: {hosts: 3, racks: 3}
  deu: {hosts: 3, racks: 3}
  jpn: {hosts: 3, racks: 3}
joined: [use, usw, deu]
rtt: azure
shards: 8
heap: 192MiB
java-options: [-XX:TieredStopAtLevel=1] # thirteen optimising compilers would starve a small machine
settings: {standing: 10s} # half the default, to halve the wait after an outage
classes:
  inventory: {replicas: 3, survive: cluster, history: true, rules: [at most 1 per rack]}
  escrow: {replicas: 3, survive: cluster, history: true, rules: [at most 1 per rack]}
