# The chart gave each host every other host's key

**Found by** a model's review of the manual, which said so. It undid the binding of a certificate to its host.

**Cause.** A StatefulSet mounts the same secret in every pod.

**Fix.** Only a sidecar mounts the secret. It listens on nothing, and copies its pod's file into memory that the host mounts, again whenever it changes.

| Not taken | Why |
|---|---|
| `subPathExpr` with the pod's name | Kubernetes never updates such a mount, so each renewal would need a restart |
| A secret for each pod | A pod template cannot name one by its ordinal |

**Cost.** A shell and 32 MiB for each pod. It has run under the stand-in for a kubelet only.

**What cannot be fixed here.** The node still has the whole secret, unless a CSI volume issues the keys. And one host's key is enough to lie in that host's own name: a replica that says that it has synced, or a leader that grants a lease, sends the same bytes whether or not it is true. No protocol of three replicas both goes on without one and outvotes a liar; that takes four.

**Test.** `a_host_sees_only_its_own_key_and_takes_up_the_next`, in `deploy/test/rollout.py`.
