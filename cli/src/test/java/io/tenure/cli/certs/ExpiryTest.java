package io.tenure.cli.certs;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiryTest {
  private final Instant now = Instant.now().truncatedTo(SECONDS);

  @TempDir Path folder;
  @TempDir Path other;

  @Test
  void aFileExpiresWithItsIssuerAndNotWithAnotherAuthorityThatItTrusts() throws Exception {
    Pem issued =
        Authority.create(folder, Duration.ofDays(900))
            .issue(new Identity(Identity.Kind.OPERATOR, "ann"), List.of(), now.plus(365, DAYS));
    X509Certificate own = issued.certificates().getFirst();
    Authority.create(other, Duration.ofDays(1));
    Pem unrelated = Pem.read(other.resolve(Authority.CERTIFICATE));

    Pem file =
        Pem.of(issued.keyOf(own)).plus(Pem.of(own)).plus(issuerUntil(folder, now.plus(2, DAYS)));

    assertThat(Credentials.of(file.plus(unrelated)).expiry()).isEqualTo(now.plus(2, DAYS));
    assertThat(Credentials.of(issued.plus(unrelated)).expiry()).isEqualTo(now.plus(365, DAYS));
  }

  /** Tenure's own authority signs nothing that outlives it, but another may. */
  static Pem issuerUntil(Path folder, Instant end) throws Exception {
    X509Certificate issuer =
        Pem.read(folder.resolve(Authority.CERTIFICATE)).certificates().getFirst();
    var name = issuer.getSubjectX500Principal();
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(Pem.read(folder.resolve(Authority.KEY)).keyOf(issuer));
    var draft =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                issuer.getNotBefore(),
                Date.from(end),
                name,
                issuer.getPublicKey())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
    return Pem.of(new JcaX509CertificateConverter().getCertificate(draft.build(signer)));
  }
}
