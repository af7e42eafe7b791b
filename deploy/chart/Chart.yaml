apiVersion: v2
name: tenure
description: The hosts of one Tenure cluster
version: 0.5.1
appVersion: 0.5.1
kubeVersion: ">=1.30.0-0"
