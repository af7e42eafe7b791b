package io.tenure.host.tls;

import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * The other end, with the reading of the file that vouched for it, and until when.
 *
 * @param shown its certificate, and any authorities that it sent with that
 */
record Holder(
    Identity identity,
    HostNames names,
    List<X509Certificate> shown,
    Credentials voucher,
    Instant until) {
  /** For certificates that passed a check at some time, as those of a resumed session have. */
  static Holder of(List<X509Certificate> shown, Credentials voucher) {
    return of(shown, voucher, Instant.MIN);
  }

  /** Throws the reason unless the reading vouches for them now. */
  static Holder checked(List<X509Certificate> shown, Credentials voucher)
      throws CertificateException {
    Instant now = Instant.now();
    voucher.vouchFor(shown.toArray(X509Certificate[]::new));
    return of(shown, voucher, now);
  }

  /** Any of them may be needed, except one that had expired before the check. */
  private static Holder of(List<X509Certificate> shown, Credentials voucher, Instant checked) {
    X509Certificate certificate = shown.getFirst();
    return new Holder(
        Identity.of(certificate),
        HostNames.of(certificate),
        shown,
        voucher,
        shown.stream()
            .map(voucher::expiryOf)
            .filter(end -> !end.isBefore(checked))
            .reduce(voucher.expiryOf(certificate), BinaryOperator.minBy(Instant::compareTo)));
  }

  boolean isStillTrusted(Credentials current) {
    return voucher.equals(current) && !Instant.now().isAfter(until);
  }
}
