# docs/kubernetes.md has the steps.

# Built from deploy/Dockerfile. The tag is the chart's version unless given.
image: { repository: tenure, tag: "", pullSecrets: [] }

# The cluster's name; by default the release's. Hosts are named as their pods, RELEASE-0 and so on.
cluster: ""
# The group's id, once it is founded. Hosts then join no other.
group: ""
# Two in each of three zones, so that writes go on while one restarts.
hosts: 6
# What a host's rack is: its "zone", which takes Kubernetes 1.35, or its "node".
rackFrom: zone
# More tags, for placement rules.
tags: {}
# As in a host's file. The leases must be the same in the whole group.
settings: {}

# Others reach a host at POD.DOMAIN, by default POD.RELEASE-hosts.NAMESPACE.svc.cluster.local.
domain: ""
# In a group of several clusters: two or more hosts of the others, as NAME:7400.
join: []

tls:
  # A secret with POD.pem for each host; by default RELEASE-hosts.
  secret: ""
  # Or any volume that gives each pod its own tls.crt, tls.key and ca.crt, as a CSI driver can.
  volume: {}
  # Revocations and further authorities, in PEM. A change restarts no pod.
  trust: ""
# Do without TLS, in a network where anyone who can connect may do anything.
insecure: false

storage: { size: 100Gi, className: "" }
# A limit on CPU would pause hosts, so there is none.
resources:
  requests: { cpu: 2, memory: 8Gi }
  limits: { memory: 8Gi }
# The rest of the memory is for socket buffers and the page cache.
javaOptions: -XX:MaxRAMPercentage=50

# How long a pod that is to stop waits for `tenure safe-to-stop`. After that it stops anyway.
safeToStopSeconds: 1800
# Keep what a host has synced in its node's /dev/shm, and not the pod's. A cluster whose pods were all
# replaced at once on the same nodes then needs no operator. Pod Security's baseline forbids it.
nodeMemory: false

nodeSelector: {}
tolerations: []
podAnnotations: {}
