package io.tenure.cli.certs;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LinkHello;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.tls.CertificateWatch;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A game's certificate is two authorities below a root, and the host's file has only the root. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IntermediateTest {
  private final Instant now = Instant.now();
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private long serial;

  @TempDir Path folder;
  private Issued root;
  private Issued upper;
  private Issued lower;
  private Issued game;
  private Pem hostsOwn;
  private CertificateFile file;
  private TlsGuard guard;
  private Listener listener;

  private record Issued(KeyPair key, X509Certificate certificate, Pem pem) {}

  @BeforeEach
  void listen() throws Exception {
    root = issue("CN=root", newKey(), null, 90);
    upper = issue("CN=upper", newKey(), root, 90);
    lower = issue("CN=lower", newKey(), upper, 90);
    game = issue("CN=game,OU=game-server", newKey(), lower, 90);
    hostsOwn =
        Authority.create(folder, Duration.ofDays(90))
            .issue(new Identity(Identity.Kind.HOST, "h1"), List.of(), now.plus(90, DAYS));
    file = CertificateFile.open(write(root.pem()));
    guard = new TlsGuard(file, _ -> {}, 4);
    listener = new Listener(loop, new Address("127.0.0.1:0"), _ -> {});
    loop.execute(() -> listener.accept(this::serve));
  }

  @AfterEach
  void stop() {
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @Test
  void itIsAdmittedAndStaysSoWhenTheHostsFileChanges() throws Exception {
    try (Socket connection = connect(root.pem().plus(upper.pem()).plus(lower.pem()))) {
      assertThat(isAdmitted(connection)).isTrue();
      hostTrusts(root.pem().plus(issue("CN=another", newKey(), null, 90).pem()));
      assertThat(isAdmitted(connection)).isTrue();
    }
  }

  @Test
  void evenIfItsFileAlsoHasANamesakeAndAnExpiredCopyOfItsAuthority() throws Exception {
    Pem others =
        issue("CN=lower", newKey(), upper, 900)
            .pem()
            .plus(issue("CN=lower", lower.key(), upper, -1).pem());
    try (Socket connection = connect(others.plus(lower.pem()).plus(upper.pem()))) {
      assertThat(isAdmitted(connection)).isTrue();
    }
  }

  @Test
  void orALongerLivedCopyFromARootThatTheHostLacks() throws Exception {
    Issued next = issue("CN=next", newKey(), null, 900);
    Pem others = next.pem().plus(issue("CN=lower", lower.key(), next, 900).pem());
    try (Socket connection = connect(others.plus(lower.pem()).plus(upper.pem()))) {
      assertThat(isAdmitted(connection)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"revoke it", "revoke its authority", "remove the root", "expire the root"})
  void untilTheHostsFileNoLongerVouchesForIt(String change) throws Exception {
    Pem authorities = lower.pem().plus(upper.pem()).plus(root.pem());
    try (Socket connection = connect(authorities)) {
      assertThat(isAdmitted(connection)).isTrue();
      hostTrusts(
          switch (change) {
            case "revoke it" -> root.pem().plus(revocation(game, lower));
            case "revoke its authority" -> root.pem().plus(revocation(lower, upper));
            case "remove the root" -> new Pem("");
            default -> issue("CN=root", root.key(), null, -1).pem();
          });
      assertThat(isAdmitted(connection)).isFalse();
    }
    try (Socket next = connect(authorities)) {
      assertThat(isAdmitted(next)).isFalse();
    }
  }

  /** The renewed authority has the old one's name, and a new key. */
  @ParameterizedTest
  @ValueSource(ints = {90, -1})
  void aHostUnderARenewedAuthorityIsTrustedDirectlyAndThroughARelay(int daysLeftOfTheOld)
      throws Exception {
    Issued old = issue("CN=hosts", newKey(), root, daysLeftOfTheOld);
    Issued renewed = issue("CN=hosts", newKey(), root, 90);
    Issued host = issue("CN=h2,OU=host", newKey(), renewed, 90);
    Pem own = Pem.of(host.key().getPrivate()).plus(host.pem()).plus(renewed.pem());
    Path its = Files.writeString(folder.resolve("h2.pem"), own.plus(root.pem()).text());
    var other = new TlsGuard(CertificateFile.open(its), _ -> {}, 4);
    hostTrusts(root.pem().plus(old.pem()));

    try (Socket connection = connectAs(own.plus(root.pem()))) {
      assertThat(isAdmitted(connection)).isTrue();
    }
    var from = LinkHello.newBuilder().setCluster("eu").setName("h2").setAddress("127.0.0.1:1");
    var probe =
        RelayedPacket.newBuilder()
            .setFrom(from)
            .setTo(listener.address().text())
            .setTypeId(Network.typeId(PathProbe.getDefaultInstance()))
            .setCall(1)
            .setPassedOn(true);
    assertThat(guard.isAuthentic(new EmbeddedChannel(), other.seal(probe.build()))).isTrue();
  }

  @Test
  void everyValueOfAJoinedAttributeCounts() throws Exception {
    Issued shop = issue("CN=shop,OU=limited,L=look+L=post,O=guild+O=wallet", newKey(), lower, 90);

    assertThat(Identity.of(shop.certificate()).rights()).hasToString("look,post in guild,wallet");
  }

  private void serve(Channel connection) {
    guard.accepted(connection);
    connection
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
                try {
                  guard.admit(connection, Set.of(Identity.Kind.GAME_SERVER, Identity.Kind.HOST));
                  var _ = context.writeAndFlush(in.retain());
                } catch (Refusal anonymous) {
                  var _ = context.close();
                }
              }

              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable refused) {
                var _ = context.close();
              }
            });
  }

  private Socket connect(Pem authorities) throws Exception {
    return connectAs(Pem.of(game.key().getPrivate()).plus(game.pem()).plus(authorities));
  }

  private Socket connectAs(Pem holder) throws Exception {
    Pem own = holder.plus(Pem.read(folder.resolve(Authority.CERTIFICATE)));
    var to = Endpoints.resolve(listener.address());
    return Credentials.of(own)
        .context()
        .getSocketFactory()
        .createSocket(to.getAddress(), to.getPort());
  }

  private static boolean isAdmitted(Socket connection) {
    try {
      connection.getOutputStream().write(1);
      return connection.getInputStream().read() == 1;
    } catch (IOException hungUp) {
      return false;
    }
  }

  /** Returns once the host has looked at its file, and its loop has had a turn. */
  private void hostTrusts(Pem authorities) throws Exception {
    write(authorities);
    try (var thread = Executors.newSingleThreadScheduledExecutor()) {
      new CertificateWatch(file, guard).start(thread);
      thread.submit(() -> {}).get();
    }
    CompletableFuture.runAsync(() -> {}, loop).get();
  }

  private Path write(Pem authorities) throws IOException {
    return Files.writeString(folder.resolve("host.pem"), hostsOwn.plus(authorities).text());
  }

  private Issued issue(String subject, KeyPair key, @Nullable Issued by, int days)
      throws Exception {
    var name = new X500Principal(subject);
    var draft =
        new JcaX509v3CertificateBuilder(
                by == null ? name : by.certificate().getSubjectX500Principal(),
                BigInteger.valueOf(++serial),
                Date.from(now.minus(2, DAYS)),
                Date.from(now.plus(days, DAYS)),
                name,
                key.getPublic())
            .addExtension(
                Extension.basicConstraints, true, new BasicConstraints(!subject.contains("OU=")));
    var signed = draft.build(signer(by == null ? key : by.key()));
    X509Certificate certificate = new JcaX509CertificateConverter().getCertificate(signed);
    return new Issued(key, certificate, Pem.of(certificate));
  }

  private Pem revocation(Issued revoked, Issued by) throws Exception {
    Date at = Date.from(now);
    var draft =
        new JcaX509v2CRLBuilder(by.certificate(), at)
            .addCRLEntry(revoked.certificate().getSerialNumber(), at, CRLReason.keyCompromise);
    return Pem.of(new JcaX509CRLConverter().getCRL(draft.build(signer(by.key()))));
  }

  private static ContentSigner signer(KeyPair key) throws OperatorCreationException {
    return new JcaContentSignerBuilder("SHA256withECDSA").build(key.getPrivate());
  }

  private static KeyPair newKey() throws Exception {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }
}
