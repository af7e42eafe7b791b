# An append to a file with no last newline stopped the native client

A model tester replaced the authority, with a game server's file as a secret store leaves it. `certs show` passed the result, but native and Python clients could not start, and a running one lost its player.

**Cause.** Two PEM markers were on one line. Java's reader takes that, and OpenSSL does not.

**Fix.** A new `authority.pem` and each revocation begin with a newline, which serves Python and curl too. The native client also parts such markers itself. There is no cost.

**Tests.** `anAuthorityMayBeAppendedToAFileWithNoLastNewline`, in `RevokedTest` and the native `Tls`.
