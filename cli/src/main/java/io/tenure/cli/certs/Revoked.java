package io.tenure.cli.certs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRLReason;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The revocations kept in an authority's folder. They are in its {@code authority.pem} too, so that
 * a successor that is made to trust it also learns whom it has revoked.
 */
record Revoked(Path folder) {
  /** The reason given for any holder but a host. Only hosts need to know of those. */
  private static final CRLReason NO_HOST = CRLReason.PRIVILEGE_WITHDRAWN;

  private static final String OWN = "revoked.pem";
  private static final String INHERITED = "revoked-before.pem";
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);
  private static final int CRL_SIGN_USAGE = 6;

  /** Those that a new file for such a holder needs. */
  Pem neededBy(Identity.Kind holder, List<X509Certificate> trusted) {
    try {
      Set<X509CRL> all = all();
      trusted.stream().skip(1).forEach(other -> requireKnown(other, all));
      return text(
          all.stream()
              .filter(list -> trusted.stream().anyMatch(authority -> isBy(authority, list)))
              .filter(list -> !hasExpired(list))
              .filter(list -> holder == Identity.Kind.HOST || mayNameHost(list))
              .toList());
    } catch (GeneralSecurityException | IOException | IllegalArgumentException unfit) {
      throw CommandFailure.badInput("cannot read the revocations in " + folder + ": " + unfit);
    }
  }

  void add(X509CRL list) throws GeneralSecurityException, IOException {
    Set<X509CRL> missing = all();
    in(Authority.CERTIFICATE).forEach(missing::remove);
    missing.add(list);
    append(Authority.CERTIFICATE, text(List.copyOf(missing)));
    append(OWN, Pem.of(list));
  }

  /** With no bound, since the folder keeps every revocation that was ever made. */
  static Pem read(Path file) throws IOException {
    return new Pem(Files.readString(file, ISO_8859_1));
  }

  /** An authority from before 0.4.1 lacks that key usage, and kept its revocations apart. */
  private void requireKnown(X509Certificate other, Set<X509CRL> known) {
    boolean[] usage = other.getKeyUsage();
    if ((usage == null || !usage[CRL_SIGN_USAGE])
        && known.stream().noneMatch(list -> isBy(other, list))
        && !Files.exists(folder.resolve(INHERITED))) {
      throw CommandFailure.badInput(
          ("the file would trust %s without knowing whom that has revoked; copy %s from that"
                  + " authority's folder to %s, or create that empty if there is none")
              .formatted(other.getSubjectX500Principal(), OWN, folder.resolve(INHERITED)));
    }
  }

  private Set<X509CRL> all() throws GeneralSecurityException, IOException {
    var all = new LinkedHashSet<X509CRL>();
    for (String name : List.of(INHERITED, OWN, Authority.CERTIFICATE)) {
      all.addAll(in(name));
    }
    return all;
  }

  private List<X509CRL> in(String name) throws GeneralSecurityException, IOException {
    Path file = folder.resolve(name);
    return Files.exists(file) ? read(file).revocations() : List.of();
  }

  private void append(String name, Pem more) throws IOException {
    Files.writeString(folder.resolve(name), more.forAppending().text(), CREATE, APPEND, SYNC);
  }

  private static Pem text(List<X509CRL> lists) throws GeneralSecurityException {
    var text = new StringBuilder();
    for (X509CRL list : lists) {
      text.append(Pem.of(list).text());
    }
    return new Pem(text.toString());
  }

  private static boolean isBy(X509Certificate authority, X509CRL list) {
    return list.getIssuerX500Principal().equals(authority.getSubjectX500Principal());
  }

  private static boolean hasExpired(X509CRL list) {
    return list.getNextUpdate() != null
        && list.getNextUpdate().toInstant().plus(CLOCK_SLACK).isBefore(Instant.now());
  }

  private static boolean mayNameHost(X509CRL list) {
    var entries = list.getRevokedCertificates();
    return entries != null
        && entries.stream().anyMatch(entry -> entry.getRevocationReason() != NO_HOST);
  }
}
