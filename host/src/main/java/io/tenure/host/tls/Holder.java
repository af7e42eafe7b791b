package io.tenure.host.tls;

import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** The other end, with the reading of the file that vouched for it, and until when. */
record Holder(
    Identity identity,
    HostNames names,
    X509Certificate certificate,
    Credentials voucher,
    Instant until) {
  static Holder of(X509Certificate certificate, Credentials voucher) {
    return new Holder(
        Identity.of(certificate),
        HostNames.of(certificate),
        certificate,
        voucher,
        voucher.expiryOf(certificate));
  }

  boolean isStillTrusted(Credentials current) {
    return voucher.equals(current) && !Instant.now().isAfter(until);
  }
}
