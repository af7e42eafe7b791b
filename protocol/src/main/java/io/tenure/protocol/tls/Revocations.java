package io.tenure.protocol.tls;

import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509CRL;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * The certificates that the revocation lists in a file name. Any number of lists may be there, and
 * none expires: a host must not start to refuse everybody, or to admit them, on a date.
 */
final class Revocations extends PKIXCertPathChecker {
  static final String REVOKED = "the certificate was revoked; make another with `tenure certs`";

  private final List<X509CRL> lists;

  Revocations(List<X509CRL> lists) {
    this.lists = lists;
  }

  void requireUnrevoked(Certificate certificate) throws CertificateException {
    if (lists.stream().anyMatch(list -> list.isRevoked(certificate))) {
      throw new CertificateException(REVOKED);
    }
  }

  @Override
  public void check(Certificate certificate, Collection<String> unresolved)
      throws CertPathValidatorException {
    try {
      requireUnrevoked(certificate);
    } catch (CertificateException revoked) {
      throw new CertPathValidatorException(revoked.getMessage(), revoked);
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
