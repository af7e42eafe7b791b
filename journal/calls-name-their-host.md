# An address says whom it is meant for, and unbound certificates end

## The problem

[Binding certificates](bugs/security/K36-host-poses-as-another.md) left two holes, each with a test that was expected to fail.

1. A certificate that is bound to no name could speak as any host, and `certs host` still made them.
2. A certificate names a machine, and no port. Every file from `certs host` has `127.0.0.1`, and a wildcard covers a whole
   cluster. So `eu/h3` could say that it listens at `eu/h2`'s address, become the route there, and take and answer its calls.

## Whom a packet is for

The core sends to addresses, in hundreds of places. Only the last option was built.

| Option | Why not |
|---|---|
| Cut off a host that claims another's address, as the old test asked | An honest host that has taken over a port says the same |
| Put the port in the certificate | Those of 0.4.1 lack it, and hosts that move would need new ones |
| Dial back before believing an address | A thief binds the port while its host is down. And a relayed packet has no link to dial back |
| Look the address up in the roster | The roster has what hosts say of themselves, so both are at that address |
| Put the name in the address's text | Clients, `ip` rules and hosts of 0.4.1 parse that text |
| **`Address.meantFor`, outside its equality** | Chosen. Every `Peer` fills it in, so all that goes to a host of the roster, and every answer, is named with no change where it is sent |

With TLS, a link carries only packets that are meant for the host that its certificate names. Those that waited for the handshake
are checked after it. An answer counts only from the host that was called, and a relay's envelope carries the name on. Another cluster's
contacts are meant for any host of that cluster, and seeds for anyone. Without TLS nothing is checked, since nothing is proved.

### What went wrong

**Names go stale in caches.** A field outside equality is not refreshed by code that keeps a list while it equals the latest.
Reading found no such case. So the simulator was made to drop what TLS would drop, and seed 40 of the first 100 failed: two voters had swapped
addresses, `ThriftyPolls` kept the old names, and one host never had a call countersigned again. Lists of voters, relays and addresses that were heard of now say
"any host of this cluster". That gives a thief nothing, as any host may already gather those answers as a relay.
Then 162 seeds with swapped addresses passed. A quarter of all seeds now run that way.

**A claim still broke links.** On real hosts, a new one advertised `h2`'s port. It got no calls. But its hello passed for `h2`'s restart,
so the others dropped their links, and within 6 s a healthy host of the three was set aside and no class could be saved. A link is now given up only
for a host that was met by dialling that address. In the same run afterwards, 719 activations of 719 were granted.

## Ending the unbound ones

New groups must refuse them, and upgraded ones must not until every host has another file.

| Option | Why not |
|---|---|
| Refuse them from 0.5.0 on | An upgrade without a step beforehand would split the cluster |
| A key in each host's file that allows them | It is a restart of every host, and one that is forgotten stays open with nothing to show it |
| A mark in the reissued file | The first host to get its file would refuse all the others |
| Raise a floor once all hosts report a bound one, as with releases | It needs the roster, the cards and gossip, for a state that lasts one release |
| **A flag in the configuration** | Chosen. Founding sets it. `certs reissue` asks every host, makes the files that are missing, and sets it once none is |

**A wrong guess.** At first hosts closed unbound connections as soon as they had the flag. But honest links stay for up to a minute under the certificate
that opened them. On three real hosts that cut them all at once, and the leader changed. Open ones now get 75 s. In an upgrade from 0.4.1 with one shared certificate, a reissue
under load then refused none of 3,589 activations, and a fourth host with the old file was turned away.

## Cost

With TLS, two comparisons of short strings for each packet; that was not timed. A relayed packet is longer by the name.
A host with an empty folder accepts unbound certificates until it has the configuration, or it could not join an upgraded group.
`certs reissue` is run twice, since it cannot copy files to the hosts.

**Tests.** `PosingTest`, `TlsTest.aNewGroupRefuses…` and `ReleasedDataTest.anUpgradedGroupAccepts…`.
