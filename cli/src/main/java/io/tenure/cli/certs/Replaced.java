package io.tenure.cli.certs;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unbound certificates that hosts had when they were given new ones. They are kept in the
 * authority's folder until the group refuses them: a revocation before that would cut hosts off.
 */
record Replaced(Path folder) {
  /** Passes over one that another authority issued, or that an older host did not show. */
  void note(@Nullable String pem) {
    if (pem == null) {
      return;
    }
    try {
      var issuer = Authority.open(folder).trusted().getFirst().getSubjectX500Principal();
      for (X509Certificate certificate : new Pem(pem).certificates()) {
        Path file = waiting().resolve(certificate.getSerialNumber().toString(16) + ".pem");
        if (certificate.getIssuerX500Principal().equals(issuer) && !Files.exists(file)) {
          SecretFiles.create(file, Pem.of(certificate));
        }
      }
    } catch (GeneralSecurityException unfit) {
      throw CommandFailure.refused("a host showed a certificate that cannot be read: " + unfit);
    }
  }

  /** Gives the file of all such revocations, or null if there is none. */
  @Nullable Path revokeAll() {
    if (!Files.isDirectory(waiting())) {
      return null;
    }
    Path revocations = waiting().resolveSibling("revocations.pem");
    try (Stream<Path> files = Files.list(waiting())) {
      for (Path file : files.toList()) {
        Pem revocation = Authority.open(folder).revoke(file, folder);
        Files.writeString(revocations, revocation.text(), CREATE, APPEND, SYNC);
        Files.delete(file);
      }
    } catch (IOException failed) {
      throw CommandFailure.refused("cannot write " + revocations + "; run this again: " + failed);
    }
    return revocations;
  }

  /** No cluster's name has a dot at its start, so no host's new file is in here. */
  private Path waiting() {
    return folder.resolve("reissued").resolve(".to-revoke");
  }
}
