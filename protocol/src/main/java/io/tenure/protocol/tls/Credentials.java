package io.tenure.protocol.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** One reading of a certificate file: a key, its certificate, and the authorities to trust. */
public record Credentials(
    Identity identity,
    X509Certificate certificate,
    List<X509Certificate> authorities,
    List<X509CRL> revocations,
    X509TrustManager trust,
    SSLContext context,
    Signer signer) {

  /** Refuses what every peer would refuse, since a failed handshake hardly says why. */
  public static Credentials of(Pem pem) throws GeneralSecurityException, IOException {
    List<X509Certificate> all = pem.certificates();
    List<X509Certificate> authorities = all.stream().filter(Credentials::isAuthority).toList();
    if (authorities.isEmpty() || all.size() != authorities.size() + 1 || isAuthority(all.get(0))) {
      throw new CertificateException(
          "it must hold a key, its certificate and then the authority's, as those made by"
              + " `tenure certs host`, `operator` and `game-server` do");
    }
    X509Certificate own = all.get(0);
    PrivateKey key = pem.keyOf(own);
    requirePair(key, own);

    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var checks = new PKIXBuilderParameters(store, null);
    checks.setRevocationEnabled(false);
    checks.addCertPathChecker(new ChainDates(authorities));
    List<X509CRL> revocations = pem.revocations();
    checks.addCertPathChecker(new Revocations(revocations));
    var trusted = TrustManagerFactory.getInstance("PKIX");
    trusted.init(new CertPathTrustManagerParameters(checks));
    var trust = (X509TrustManager) trusted.getTrustManagers()[0];

    // This store never leaves memory, and PKCS12 would spend 50 ms on stretching its password.
    var keyStore = KeyStore.getInstance("JKS");
    keyStore.load(null, null);
    List<X509Certificate> shown = new ChainDates(authorities).withIntermediates(own);
    keyStore.setKeyEntry("own", key, new char[0], shown.toArray(Certificate[]::new));
    var keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(keyStore, new char[0]);

    var context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), trusted.getTrustManagers(), null);
    var credentials =
        new Credentials(
            Identity.of(own), own, authorities, revocations, trust, context, new Signer(key));
    credentials.vouchFor(own);
    return credentials;
  }

  /**
   * Throws the reason unless the certificate is in date, not revoked, and signed by one of the
   * authorities, or by way of the intermediate ones that were shown after it.
   */
  public void vouchFor(X509Certificate... shown) throws CertificateException {
    X509Certificate other = shown[0];
    new ChainDates(authorities).requireInDate(other);
    new Revocations(revocations).requireUnrevoked(other);
    try {
      trust.checkClientTrusted(shown, other.getPublicKey().getAlgorithm());
    } catch (CertificateException untrusted) {
      throw new CertificateException(
          "the certificate is not for client authentication, or is from another authority",
          untrusted);
    }
  }

  /** The authorities between its certificate and a root, which it shows with that. */
  public List<X509Certificate> intermediates() {
    List<X509Certificate> chain = new ChainDates(authorities).withIntermediates(certificate);
    return chain.subList(1, chain.size());
  }

  /** Throws, in words for the operator, if it has expired or is not yet valid. */
  public static void requireInDate(X509Certificate certificate) throws CertificateException {
    Instant now = Instant.now();
    Instant start = certificate.getNotBefore().toInstant();
    if (now.isAfter(expiry(certificate))) {
      throw new CertificateException(
          "the certificate expired at " + expiry(certificate) + "; renew it with `tenure certs`");
    }
    if (now.isBefore(start)) {
      throw new CertificateException(
          "the certificate is not valid until " + start + "; check this machine's clock");
    }
  }

  /** When the file stops being valid: the earliest expiry from its certificate up to the root. */
  public Instant expiry() {
    return expiryOf(certificate);
  }

  /** When this file stops vouching for a certificate that one of its authorities signed. */
  public Instant expiryOf(X509Certificate other) {
    return new ChainDates(authorities).expiry(other);
  }

  public static Instant expiry(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }

  /** Throws unless the key is the one that the certificate is about. */
  public static void requirePair(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    if (!Signer.verify(certificate, new byte[0], new Signer(key).sign(new byte[0]))) {
      throw new CertificateException("the key does not belong to the certificate");
    }
  }

  private static boolean isAuthority(X509Certificate certificate) {
    return certificate.getBasicConstraints() >= 0;
  }
}
