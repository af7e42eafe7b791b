package io.tenure.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFolderTest {
  private static final Duration LIFE = Duration.ofDays(90);

  @TempDir Path folder;
  private Authority authority;
  private Path secret;

  @BeforeEach
  void mount() throws Exception {
    authority = Authority.create(folder, LIFE);
    secret = SecretFolder.mount(folder.resolve("secret"), issue());
  }

  @Test
  void aRotatedSecretIsTakenUp() throws Exception {
    CertificateFile file = CertificateFile.open(secret);
    assertThat(file.reload()).isFalse();
    Pem renewed = issue();
    SecretFolder.mount(secret, renewed);

    assertThat(file.reload()).isTrue();
    assertThat(file.current().certificate()).isEqualTo(renewed.certificates().getFirst());
  }

  @Test
  void aRevocationInTheFolderOutlastsTheRenewalThatDropsIt() throws Exception {
    Pem leaked = issue();
    CertificateFile file = CertificateFile.open(secret);
    Files.writeString(secret.resolve("ca.crt"), revocationOf(leaked), StandardOpenOption.APPEND);
    file.reload();
    assertThat(file.keepsDroppedRevocations()).isFalse();

    Pem renewed = issue();
    SecretFolder.mount(secret, renewed);
    file.reload();

    assertThat(file.current().certificate()).isEqualTo(renewed.certificates().getFirst());
    assertRevoked(file, leaked);
    assertThat(file.keepsDroppedRevocations()).isTrue();
  }

  @Test
  void theOperatorsFileIsFollowedAndItsLastReadingOutlastsIt() throws Exception {
    Pem leaked = issue();
    Path trust = Files.createFile(folder.resolve("trust.pem"));
    CertificateFile file = CertificateFile.open(secret, trust, _ -> {});
    file.current().vouchFor(leaked.certificates().getFirst());

    Files.writeString(trust, revocationOf(leaked));
    SecretFolder.mount(secret, issue());
    assertThat(file.reload()).isTrue();
    assertRevoked(file, leaked);
    assertRevoked(CertificateFile.open(secret, trust, _ -> {}), leaked);

    Files.delete(trust);
    assertThatThrownBy(file::reload).hasMessageEndingWith("trust.pem: no such file");
    assertRevoked(file, leaked);
    assertThatThrownBy(() -> CertificateFile.open(secret, trust, _ -> {}))
        .hasMessageEndingWith("trust.pem: no such file");
  }

  @Test
  void oneUnfitFileHoldsUpNoChangeOfTheOther() throws Exception {
    Pem leaked = issue();
    Pem renewed = issue();
    Path trust = Files.createFile(folder.resolve("trust.pem"));
    CertificateFile file = CertificateFile.open(secret, trust, _ -> {});

    Files.delete(trust);
    SecretFolder.mount(secret, renewed);
    assertThatThrownBy(file::reload).hasMessageContaining("trust.pem");
    assertThat(file.current().certificate()).isEqualTo(renewed.certificates().getFirst());

    Files.writeString(secret.resolve("tls.key"), "");
    Files.writeString(trust, revocationOf(leaked));
    assertThatThrownBy(file::reload).hasMessageContaining("one key");
    assertRevoked(file, leaked);
  }

  @Test
  void theOperatorsFileAddsAnAuthority() throws Exception {
    Path next = folder.resolve("next");
    var holder = new Identity(Identity.Kind.GAME_SERVER, "us");
    Pem other = Authority.create(next, LIFE).issue(holder, List.of(), Instant.now().plus(LIFE));
    var certificate = other.certificates().getFirst();

    assertThatThrownBy(() -> CertificateFile.open(secret).current().vouchFor(certificate))
        .hasMessageContaining("another authority");
    CertificateFile.open(secret, next.resolve(Authority.CERTIFICATE), _ -> {})
        .current()
        .vouchFor(certificate);
  }

  @Test
  void aSwapBetweenTwoFilesNeverPairsAKeyWithAnotherCertificate() throws Exception {
    List<Pem> versions = Stream.generate(this::issue).limit(100).toList();
    var swapped = new CompletableFuture<Path>();
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                for (Pem version : versions) {
                  SecretFolder.mount(secret, version);
                }
                swapped.complete(secret);
              } catch (Exception failed) {
                swapped.completeExceptionally(failed);
              }
            });
    var readings = new HashSet<Pem>();
    do {
      readings.add(Pem.read(secret));
    } while (!swapped.isDone());
    swapped.join();

    for (Pem reading : readings) {
      assertThat(Credentials.of(reading).identity().name()).isEqualTo("eu");
    }
  }

  @Test
  void aMissingFileIsNamed() throws Exception {
    Files.delete(secret.resolve("ca.crt"));

    assertThatThrownBy(() -> CertificateFile.open(secret))
        .hasMessageEndingWith("ca.crt: no such file");
  }

  @Test
  void anRsaKeyIsReadFromPkcs1AndRefusedForAnotherCertificate() throws Exception {
    var generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    KeyPair pair = generator.generateKeyPair();
    var name = new X500Principal("CN=eu");
    Date now = Date.from(Instant.now());
    var draft =
        new JcaX509v3CertificateBuilder(name, BigInteger.ONE, now, now, name, pair.getPublic());
    var signer = new JcaContentSignerBuilder("SHA256withRSA").build(pair.getPrivate());
    Pem key = SecretFolder.traditional(pair.getPrivate());

    assertThat(key.keyOf(new JcaX509CertificateConverter().getCertificate(draft.build(signer))))
        .isEqualTo(pair.getPrivate());
    Files.writeString(secret.resolve("tls.key"), key.text());
    assertThatThrownBy(() -> CertificateFile.open(secret))
        .hasMessageContaining("does not belong to the certificate");
  }

  private String revocationOf(Pem leaked) throws IOException {
    Path file = Files.writeString(folder.resolve("leaked.pem"), leaked.text());
    return authority.revoke(file, folder).text();
  }

  private static void assertRevoked(CertificateFile file, Pem leaked) {
    assertThatThrownBy(() -> file.current().vouchFor(leaked.certificates().getFirst()))
        .hasMessageContaining("revoked");
  }

  private Pem issue() {
    var holder = new Identity(Identity.Kind.GAME_SERVER, "eu");
    return authority.issue(holder, List.of(), Instant.now().plus(LIFE));
  }
}
