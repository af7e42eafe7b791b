# Names that move

## The problem

A host or client whose peer came back under the same name at a new address needed 20 to 42 s. The JVM keeps an
answer for 30 s and a failure for 10, and a link to a machine that is gone lasts 10 s more.

## Options

| Option | |
|---|---|
| Set `networkaddress.cache.ttl` | Will do for a host. The client is a library, and the setting is read once for the whole process |
| Netty's resolver, or dnsjava | A large dependency for every game server, and it bypasses the system's own resolver. Not built |
| The JDK's JNDI provider | Knows no hosts file and no search domains, which would have to be written again. Not built |
| **Spell the name in another mix of capitals each time** | Chosen. The JVM's cache minds the spelling, and resolvers do not |

With `/etc/hosts` changed under a running JVM, `Names` saw a name appear and then move at its next look-up, 0.6 s later,
while `InetAddress` still said that it was unknown. A wrong guess was that `jdk.net.hosts.file` would work the same way: it
minds the spelling, so that file is read directly.

A name of n letters has only 2^n spellings. With a cache that never forgets, a very short name goes stale after that many look-ups.

## On real processes

One host, and then three, advertised names from a hosts file, and a client held 24 objects and wrote each every 50 ms. A host was killed, or
frozen so that it reset nothing, and started again at a new address. The times run from its listening to the last of those writes resuming, on a busy machine. They include
its own start, about a second. Six moves each; a build between the two, with no ahead-of-time cache, took up to 3.0 s.

| | At first | Now |
|---|---|---|
| Three hosts, either way | 0.7 to 2.1 s | 1.1 to 1.6 s; once 3.1, when the host was reached in 0.7 s but the controller held an election |
| One host, killed | 1.5 to 1.7 s | 1.1 and 2.1 s |
| One host, frozen | 1.5 to 6.3 s | 0.8 to 1.1 s |

A lone host has no peer to send the client new routes, and the client bore a silent connection for up to 8 s before it looked the name up.
It now looks every 250 ms while it has no answer. A host does likewise during a dial, which could hang for 2.5 s. No hold was lost in any run.
