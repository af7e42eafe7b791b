package io.tenure.protocol.tls;

import java.io.IOException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import javax.net.ssl.SSLException;

/** Says what to do about a failed handshake, which the JDK's own messages do not. */
public final class TlsFailures {
  private TlsFailures() {}

  /** Any other failure keeps its own words. */
  public static String explain(IOException failure) {
    String said = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    if (!(failure instanceof SSLException)) {
      return said;
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException) {
        return "its certificate has expired (" + cause.getMessage() + "); renew it";
      }
      if (cause instanceof CertificateNotYetValidException) {
        return "its certificate is not valid yet (" + cause.getMessage() + "); check the clocks";
      }
    }
    if (said.contains(Revocations.REVOKED)) {
      return Revocations.REVOKED;
    }
    if (said.contains("PKIX path")) {
      return "its certificate is from an authority that the file here does not hold";
    }
    if (said.contains("subject alternative") || said.contains("No name matching")) {
      return "its certificate is not for that address; see `tenure certs host --address`: " + said;
    }
    if (said.contains("Received fatal alert")) {
      return "it refused the certificate here, which may be out of date or from another authority:  "
          + said;
    }
    if (said.contains("nrecognized") || said.contains("not an SSL/TLS record")) {
      return "it does not speak TLS";
    }
    return "TLS failed: " + said;
  }
}
