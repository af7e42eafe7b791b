package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.net.EventLoop;
import io.tenure.client.port.Connection;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SocketTest {
  private static final Duration SHORT = Duration.ofMillis(1);

  @TempDir Path folder;

  /** Takes, which the host leaves waiting, and withdrawals. */
  private final BlockingQueue<Activate> unanswered = new LinkedBlockingQueue<>();

  @Test
  void carriesTheLargestStateAndManyCallsAtOnce() throws Exception {
    try (var host = listen(ServerSocketFactory.getDefault());
        var tenure = Tenure.connect(options(host))) {
      exercise(tenure);
    }
  }

  @Test
  void doesTheSameOverTls() throws Exception {
    SSLContext tls = tlsFor("ip:127.0.0.1");
    try (var host = listen(tls.getServerSocketFactory());
        var tenure = Tenure.connect(options(host), tls)) {
      exercise(tenure);
    }
  }

  @Test
  void refusesACertificateForAnotherAddress() throws Exception {
    SSLContext tls = tlsFor("dns:other.invalid");
    try (var host = listen(tls.getServerSocketFactory())) {
      assertThatThrownBy(() -> Tenure.connect(options(host).withTimeout(SHORT), tls))
          .isInstanceOf(TenureException.class)
          .hasMessageContaining("UNAVAILABLE");
    }
  }

  @Test
  void followsANameThatHasSeveralAddressesAndThenMoves() throws Exception {
    var factory = ServerSocketFactory.getDefault();
    SSLContext tls = tlsFor("dns:moving.test");
    Path hosts = folder.resolve("hosts");
    try (var first = listen(tls.getServerSocketFactory())) {
      String name = "moving.test:" + first.getLocalPort();
      Files.writeString(hosts, "127.0.0.2 moving.test\n127.0.0.1 moving.test # the live one");
      // The JVM has chosen its own resolver by now, so only the client's look-ups see this file.
      System.setProperty("jdk.net.hosts.file", hosts.toString());
      Tenure.connect(Options.of(List.of(name)), tls).close();

      Files.writeString(hosts, "127.0.0.3 moving.test");
      var moved = InetAddress.getByName("127.0.0.3");
      try (var second = serving(factory.createServerSocket(0, 50, moved));
          var tenure =
              Tenure.connect(
                  Options.of(List.of("moving.test:" + second.getLocalPort())).withGroup("prod"))) {
        assertThat(tenure.activate("c", "p").state()).asString().isEqualTo("p");
      }
    } finally {
      System.clearProperty("jdk.net.hosts.file");
    }
  }

  @Test
  void leavesASilentHostOnceItsNameHasMoved() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 silent.test");
    System.setProperty("jdk.net.hosts.file", hosts.toString());
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var loop = new EventLoop(null)) {
      var closed = new CompletableFuture<String>();
      var listener =
          new Connection.Listener() {
            @Override
            public void received(Response response) {}

            @Override
            public void receiving() {}

            @Override
            public void closed(String reason, boolean reached) {
              closed.complete(reason);
            }
          };
      String name = "silent.test:" + silent.getLocalPort();
      loop.execute(() -> loop.connect(name, listener).send(Request.getDefaultInstance()));
      try (Socket accepted = silent.accept()) {
        assertThat(accepted.getInputStream().readNBytes(4)).asString().isEqualTo("TNC1");
        Files.writeString(hosts, "127.0.0.2 silent.test");
        assertThat(closed.get(30, TimeUnit.SECONDS)).contains("moved");
      }
    } finally {
      System.clearProperty("jdk.net.hosts.file");
    }
  }

  @Test
  void failsCallsOnceClosed() throws Exception {
    try (var host = listen(ServerSocketFactory.getDefault())) {
      var tenure = Tenure.connect(options(host));
      Owned owned = tenure.activate("c", "p");
      tenure.close();
      tenure.close();
      assertThat(owned.isOwned()).isFalse();
      owned.close();
      assertThatThrownBy(() -> tenure.activate("c", "p")).hasMessageContaining("closed");
    }
  }

  @Test
  void closesAnObjectAndItselfFromTheClientsOwnThread() throws Exception {
    var onItsThread = new CompletableFuture<Boolean>();
    try (var host = listen(ServerSocketFactory.getDefault());
        var tenure = Tenure.connect(options(host).withObserver(atAWrite(onItsThread)))) {
      Owned owned = tenure.activate("c", "p");
      CompletableFuture<Void> closed = onItsThread.thenRun(owned::close).thenRun(tenure::close);
      owned.writeAsync(new byte[1]).handle((saved, unknown) -> true).join();
      closed.join();
      assertThat(owned.isOwned()).isFalse();
    }
  }

  @Test
  void anErrorOnItsThreadFailsTheOpenCallsAndTellsTheOwners() throws Exception {
    try (var host = listen(ServerSocketFactory.getDefault())) {
      var loop = new EventLoop(null);
      try (var tenure = new Tenure(options(host), loop)) {
        var lost = new CompletableFuture<Loss>();
        tenure.activate("c", "p").onLost(lost::complete);
        var waiting = tenure.activateAsync("c", "p", Claim.WAIT);
        loop.execute(
            () -> {
              Thread.currentThread().setUncaughtExceptionHandler((thread, expected) -> {});
              throw new OutOfMemoryError("a test's");
            });
        assertThat(lost.get(30, TimeUnit.SECONDS)).isEqualTo(Loss.CLIENT_CLOSED);
        assertThatThrownBy(waiting::join).hasCauseInstanceOf(TenureException.class);
      }
    }
  }

  @Test
  void aTakeThatTheApplicationEndsInAnyWayIsWithdrawn() throws Exception {
    List<Consumer<CompletableFuture<Owned>>> ways =
        List.of(
            take -> take.cancel(false),
            take -> take.complete(null),
            take -> take.completeExceptionally(new TenureException(Failures.CLOSED)));
    try (var host = listen(ServerSocketFactory.getDefault())) {
      for (var giveUp : ways) {
        try (var tenure = Tenure.connect(options(host))) {
          CompletableFuture<Owned> take = tenure.activateAsync("c", "p", Claim.TAKE);
          while (unanswered.take().getWithdraw()) {
            // A repeat from the last round.
          }
          giveUp.accept(take);
          Activate next;
          do {
            next = unanswered.poll(20, TimeUnit.SECONDS);
            assertThat(next).as("a withdrawal").isNotNull();
          } while (!next.getWithdraw());
        }
      }
    }
  }

  /** Completes the future on the client's thread, as a write is about to be sent. */
  private static Observer atAWrite(CompletableFuture<Boolean> future) {
    return new Observer() {
      @Override
      public Consumer<Response> began(Request request) {
        if (request.hasWrite()) {
          future.complete(true);
        }
        return verdict -> {};
      }

      @Override
      public void ceased(Tenancy tenancy, long atNanos, Loss why) {}
    };
  }

  @Test
  void saysWhatIsWrongWithAnAddress() {
    assertThatThrownBy(() -> Tenure.connect("http://eu-1:7480")).hasMessageContaining("host:port");
    assertThatThrownBy(() -> Tenure.connect("eu-1")).hasMessageContaining("host:port");
  }

  private static void exercise(Tenure tenure) {
    var state = new byte[Limits.STATE_BYTES];
    new Random(1).nextBytes(state);
    try (Owned owned = tenure.activate("c", "big")) {
      owned.write(state);
      assertThat(owned.read()).isEqualTo(state);
      assertThatThrownBy(() -> owned.write(new byte[state.length + 1]))
          .hasMessageContaining("TOO_LARGE");
    }
    var grants =
        IntStream.range(0, 20_000).mapToObj(n -> tenure.activateAsync("c", "p" + n)).toList();
    for (int n = 0; n < grants.size(); n++) {
      assertThat(grants.get(n).join().state()).asString().isEqualTo("p" + n);
    }
  }

  private static Options options(ServerSocket host) {
    return Options.of(List.of("127.0.0.1:" + host.getLocalPort()));
  }

  private SSLContext tlsFor(String subject) throws Exception {
    Path file = folder.resolve("test.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=test",
            "-ext",
            "san=" + subject,
            "-keystore",
            file.toString(),
            "-storepass",
            "testing")
        .start()
        .waitFor();
    var store = KeyStore.getInstance(file.toFile(), "testing".toCharArray());
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "testing".toCharArray());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private ServerSocket listen(ServerSocketFactory factory) throws IOException {
    return serving(factory.createServerSocket(0, 50, InetAddress.getLoopbackAddress()));
  }

  private ServerSocket serving(ServerSocket listener) {
    var thread =
        new Thread(
            () -> {
              while (!listener.isClosed()) {
                try (Socket socket = listener.accept()) {
                  serve(socket);
                } catch (IOException ended) {
                  // The client or the test is done.
                }
              }
            });
    thread.setDaemon(true);
    thread.start();
    return listener;
  }

  /** Grants each object with its id as its state, and reads back the last write. */
  private void serve(Socket socket) throws IOException {
    var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    var greeting = new byte[4];
    in.readFully(greeting); // A client hangs up on a slow handshake, and then dials again.
    assertThat(greeting).asString().isEqualTo("TNC1");
    ByteString saved = ByteString.EMPTY;
    while (true) {
      Request request = Request.parseFrom(in.readNBytes(in.readInt()));
      if (request.getActivate().getIfOwned() == IfOwned.TAKE
          || request.getActivate().getWithdraw()) {
        unanswered.add(request.getActivate());
        continue;
      }
      var response = Response.newBuilder().setId(request.getId());
      switch (request.getCallCase()) {
        case OPEN_SESSION, RENEW ->
            response.setLease(Lease.newBuilder().setTtlMs(600_000).setMintPrefix("~prod-1-"));
        case ACTIVATE ->
            response.setGrant(
                Grant.newBuilder().setEpoch(1).setState(request.getActivate().getIdBytes()));
        case READ -> response.setContents(Contents.newBuilder().setState(saved));
        case WRITE -> {
          saved = request.getWrite().getState();
          response.getWrittenBuilder().setVersion(request.getWrite().getVersion());
        }
        default -> response.setDone(Empty.getDefaultInstance()).setOrigin(Rig.OURS);
      }
      byte[] bytes = response.build().toByteArray();
      out.writeInt(bytes.length);
      out.write(bytes);
      out.flush();
    }
  }
}
