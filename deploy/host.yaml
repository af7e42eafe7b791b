# /etc/tenure/host.yaml. docs/hosts.md has every key.
cluster: eu
name: h1
tags: {rack: r1}
data: /var/lib/tenure
tls: /etc/tenure/host.pem
listen: 0.0.0.0:7400
http: 0.0.0.0:7480
advertise: eu-1.example.com:7400
# A few hosts of this cluster. In a later cluster, also a host of the group.
join: [eu-1.example.com:7400, eu-2.example.com:7400, eu-3.example.com:7400]
