package io.tenure.cli.certs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.tenure.core.gateway.CallLoops;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.LinkHello;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.work.Memory;
import io.tenure.host.net.ClientListener;
import io.tenure.host.net.Entrance;
import io.tenure.host.net.Entrances;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.net.ProtocolDetector;
import io.tenure.host.net.TcpNetwork;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links with TLS on loopback. The key of eu/h3 is in the wrong hands. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PosingTest {
  private static final Duration LIFE = Duration.ofDays(90);
  private static final long SEED = 1;
  private static final PathProbe PROBE = PathProbe.getDefaultInstance();

  @TempDir Path folder;
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private long started;
  private End h1;
  private End h2;
  private End h3;

  @BeforeEach
  void start() throws IOException {
    Authority.create(folder, LIFE);
    h1 = new End("eu/h1", "eu", "h1", null);
    h2 = new End("eu/h2", "eu", "h2", null);
    h3 = new End("eu/h3", "eu", "h3", null);
  }

  @AfterEach
  void stop() {
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"eu, h2,", "us, h3,", "eu, h3, 127.0.0.2:7400"})
  void aHostCannotSpeakUnderAnothersNameOrAddress(String cluster, String name, Address address)
      throws Exception {
    assertIsCutOff(new End("eu/h3", cluster, name, address));
  }

  @Test
  void anUnboundCertificateCannotSpeakAsAnotherHost() throws Exception {
    h1.guard.refuseUnbound(true);

    assertIsCutOff(new End("eu-h3", "eu", "h2", null));
  }

  @Test
  void anUnboundCertificateCannotSpeakThroughARelay() throws Exception {
    h1.guard.refuseUnbound(true);
    var thief = new End("eu-h3", "eu", "h2", null);
    var call = thief.call(h1.self.address(), h3.self.address(), PROBE, 1);

    assertThatThrownBy(call::join).hasMessageContaining("did not answer");
    assertThat(h2.call(h1.self.address(), h3.self.address(), PROBE).join()).isEqualTo(PROBE);
  }

  @Test
  void aHostThatClaimsAnothersPortOnItsOwnMachineNeitherGetsNorAnswersItsCalls() throws Exception {
    var thief = new End("eu/h3", "eu", "h3", h2.self.address());
    thief.send(h1, 0, says("hello"));
    assertThat(events.take()).isEqualTo("eu/h3: hello");

    long call = Side.CONTROL.callId(new SplittableRandom(SEED).nextLong(1L << 61) + 1);
    var answer = h1.call(h2.self.address(), null, says("hold"));
    assertThat(events.take()).isEqualTo("eu/h1: hold");
    thief.send(h1, -call, says("from h3"));
    thief.send(h1, 0, says("that has arrived"));
    assertThat(events.take()).isEqualTo("eu/h3: that has arrived");
    h2.send(h1, -call, says("from h2"));

    assertThat(answer.handle((said, _) -> said).join()).isNotEqualTo(says("from h3"));
    assertThat(h1.call(h2.self.address(), null, says("again")).join()).isEqualTo(says("again"));
    assertThat(h2.heard).containsExactly("hold", "again");
    assertThat(thief.heard).isEmpty();
  }

  @Test
  void aHostThatClaimsAnothersPortBreaksNoLinkToIt() throws Exception {
    h1.call(h2.self.address(), null, PROBE).join();
    loop.execute(() -> h1.messenger.onDisconnect(_ -> events.add("disconnected")));
    new End("eu/h3", "eu", "h3", h2.self.address()).send(h1, 0, says("hello"));

    assertThat(events.take()).isEqualTo("eu/h3: hello");
  }

  @Test
  void aHostThatHasTakenOverAnothersPortGetsOnlyItsOwnPackets() throws Exception {
    Address formerHost = h3.self.address().of("eu", "h2");
    Address otherCluster = h3.self.address().of("us", "");
    var early = h1.call(formerHost, null, says("before the handshake"), 1);
    assertThatThrownBy(early::join).hasMessageContaining("did not answer");
    var _ = h1.call(formerHost, null, says("after it"));
    var _ = h1.call(otherCluster, null, says("for any host of another cluster"));
    var relayed = h2.call(formerHost, h1.self.address(), PROBE, 1);
    h1.call(h3.self.address().of("eu", ""), null, says("for any of its own")).join();
    h1.call(h3.self.address(), null, says("for itself")).join();

    assertThatThrownBy(relayed::join).hasMessageContaining("did not answer");
    assertThat(h3.heard).containsExactly("for any of its own", "for itself");
  }

  private void assertIsCutOff(End thief) throws InterruptedException {
    loop.execute(() -> thief.messenger.onDisconnect(_ -> events.add("cut off")));
    thief.send(h1, 0, says("hello"));

    assertThat(events.take()).isEqualTo("cut off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "eu-h1", "eu-1.example.com"})
  void anUnboundCertificateServesAnyHostUntilItsGroupRefusesThem(String holder) throws Exception {
    var any = new End(holder, "eu", "h4", null);
    any.send(h1, 0, says("hello"));
    any.send(h1, 0, passedOn(envelope(h2, h1, "as 0.4.0 relays it")));

    assertThat(events.take()).isEqualTo("eu/h4: hello");
    assertThat(events.take()).isEqualTo("eu/h2: as 0.4.0 relays it");
  }

  @Test
  void aHostCannotAnswerACallToAnother() {
    long call = Side.CONTROL.callId(new SplittableRandom(SEED).nextLong(1L << 61) + 1);
    var answer = h1.call(h2.self.address(), null, says("hold"));
    h3.send(h1, -call, says("from h3"));
    h3.call(h1.self.address(), null, says("that has arrived")).join();
    h2.send(h1, -call, says("from h2"));

    assertThat(answer.join()).isEqualTo(says("from h2"));
  }

  @Test
  void butItAnswersAtASeedsAddress() {
    var seed = new Address(h2.self.address().text().replace("127.0.0.1", "localhost"));

    assertThat(h1.call(seed, null, PROBE).join()).isEqualTo(PROBE);
  }

  @Test
  void aRelayPassesCallsOnAndCanNeitherForgeNorAlterOne() throws Exception {
    var trusted = new End("all", "eu", "h4", null);
    h2.call(h1.self.address(), h3.self.address(), PROBE).join();
    h3.call(h1.self.address(), h2.self.address(), PROBE).join();
    assertThat(h2.call(h1.self.address(), h3.self.address(), says("true")).join())
        .isEqualTo(says("true"));
    assertThat(events.take()).isEqualTo("eu/h2: true");
    RelayedPacket forged = envelope(h2, h1, "forged");
    RelayedPacket genuine = h2.guard.seal(envelope(h2, h1, "genuine"));

    h3.send(h1, 0, passedOn(forged));
    h3.send(h1, 0, passedOn(h3.guard.seal(forged)));
    h3.send(h1, 0, passedOn(new End("eu/h3", "eu", "h2", null).guard.seal(forged)));
    h3.send(h1, 0, passedOn(genuine.toBuilder().setBody(forged.getBody()).build()));
    h3.send(trusted, 0, passedOn(genuine));
    h3.send(trusted, 0, forged);
    h3.send(trusted, 0, envelope(h3, h1, "behind those"));
    assertThat(events.take()).isEqualTo("eu/h3: behind those");
    h3.send(h1, 0, passedOn(genuine));
    assertThat(events.take()).isEqualTo("eu/h2: genuine");
  }

  private static LinkHello says(String text) {
    return LinkHello.newBuilder().setName(text).build();
  }

  private static RelayedPacket envelope(End from, End to, String text) {
    return RelayedPacket.newBuilder()
        .setFrom(
            LinkHello.newBuilder()
                .setCluster(from.self.cluster())
                .setName(from.self.name())
                .setIncarnation(from.self.incarnation())
                .setAddress(from.self.address().text()))
        .setTo(to.self.address().text())
        .setTypeId(Network.typeId(says(text)))
        .setBody(says(text).toByteString())
        .build();
  }

  private static RelayedPacket passedOn(RelayedPacket envelope) {
    return envelope.toBuilder().setPassedOn(true).build();
  }

  /** Notes what it is told, and echoes all but "hold". */
  private final class End {
    final Peer self;
    final TlsGuard guard;
    final TcpNetwork network;
    final Messenger messenger;
    final List<String> heard = new CopyOnWriteArrayList<>();

    End(String holder, String cluster, String name, Address advertised) throws IOException {
      var identity = new Identity(Identity.Kind.HOST, holder);
      Pem pem =
          Authority.open(folder).issue(identity, List.of("127.0.0.1"), Instant.now().plus(LIFE));
      Path file = Files.writeString(folder.resolve(++started + ".pem"), pem.text());
      var listener = new Listener(loop, new Address("127.0.0.1:0"), _ -> {});
      self = new Peer(cluster, name, started, advertised == null ? listener.address() : advertised);
      guard = new TlsGuard(CertificateFile.open(file), _ -> {}, 4);
      network = new TcpNetwork(loop, Side.CONTROL, self, guard, _ -> {});
      messenger = CompletableFuture.supplyAsync(() -> serve(listener), loop).join();
    }

    private Messenger serve(Listener listener) {
      var random = new SplittableRandom(SEED);
      var made =
          new Messenger(
              new Ports(self, Release.CURRENT, loop, network, null, 0, random, _ -> {}, null));
      made.serve(PathProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
      made.serve(
          LinkHello.class,
          Messenger.Scope.GROUP,
          (from, said) -> {
            heard.add(said.getName());
            events.add(from + ": " + said.getName());
            return said.equals(says("hold")) ? new Async<>() : Async.of(said);
          });
      var deaf = new Entrance(loop, loop, (_, _, _) -> {}, new Memory(_ -> {}, 1L << 30));
      var clients =
          new ClientListener(
              loop, Guard.NONE, new Entrances(deaf, List.of(deaf), new CallLoops(null, 1)));
      ProtocolDetector.serve(listener, loop, guard, (_, _) -> network, () -> clients);
      return made;
    }

    void send(End to, long call, Message body) {
      loop.execute(() -> network.send(to.self.address(), new Packet(0, 0, 0, call, body)));
    }

    CompletableFuture<Object> call(Address to, Address via, Message request) {
      return call(to, via, request, 20);
    }

    CompletableFuture<Object> call(Address to, Address via, Message request, int seconds) {
      var answer = new CompletableFuture<Object>();
      loop.execute(
          () ->
              messenger
                  .call(to, via, request, request.getClass(), SECONDS.toNanos(seconds))
                  .whenDone(answer::complete, answer::completeExceptionally));
      return answer;
    }
  }
}
