package io.tenure.cli.certs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.port.Address;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.tls.CertificateWatch;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A host trusts two authorities, as in the middle of replacing one. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrustTest {
  private static final Address ADVERTISED = new Address("127.0.0.1:7400");
  private static final Identity HOST = new Identity(Identity.Kind.HOST, "h1");
  private static final Duration LIFE = Duration.ofDays(90);

  @TempDir Path folder;
  @TempDir Path old;
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private Pem own;
  private Pem leaked;
  private Path path;

  @BeforeEach
  void issue() throws IOException {
    Instant end = Instant.now().plus(LIFE);
    own = Authority.create(folder, LIFE).issue(HOST, List.of("127.0.0.1"), end);
    leaked =
        Authority.create(old, LIFE)
            .issue(new Identity(Identity.Kind.OPERATOR, "eve"), List.of(), end);
    path = Files.writeString(folder.resolve("host.pem"), own.plus(authorityIn(old)).text());
  }

  @AfterEach
  void stop() {
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @Test
  void aHandshakeThatEndsAfterItsAuthorityWasRemovedIsCutOff() throws Exception {
    CertificateFile file = CertificateWatch.open(path, "eu/h1", ADVERTISED);
    var listener = new Listener(loop, new Address("127.0.0.1:0"), _ -> {});
    loop.execute(() -> listener.accept(new TlsGuard(file, _ -> {}, 4)::accepted));
    Socket plain =
        new Socket() {
          private boolean hostHasAnswered;

          @Override
          public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
              @Override
              public void write(byte[] bytes, int from, int length) throws IOException {
                if (hostHasAnswered) {
                  Files.writeString(path, own.text(), US_ASCII);
                  file.reload();
                }
                hostHasAnswered = true;
                out.write(bytes, from, length);
              }
            };
          }
        };
    plain.connect(Endpoints.resolve(listener.address()));
    var sockets = Credentials.of(leaked.plus(authorityIn(folder))).context().getSocketFactory();
    try (var secured = (SSLSocket) sockets.createSocket(plain, "127.0.0.1", 0, true)) {
      assertThat(secured.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aCertificateIsNotTrustedOnceItsAuthorityHasExpired() throws Exception {
    Pem expired = ExpiryTest.issuerUntil(old, Instant.now().minusSeconds(60));
    X509Certificate caller = leaked.certificates().getFirst();
    Credentials.of(own.plus(authorityIn(old))).vouchFor(caller);

    Credentials host = Credentials.of(own.plus(expired));

    assertThatThrownBy(() -> host.vouchFor(caller)).hasMessageContaining("authority expired");
    assertThatThrownBy(() -> host.trust().checkClientTrusted(new X509Certificate[] {caller}, "EC"))
        .as("a handshake")
        .hasMessageContaining("authority expired");
  }

  @Test
  void aRenewalForAnotherAddressIsNeverPutToUse() throws Exception {
    CertificateFile file = CertificateWatch.open(path, "eu/h1", ADVERTISED);
    Pem misnamed = Authority.open(folder).issue(HOST, List.of("h2"), Instant.now().plus(LIFE));
    Files.writeString(path, misnamed.text());

    assertThatThrownBy(file::reload).hasMessageContaining("--address 127.0.0.1");
    assertThat(file.current().certificate()).isEqualTo(own.certificates().getFirst());
  }

  @Test
  void norIsOneForAnotherHost() throws Exception {
    CertificateFile file = CertificateWatch.open(path, "eu/h1", ADVERTISED);
    var other = new Identity(Identity.Kind.HOST, "us/h1");
    Pem misnamed =
        Authority.open(folder).issue(other, List.of("127.0.0.1"), Instant.now().plus(LIFE));
    Files.writeString(path, misnamed.text());

    assertThatThrownBy(file::reload).hasMessageContaining("tenure certs host eu/h1");
    assertThat(file.current().certificate()).isEqualTo(own.certificates().getFirst());
  }

  @Test
  void anUnboundRenewalNeverReplacesABoundCertificate() throws Exception {
    var bound = new Identity(Identity.Kind.HOST, "eu/h1");
    Files.writeString(
        path,
        Authority.open(folder).issue(bound, List.of("127.0.0.1"), Instant.now().plus(LIFE)).text());
    CertificateFile file = CertificateWatch.open(path, "eu/h1", ADVERTISED);
    Files.writeString(path, own.text());

    assertThatThrownBy(file::reload).hasMessageContaining("bound to no host");
    assertThat(file.current().identity()).isEqualTo(bound);
  }

  private static Pem authorityIn(Path folder) throws IOException {
    return Pem.read(folder.resolve(Authority.CERTIFICATE));
  }
}
