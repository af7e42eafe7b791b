package io.tenure.protocol.tls;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * Holds a certificate to the dates of the authorities above it. Java checks no date of an authority
 * that it was told to trust, so every handshake is given this as a further check.
 */
final class ChainDates extends PKIXCertPathChecker {
  private final List<X509Certificate> authorities;

  ChainDates(List<X509Certificate> authorities) {
    this.authorities = authorities;
  }

  /** The earliest expiry from the certificate up to the root. */
  Instant expiry(X509Certificate certificate) {
    return expiry(certificate, authorities);
  }

  void requireInDate(X509Certificate certificate) throws CertificateException {
    Credentials.requireInDate(certificate);
    Instant end = expiry(certificate);
    if (Instant.now().isAfter(end)) {
      throw new CertificateException(
          "the certificate's authority expired at " + end + "; make it again under a new one");
    }
  }

  /** The certificate and every authority between it and a root. The peer finds its own path. */
  List<X509Certificate> withIntermediates(X509Certificate certificate) {
    var chain = new ArrayList<>(List.of(certificate));
    for (int i = 0; i < chain.size(); i++) {
      X509Certificate link = chain.get(i);
      authorities.stream()
          .filter(a -> a.getSubjectX500Principal().equals(link.getIssuerX500Principal()))
          .filter(a -> !a.getSubjectX500Principal().equals(a.getIssuerX500Principal()))
          .filter(a -> !chain.contains(a) && signed(a, link))
          .filter(ChainDates::isInDate)
          .forEach(chain::add);
    }
    return chain;
  }

  /** Of an authority's several certificates, as after a renewal, the longest counts. */
  private static Instant expiry(X509Certificate link, List<X509Certificate> above) {
    var issuer = link.getIssuerX500Principal();
    var named = above.stream().filter(a -> a.getSubjectX500Principal().equals(issuer)).toList();
    var further = above.stream().filter(a -> !named.contains(a)).toList();
    Instant own = Credentials.expiry(link);
    return named.stream()
        // A signature takes a millisecond to check. For a name that is unique it decides nothing,
        // until that has expired: the link may be from a successor that the file lacks.
        .filter(authority -> (named.size() == 1 && isInDate(authority)) || signed(authority, link))
        .map(authority -> expiry(authority, further))
        .max(Instant::compareTo)
        .filter(end -> end.isBefore(own))
        .orElse(own);
  }

  private static boolean isInDate(X509Certificate authority) {
    return Instant.now().isBefore(Credentials.expiry(authority));
  }

  private static boolean signed(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException byAnother) {
      return false;
    }
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolved)
      throws CertPathValidatorException {
    try {
      requireInDate((X509Certificate) certificate);
    } catch (CertificateException outOfDate) {
      throw new CertPathValidatorException(outOfDate.getMessage(), outOfDate);
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return true;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
