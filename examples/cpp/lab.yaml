clusters: {eu: {hosts: 4}}
joined: [eu]
shards: 8
classes:
  inventory: {survive: rack}
