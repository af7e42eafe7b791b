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
