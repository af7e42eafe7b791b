# Replaced unbound certificates still passed for hosts

**Found by** a model's review of the manual. After `certs reissue`, hosts that had the configuration refused an unbound certificate. Clients, and hosts with an empty folder, still took one for any host.

**Cause.** Only the configuration says that the group refuses them, and those two do not have it.

**Fix.** `reissue` notes each unbound certificate that a host shows, and revokes them all once the group refuses them. Every file that is made later has those revocations, and the command names the file to append to the others.

| Not taken | Why |
|---|---|
| Revoke them with the new files | Hosts that got theirs first would cut the others off |
| A blank host with a bound certificate refuses unbound ones | It could then join no group from before 0.5.0, as after a lost disk in the middle of an upgrade, without a new option. It does nothing for clients. An authority of 0.5.0 or later has signed no unbound one for a group to accept |

**What cannot be fixed.** Until `reissue`, a group's own hosts have such certificates, and a thief's copy has the same bytes. One that no host used, or that another authority signed, is revoked by its operator.

**Test.** `ReleasedDataTest.anUpgradedGroupAcceptsUnboundCertificatesUntilTheyAreReissued`.
