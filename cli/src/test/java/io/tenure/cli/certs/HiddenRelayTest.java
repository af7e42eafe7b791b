package io.tenure.cli.certs;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On loopback, h1 calls h2 through h3, which may have no states. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HiddenRelayTest {
  private static final Duration LIFE = Duration.ofDays(90);
  private static final PathProbe PROBE = PathProbe.getDefaultInstance();

  @TempDir Path folder;
  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private final List<RelayedPacket> carried = new CopyOnWriteArrayList<>();
  private final List<LinkHello> heard = new CopyOnWriteArrayList<>();
  private long started;
  private End h1;
  private End h2;
  private End h3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theThirdHostCanReadNeitherTheCallNorItsAnswer(boolean tls) throws IOException {
    start(tls);
    h1.call(PROBE).join();

    assertThat(h1.call(says("a sword")).join()).isEqualTo(says("a sword"));

    assertThat(carried)
        .map(RelayedPacket::getBody)
        .filteredOn(body -> !body.isEmpty())
        .hasSize(2)
        .noneMatch(body -> body.toStringUtf8().contains("sword"))
        .allSatisfy(
            body ->
                assertThatThrownBy(() -> LinkHello.parseFrom(body))
                    .isInstanceOf(InvalidProtocolBufferException.class));
  }

  @Test
  void nothingIsSentBeforeTheEndsHaveAKey() throws IOException {
    start(false);

    var _ = h1.call(says("early"));
    h1.call(PROBE).join();
    h1.call(says("late")).join();

    assertThat(heard).containsExactly(says("late"));
    assertThat(carried).hasSize(4);
  }

  @Test
  void whatCannotBeDecryptedIsPassedOver() throws IOException {
    start(false);
    h1.call(PROBE).join();
    h1.call(says("first")).join();
    RelayedPacket.Builder spoilt =
        carried.get(2).toBuilder().setCall(carried.get(2).getCall() + 100);

    for (int bytes : List.of(30, 20, 1)) {
      var packet =
          new Packet(0, 0, 0, 0, spoilt.setBody(spoilt.getBody().substring(0, bytes)).build());
      loop.execute(() -> h3.tcp.send(h2.self.address(), packet));
    }
    h1.call(says("second")).join();

    assertThat(heard).containsExactly(says("first"), says("second"));
  }

  @AfterEach
  void stop() {
    loop.close();
    assertThat(bugs).isEmpty();
  }

  private void start(boolean tls) throws IOException {
    Authority.create(folder, LIFE);
    h1 = new End("h1", tls);
    h2 = new End("h2", tls);
    h3 = new End("h3", tls);
  }

  private Guard certified(String name) throws IOException {
    var identity = new Identity(Identity.Kind.HOST, "eu/" + name);
    Pem pem =
        Authority.open(folder).issue(identity, List.of("127.0.0.1"), Instant.now().plus(LIFE));
    Path file = Files.writeString(folder.resolve(name + ".pem"), pem.text());
    return new TlsGuard(CertificateFile.open(file), _ -> {}, 4);
  }

  private static LinkHello says(String text) {
    return LinkHello.newBuilder().setName(text).build();
  }

  /** Echoes what it is told, and notes what it passes on. */
  private final class End implements Network, Messenger.Paths {
    final Peer self;
    final TcpNetwork tcp;
    final Messenger messenger;

    End(String name, boolean tls) throws IOException {
      Guard guard = tls ? certified(name) : Guard.NONE;
      var listener = new Listener(loop, new Address("127.0.0.1:0"), _ -> {});
      self = new Peer("eu", name, ++started, listener.address());
      tcp = new TcpNetwork(loop, Side.CONTROL, self, guard, _ -> {});
      messenger = CompletableFuture.supplyAsync(() -> serve(listener, guard), loop).join();
    }

    private Messenger serve(Listener listener, Guard guard) {
      var random = new SplittableRandom(1);
      var made =
          new Messenger(
              new Ports(self, Release.CURRENT, loop, this, null, 0, random, _ -> {}, null));
      made.route(this);
      made.serve(PathProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
      made.serve(
          LinkHello.class,
          Messenger.Scope.GROUP,
          (_, said) -> {
            heard.add(said);
            return Async.of(said);
          });
      var deaf = new Entrance(loop, loop, (_, _, _) -> {}, new Memory(_ -> {}, 1L << 30));
      ProtocolDetector.serve(
          listener, loop, guard, _ -> tcp, new ClientListener(loop, Guard.NONE, deaf, deaf));
      return made;
    }

    @Override
    public boolean hidesFrom(Address via, Address to) {
      return true;
    }

    @Override
    public void listen(Receiver receiver) {
      tcp.listen(receiver);
    }

    @Override
    public void send(Address to, Packet packet) {
      if (packet.body() instanceof RelayedPacket envelope && envelope.getPassedOn()) {
        carried.add(envelope);
      }
      tcp.send(to, packet);
    }

    CompletableFuture<Object> call(Message request) {
      var answer = new CompletableFuture<Object>();
      Address to = h2.self.address();
      loop.execute(
          () ->
              messenger
                  .call(to, h3.self.address(), request, request.getClass(), SECONDS.toNanos(20))
                  .whenDone(answer::complete, answer::completeExceptionally));
      return answer;
    }
  }
}
