clusters:
  use: { hosts: 4, racks: 4 }
  deu: { hosts: 1 }
  jpn: { hosts: 1 }
joined: [use, deu]
shards: 8
heap: 192MiB
classes:
  inventory: { replicas: 1, survive: rack }
  guild: { replicas: 1, survive: rack }
