package io.tenure.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tenure.core.port.Address;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A guarded port on loopback, which echoes, as on a host with one processor. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("FutureReturnValueIgnored")
class HandshakesTest {
  private static final long SECOND = 1_000_000_000;

  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final Loop loop = new Loop(bugs::add);
  private final ExecutorService strangers = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger delayed = new AtomicInteger();
  private List<Thread> workers;
  private InetSocketAddress port;
  private SSLContext context;
  private byte[] hello;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    var holder = new Identity(Identity.Kind.HOST, "eu/h1");
    Pem pem = Authority.create(folder, Duration.ofDays(1)).issue(holder, List.of(), Instant.MAX);
    var file = CertificateFile.open(Files.writeString(folder.resolve("own.pem"), pem.text()));
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    var guard =
        new TlsGuard(file, event -> delayed.addAndGet(event.endsWith("delayed") ? 1 : 0), 1);
    var listener = new Listener(loop, new Address("127.0.0.1:0"), _ -> {});
    loop.execute(
        () ->
            listener.accept(
                connection -> {
                  guard.accepted(connection);
                  connection.pipeline().addLast(new Echo());
                }));
    workers =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("handshake") && !before.contains(thread))
            .toList();
    port = Endpoints.resolve(listener.address());
    context = file.current().context();
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    var record = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), record);
    hello = Arrays.copyOf(record.array(), record.position());
  }

  @AfterEach
  void stop() {
    strangers.shutdownNow();
    loop.close();
    assertThat(bugs).isEmpty();
  }

  @Test
  void strangersGetAQuarterOfTheProcessorsAndKeepNobodyOut() throws Exception {
    long began = System.nanoTime();
    for (int i = 0; i < 20; i++) {
      strangers.submit(this::sayHelloForEver);
    }
    while (spentNanos() < 5 * SECOND / 2) {
      Thread.sleep(50);
    }

    assertThat(spentNanos()).isLessThan(5 * SECOND / 4 + (System.nanoTime() - began) / 4);
    assertThat(echoes("127.0.0.2", 1)).isTrue();
    assertThat(echoes("127.0.0.1", 1 << 20)).as("from the strangers' own address").isTrue();
  }

  @Test
  void aFleetBehindOneAddressIsNotHeldBack() throws IOException {
    while (spentNanos() < 3 * SECOND) {
      assertThat(echoes("127.0.0.1", 1)).isTrue();
    }

    assertThat(delayed).hasValue(0);
  }

  /** They need more than the bucket holds, and more than it gains before the host would hang up. */
  @Test
  void aCrowdFromManyAddressesAllGetsIn() throws Exception {
    var crowd = new ArrayList<Future<Boolean>>();
    for (int i = 0; i < 2_500; i++) {
      String from = "127.1.%d.%d".formatted(i / 250, i % 250 + 1);
      crowd.add(strangers.submit(() -> echoesSoonerOrLater(from)));
    }

    for (Future<Boolean> caller : crowd) {
      assertThat(caller.get()).isTrue();
    }
  }

  private boolean echoesSoonerOrLater(String from) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        return echoes(from, 1);
      } catch (IOException hungUp) {
        // It dials again, as a game server would.
      }
    }
    return false;
  }

  private long spentNanos() {
    var meter = ManagementFactory.getThreadMXBean();
    return workers.stream().mapToLong(each -> meter.getThreadCpuTime(each.threadId())).sum();
  }

  private Void sayHelloForEver() throws IOException {
    while (true) {
      try (Socket socket = dial("127.0.0.1")) {
        socket.getOutputStream().write(hello);
        socket.getInputStream().read();
      }
    }
  }

  private boolean echoes(String from, int bytes) throws IOException {
    Socket plain = dial(from);
    // Under another port each time, so that no session is resumed.
    try (var socket =
        context.getSocketFactory().createSocket(plain, from, plain.getLocalPort(), true)) {
      socket.getOutputStream().write(new byte[bytes]);
      return socket.getInputStream().readNBytes(bytes).length == bytes;
    }
  }

  private Socket dial(String from) throws IOException {
    var socket = new Socket(port.getAddress(), port.getPort(), InetAddress.ofLiteral(from), 0);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.writeAndFlush(bytes);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
