# Hosts as pods

A tester, a model, found no image, chart or page for Kubernetes in 0.4.1. No container engine was at hand for this work,
which shaped both the design and its test.

## Racks from zones

| Option | Outcome |
|---|---|
| An init container asks the API server for its node | Works on any version, but each release needs a cluster-wide right to read nodes, and the image needs an HTTP client |
| A StatefulSet for each zone | Their updates run side by side, so three hosts could stop at once |
| The pod's own zone label, which Kubernetes 1.35 copies from its node | Chosen. Older versions fail at `helm install`, with the way out: racks by node |

## Waiting for `safe-to-stop`

| Option | Outcome |
|---|---|
| Readiness that includes it | A healthy host would leave the service whenever it could not be spared |
| An operator that deletes pods itself | It could wait for ever, which is right. But it is another program to ship, and could not be tested here |
| A `preStop` hook, and a disruption budget of one | Chosen. It also covers a node's drain. The wait is bounded, and the manual says so |

The hook would have needed an operator's certificate in every pod, so that a host's key gave every right. The question
changes nothing, and now takes the role that may read `status`.

The first hook took every `UNAVAILABLE` for an election. The test's last step showed that a host which has been removed
answers so for ever, so each shrinking would have waited half an hour. It now gives up after 15 s without an answer.

## Certificates

A host's certificate is bound to its name, so pods cannot share one. Mounting one key of a secret by `subPathExpr` would
hide the others, but such a mount is never updated, and each renewal would be a rolling restart. The whole secret is
mounted, and a CSI volume is the way to keep keys apart.

## The test

`deploy/test/pods.py` is a small stand-in for an engine and a kubelet. It reads the Dockerfile and the rendered manifests
and knows nothing of Tenure, so a wrong path, variable or probe in the chart fails the test. It cannot show that a real
kubelet reads them the same way. So the manifests were also given once to Kubernetes 1.34.3's API server, scheduler and
controllers, with eight nodes that were only records, four of them in one zone. Six pods passed `restricted`, went two
to a zone, and got their labels.

## The dashboard

The console's test now has a real Prometheus scrape its lab. Each query of `deploy/dashboard.json` must give a number, and
every label that its legend names. Grafana itself has not loaded the file.
