# One file for each holder, and refusals after the handshake

## The problem

Mutual TLS usually fails its users in two ways. A holder has three files that must change together, so a
reload can catch a new key beside an old certificate. And a refused handshake tells the caller almost
nothing: an alert's name, or a broken pipe.

## Options for the files

| | Files to hand out | A reload can be torn | Readers |
|---|---|---|---|
| Key, certificate and authority apart | 3 | yes | All |
| PKCS #12 | 1, and its password | no | Java and browsers; not Python's `ssl` |
| One PEM file with all three | 1 | no | curl and Python as it is; Java with a short reader |

Only the last was built. The reader needs just the JDK, so the client gained no dependency, and Bouncy
Castle is used only to make certificates. Operators get a PKCS #12 copy as well, for the browser. The role
is the subject's `OU`, which any authority can set. Only hosts have `serverAuth`, so a game server cannot
pose as a host to a client that knows nothing of roles.

A folder of the three was added for cert-manager, which writes nothing else. Kubernetes swaps them with one link, but that can fall between
two reads, so the folder is read until two readings agree. The JDK reads no PKCS #1 key, and the client may not depend on Bouncy Castle, so such a key
is wrapped as PKCS #8 under its certificate's own algorithm. Three real hosts took up secrets from `openssl` that changed from RSA to P-256 as they ran.

## Options for refusing

Demanding a certificate in the handshake is the smaller attack surface. But a load balancer could then not
ask `/health`, and the commonest slips (no TLS, no certificate, the wrong role) would all look like a broken
connection. So a host only asks for a certificate, and refuses at the first request, in the caller's own
protocol. The price is that strangers reach the HTTP parser; they are cut off once 16 KiB have gathered. An
expired certificate is found by its holder, on reading the file, where the message can name the file.

Handshakes run on two threads of their own, as the core's one thread serves every call.

## Wrong guesses

- We expected a certificate from another authority to fail the handshake. Java withholds one whose issuer
  the host did not ask for, so the caller arrives with none and was told only that none was shown. The
  message now names the group's authority.
- Reloading the file looked like all that renewal needs. Replacing the authority on a live lab showed that
  links stay under the certificate that opened them: all were cut at once, and the cluster briefly refused
  writes. A host now says goodbye on such a link, as on an idle one, and dials again.
- Limits on the number of open calls looked like enough. At 4 MiB a call they allowed hundreds of
  gigabytes, so writes, grants, reads and unfinished requests now have limits in bytes.
- Fuzzing, with 12,000 binary and 12,000 HTTP requests, found none that stops a host. The rest came from reading: those limits,
  and a call from a later release being answered as a ping, which its sender would take for done.
