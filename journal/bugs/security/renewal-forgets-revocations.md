# A renewal by cert-manager let a revoked key in again

**Found by** a model's reading of cert-manager, and shown on a real host of 0.5.0. An operator's key was revoked in `ca.crt`, as the manual said. After the host's next renewal that key paused the repair, and the host logged only "Reloaded".

**Cause.** cert-manager owns all three files of the folder and rewrites them, and each reading replaced the last. A CSI volume has no place for a revocation at all.

**Fix.** Hosts, commands and all clients also read the file that `TENURE_TRUST` names, which is the operator's. It must exist at the start, and its last reading stands if it vanishes. The chart always mounts one, so a leak needs no restart.
For those who followed the old manual, a process keeps every revocation that it has seen in a folder, and a host warns once the folder has lost one.

At first the two files were one reading. A model tester showed that a vanished file then stopped every renewal and revocation in the other. Each is now taken up alone if the pair is unfit.

| Not taken | Why |
|---|---|
| A fourth file in the folder | A CSI volume cannot be given one |
| A file beside the folder, by its name | Whoever may write to the parent could add an authority |
| An option | It would be needed in the host, the commands and four clients' interfaces |
| The host keeps revocations in its data folder | A new disk, and every client, would still lack them, and a mistaken one could not be taken back |

**What is left.** A revocation that was only ever in `ca.crt` ends at the first restart after a renewal. Nothing then knows of it.

**Tests.** In `SecretFolderTest`, `aRevocationInTheFolder…`, `oneUnfitFile…` and `theOperatorsFile…`. In the conformance suite, `keepsARevocationThatARenewalDropsFromItsFolder` and `followsTheAuthoritiesAndRevocationsThatItsEnvironmentNames`.
