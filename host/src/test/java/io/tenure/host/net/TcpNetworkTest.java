package io.tenure.host.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.tenure.core.gateway.CallLoops;
import io.tenure.core.port.Address;
import io.tenure.core.port.Lane;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Side;
import io.tenure.core.wire.Flat;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.LinkHello;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Limits;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Write;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpNetworkTest {
  private static final int MAX_CALLERS = 8;

  private static final String HOSTS_FILE = "jdk.net.hosts.file";

  @TempDir Path folder;

  private record Got(Peer from, Packet packet) {}

  private final List<Throwable> bugs = new CopyOnWriteArrayList<>();
  private final List<Request> handled = new CopyOnWriteArrayList<>();
  private final List<End> ends = new ArrayList<>();

  private final BlockingQueue<Channel> dialled = new LinkedBlockingQueue<>();
  private volatile boolean renewed;
  private volatile boolean callersOweProof;
  private volatile boolean handshakesHang;

  private final class Renewable implements Guard {
    @Override
    public boolean encrypts() {
      return false;
    }

    @Override
    public boolean superseded(Channel connection) {
      return renewed;
    }

    @Override
    public void accepted(Channel connection) {
      if (callersOweProof) {
        Listener.awaitProof(connection);
      }
    }

    @Override
    public Future<?> dialled(Channel connection) {
      dialled.add(connection);
      if (handshakesHang) {
        Promise<Void> handshake = connection.eventLoop().newPromise();
        connection.closeFuture().addListener(_ -> handshake.setFailure(new IOException("closed")));
        return handshake;
      }
      return Guard.NONE.dialled(connection);
    }

    @Override
    public String admit(Channel connection, Set<Identity.Kind> allowed) {
      return "";
    }
  }

  private final class End implements Network.Receiver {
    final Loop loop = new Loop(bugs::add);
    final Loop clients = new Loop("clients", bugs::add);
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final List<String> counted = new CopyOnWriteArrayList<>();
    final Peer self;
    final TcpNetwork network;

    End(String address) throws IOException {
      var listener = new Listener(loop, new Address(address), counted::add, MAX_CALLERS);
      self = new Peer("use", "h" + ends.size(), ends.size(), listener.address());
      var guard = new Renewable();
      network = new TcpNetwork(loop, Side.CONTROL, self, guard, counted::add);
      ends.add(this);
      run(
          () -> {
            network.listen(this);
            var entrance =
                new Entrance(
                    clients,
                    loop,
                    (_, request, reply) -> {
                      handled.add(request);
                      reply.respond(Response.newBuilder().setId(request.getId()).build());
                    },
                    new Memory(_ -> {}, 1L << 30));
            var entrances = new Entrances(entrance, List.of(entrance), new CallLoops(null, 1));
            var served = new ClientListener(clients, Guard.NONE, entrances);
            ProtocolDetector.serve(listener, loop, guard, (_, _) -> network, () -> served);
          });
    }

    End() throws IOException {
      this("127.0.0.1:0");
    }

    void run(Runnable task) {
      CompletableFuture.runAsync(task, loop).join();
    }

    void send(End to, Packet packet) {
      run(() -> network.send(to.self.address(), packet));
    }

    @Override
    public Parser<? extends Message> parser(int typeId) {
      if (typeId == Network.typeId(HostBeat.getDefaultInstance())) {
        return HostBeat.parser();
      }
      if (typeId == Network.typeId(Flat.getDefaultInstance())) {
        return Flat.parser();
      }
      return typeId == Network.typeId(Contents.getDefaultInstance()) ? Contents.parser() : null;
    }

    @Override
    public void receive(Peer from, Packet packet) {
      events.add(new Got(from, packet));
    }

    @Override
    public void disconnected(Address address) {
      events.add(address);
    }

    @Override
    public void interrupted(Address address, Lane lane) {
      events.add(lane);
    }
  }

  @AfterEach
  void stop() {
    System.clearProperty(HOSTS_FILE);
    ends.forEach(end -> end.clients.close());
    ends.forEach(end -> end.loop.close());
    assertThat(bugs).isEmpty();
  }

  @Test
  void flatBytesArriveAsTheyWereWhenSentWhicheverWayTheyGo() throws Exception {
    var a = new End();
    var b = new End();
    var stamps = new Packet(1, 2, 3, 0, Flat.getDefaultInstance());
    for (int length : new int[] {0, 1, 127, 128, 70_000, 3 << 20, Network.MAX_FLAT_BYTES}) {
      var bytes = new byte[length + 2];
      new Random(length).nextBytes(bytes);
      Packet packet = stamps.withFlat(bytes, 1, length);
      a.run(
          () -> {
            a.network.sendFlat(b.self.address(), stamps, bytes, 1, length);
            Arrays.fill(bytes, (byte) 0);
            a.network.send(b.self.address(), packet);
          });

      for (int way = 0; way < 2; way++) {
        assertThat(new Got(a.self, packet).equals(b.events.poll(30, TimeUnit.SECONDS)))
            .as("%d bytes", length)
            .isTrue();
      }
    }
  }

  @Test
  void packetsOfEverySizeArriveInOrderAndUnknownTypesAreSkipped() throws Exception {
    var a = new End();
    var b = new End();
    var sent = new ArrayList<Packet>();
    for (int size = 1; size < Network.MAX_BODY_BYTES; size *= 3) {
      sent.add(packet(size));
    }
    a.send(b, new Packet(1, 2, 3, 4, Empty.getDefaultInstance()));
    a.run(() -> sent.forEach(packet -> a.network.send(b.self.address(), packet)));
    for (Packet packet : sent) {
      assertThat(b.events.take()).isEqualTo(new Got(a.self, packet));
    }
    b.send(a, packet(5));
    assertThat(a.events.take()).isEqualTo(new Got(b.self, packet(5)));
  }

  @Test
  void aBeatGetsThroughWhileStatesFillTheQueueToItsPeer() throws Exception {
    var a = new End();
    var b = new End();
    var beat = new Packet(1, 2, 3, 0, HostBeat.getDefaultInstance());
    a.run(
        () -> {
          for (int i = 0; i < 60; i++) {
            a.network.send(b.self.address(), packet(1 << 20));
          }
          assertThat(a.counted).contains("packet_dropped_for_slow_peer");
          a.network.send(b.self.address(), beat);
        });
    while (!b.events.take().equals(new Got(a.self, beat))) {
      assertThat(a.events).isEmpty();
    }
    b.send(a, beat);
    assertThat(a.events.take()).isEqualTo(new Got(b.self, beat));
    assertThat(dialled).as("one connection for each lane, used both ways").hasSize(2);
  }

  @Test
  void aDeadPeerIsReportedAndItsSuccessorIsReached() throws Exception {
    var a = new End();
    var b = new End();
    a.send(b, packet(1));
    b.events.take();
    b.loop.close();
    assertThat(a.events.take()).as("the reset").isEqualTo(b.self.address());
    a.send(b, packet(2));
    assertThat(a.events.take()).as("the refusal").isEqualTo(b.self.address());

    var successor = new End(b.self.address().text());
    a.send(successor, packet(3));
    assertThat(successor.events.take()).isEqualTo(new Got(a.self, packet(3)));
  }

  @Test
  void bothEndsMoveFromALinkThatGoesSilentAndNeitherTakesTheOtherForGone() throws Exception {
    var a = new End();
    var b = new End();
    try (var firewall = new Middlebox(b.self.address())) {
      sendUntilHeard(a, firewall.address(), b);
      firewall.forget();
      Object event;
      do {
        a.run(() -> a.network.send(firewall.address(), packet(1)));
        event = a.events.poll(50, TimeUnit.MILLISECONDS);
      } while (event == null);
      assertThat(event).isEqualTo(Lane.DATA);

      a.run(() -> a.network.send(firewall.address(), packet(2)));
      var atB = new ArrayList<>();
      while (!atB.contains(new Got(a.self, packet(2)))) {
        atB.add(b.events.take());
      }
      assertThat(atB).contains(Lane.DATA).doesNotContain(a.self.address());
      b.send(a, packet(3));
      assertThat(a.events.take()).isEqualTo(new Got(b.self, packet(3)));
      assertThat(dialled).hasSize(2);
    }
  }

  @Test
  void aSoundLinkIsKeptThoughNothingAnswersItsPacketsOrOneTakesSeconds() throws Exception {
    var a = new End();
    var unanswering = new End();
    var distant = new End();
    try (var narrow = new Middlebox(distant.self.address())) {
      narrow.throttle();
      a.run(() -> a.network.send(narrow.address(), packet(400_000)));
      do {
        a.send(unanswering, packet(1));
        a.run(() -> a.network.send(narrow.address(), packet(1)));
      } while (distant.events.poll(50, TimeUnit.MILLISECONDS) == null);

      assertThat(dialled).hasSize(2);
      assertThat(a.events).isEmpty();
    }
  }

  @Test
  void aHostThatStopsKeepsNoBufferForTheLinksThatItWouldDialNext() throws Exception {
    var a = new End();
    var b = new End();
    a.send(b, packet(1));
    b.events.take();
    a.loop.close();
    assertThat(a.network.queuedBytes()).isZero();
  }

  @Test
  void aPeerFirstDialledByAnotherNameIsStillReachedAfterItRestarts() throws Exception {
    var a = new End();
    var b = new End();
    var alias = new Address(b.self.address().text().replace("127.0.0.1", "localhost"));
    a.run(() -> a.network.send(alias, packet(1)));
    b.events.take();
    b.send(a, packet(2));
    assertThat(a.events.take()).isEqualTo(new Got(b.self, packet(2)));
    b.loop.close();
    assertThat(a.events.take()).isEqualTo(alias);

    var successor = new End(b.self.address().text());
    a.send(successor, packet(3));
    assertThat(successor.events.take()).isEqualTo(new Got(a.self, packet(3)));
  }

  @Test
  void aPeerThatDialledTwiceIsAnsweredOnTheLinkThatItUses() throws Exception {
    var b = new End();
    var a = new End();
    var alias = new Address(b.self.address().text().replace("127.0.0.1", "localhost"));
    for (Address name : List.of(alias, b.self.address())) {
      a.run(() -> a.network.send(name, packet(1)));
      b.events.take();
    }
    Channel first = dialled.take();
    a.run(() -> first.config().setAutoRead(false));

    b.send(a, packet(2));
    assertThat(a.events.poll(20, TimeUnit.SECONDS)).isEqualTo(new Got(b.self, packet(2)));
  }

  @Test
  void anIdleLinkClosesWithoutLossOrReport() throws Exception {
    var a = new End();
    var b = new End();
    for (int round = 1; round <= 50; round++) {
      a.send(b, packet(round));
      assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(round)));
      b.send(a, packet(round));
      a.run(() -> List.of(1, 2, 3).forEach(_ -> a.network.sweep()));
      assertThat(a.events.take()).isEqualTo(new Got(b.self, packet(round)));
    }
  }

  @Test
  void whatIsQueuedForAPeerThatDoesNotReadIsBounded() throws Exception {
    var a = new End();
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = new Address("127.0.0.1:" + deaf.getLocalPort());
      for (int i = 0; i < 100; i++) {
        a.run(() -> a.network.send(address, packet(1 << 20)));
      }
      assertThat(a.counted).contains("packet_dropped_for_slow_peer");
      var b = new End();
      a.send(b, packet(1));
      assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(1)));
    }
  }

  @Test
  void aClientIsServedOnTheSamePortUntilItsFrameIsTooLarge() throws Exception {
    try (Socket socket = connect(new End(), "TNC1")) {
      var out = new DataOutputStream(socket.getOutputStream());
      byte[] request = Request.newBuilder().setId(7).build().toByteArray();
      out.writeInt(request.length);
      out.write(request);
      assertThat(Response.parseFrom(frame(socket)).getId()).isEqualTo(7);

      out.writeInt(Limits.FRAME_BYTES + 1);
      assertThat(Response.parseFrom(frame(socket)).getFailure().getCode())
          .isEqualTo(ErrorCode.TOO_LARGE);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void requestsSentWhileAConnectionChangesLoopsAreAllAnsweredInOrder() throws Exception {
    var end = new End();
    for (int connection = 0; connection < MAX_CALLERS; connection++) {
      try (Socket socket = connect(end, "TNC1")) {
        socket.setTcpNoDelay(true);
        var out = new DataOutputStream(socket.getOutputStream());
        for (int id = 1; id <= 500; id++) {
          byte[] request = Request.newBuilder().setId(id).build().toByteArray();
          out.writeInt(request.length);
          out.write(request);
        }
        for (int id = 1; id <= 500; id++) {
          assertThat(Response.parseFrom(frame(socket)).getId()).isEqualTo(id);
        }
      }
    }
  }

  @Test
  void anUnknownFormatIsRefusedByName() throws Exception {
    var end = new End();
    try (Socket host = connect(end, "TNH9");
        Socket client = connect(end, "TNC2")) {
      assertThat(LinkHello.parseFrom(frame(host)).getRefusal()).contains("TNH9", "TNH1");
      assertThat(Response.parseFrom(frame(client)).getFailure().getMessage())
          .contains("TNC2", "TNC1");
    }
  }

  @Test
  void aClientPastTheLimitIsToldSoAndHostsStillGetIn() throws Exception {
    var full = new End();
    var clients = new ArrayList<Socket>();
    for (int i = 0; i <= MAX_CALLERS; i++) {
      Socket client = connect(full, "TNC1");
      clients.add(client);
      client.getOutputStream().write(new byte[4]);
      assertThat(Response.parseFrom(frame(client)).getFailure().getMessage())
          .isEqualTo(i < MAX_CALLERS ? "" : "this port has its limit of 8 connections");
    }
    var other = new End();
    other.send(full, packet(1));
    assertThat(full.events.take()).isEqualTo(new Got(other.self, packet(1)));
    for (Socket client : clients) {
      client.close();
    }
  }

  @Test
  void connectionsThatSayNothingMakeRoomForOneThatSpeaks() throws Exception {
    var end = new End();
    var mute = new ArrayList<Socket>();
    for (int i = 0; i < 3 * MAX_CALLERS; i++) {
      mute.add(connect(end, ""));
    }
    try (Socket client = connect(end, "TNC1")) {
      ask(client, Request.newBuilder().setId(7));
      assertThat(Response.parseFrom(frame(client)).getId()).isEqualTo(7);
    }
    assertThat(mute.getFirst().getInputStream().read()).isEqualTo(-1);
    for (Socket socket : mute) {
      socket.close();
    }
  }

  @Test
  void connectionsThatSpeakButShowNoCertificateMakeRoomToo() throws Exception {
    var end = new End();
    callersOweProof = true;
    var strangers = new ArrayList<Socket>();
    for (int i = 0; i < 3 * MAX_CALLERS; i++) {
      strangers.add(connect(end, "T"));
      end.run(() -> {});
    }
    assertThat(strangers.getFirst().getInputStream().read()).isEqualTo(-1);
    var other = new End();
    other.send(end, packet(1));
    assertThat(end.events.take()).isEqualTo(new Got(other.self, packet(1)));
    assertThat(end.counted).doesNotContain("connection_refused_at_limit");
    for (Socket socket : strangers) {
      socket.close();
    }
  }

  @Test
  void aPacketThatDoesNotParseIsPassedOverAndItsLinkKept() throws Exception {
    var a = new End();
    var b = new End();
    a.send(b, new Packet(1, 2, 3, 4, Contents.newBuilder().setUnknownFields(nested(101)).build()));
    a.send(b, packet(1));
    assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(1)));
  }

  @Test
  void aClientsUnknownFieldsGoNoFurther() throws Exception {
    try (Socket client = connect(new End(), "TNC1")) {
      var write = Write.newBuilder().setUnknownFields(nested(99));
      ask(client, Request.newBuilder().setWrite(write).setUnknownFields(nested(100)));
      assertThat(Response.parseFrom(frame(client)).hasFailure()).isFalse();
      assertThat(handled)
          .containsExactly(Request.newBuilder().setWrite(Write.getDefaultInstance()).build());
    }
  }

  private static UnknownFieldSet nested(int depth) {
    var fields = UnknownFieldSet.newBuilder();
    if (depth > 0) {
      fields.addField(999, UnknownFieldSet.Field.newBuilder().addGroup(nested(depth - 1)).build());
    }
    return fields.build();
  }

  @Test
  void whileTheCoreIsStuckWritesAreRefusedAndARenewalIsNot() throws Exception {
    var end = new End();
    var stuck = new CompletableFuture<Void>();
    try (Socket client = connect(end, "TNC1")) {
      ask(client, Request.newBuilder().setId(1));
      frame(client);
      end.loop.execute(stuck::join);
      var write = Write.newBuilder().setState(ByteString.copyFrom(new byte[1 << 20]));
      for (int id = 2; id < 40; id++) {
        ask(client, Request.newBuilder().setId(id).setWrite(write));
      }
      ask(client, Request.newBuilder().setId(40).setRenew(SessionRef.getDefaultInstance()));
      assertThat(Response.parseFrom(frame(client)).getFailure().getCode())
          .isEqualTo(ErrorCode.OVERLOADED);
      stuck.complete(null);
      Response answer;
      do {
        answer = Response.parseFrom(frame(client));
      } while (answer.getId() != 40);
      assertThat(answer.hasFailure()).isFalse();
    } finally {
      stuck.complete(null);
    }
  }

  @Test
  void aNameIsFollowedWhenItAppearsLateAndWhenItMovesFromAHostThatIsSilent() throws Exception {
    var a = new End();
    var old = new End("127.0.0.2:0");
    int port = Endpoints.parse(old.self.address()).getPort();
    var successor = new End("127.0.0.3:" + port);
    var name = new Address("moving.test:" + port);
    name("");
    a.run(() -> a.network.send(name, packet(1)));
    assertThat(a.events.take()).isEqualTo(name);

    name("127.0.0.2 moving.test");
    sendUntilHeard(a, name, old);
    name("127.0.0.3 moving.test");
    sendUntilHeard(a, name, successor);
  }

  @Test
  void aDialThatHangsIsGivenUpOnceItsNameHasMoved() throws Exception {
    var a = new End();
    int port = Endpoints.parse(new End("127.0.0.2:0").self.address()).getPort();
    var successor = new End("127.0.0.3:" + port);
    var name = new Address("hanging.test:" + port);
    name("127.0.0.2 hanging.test");
    handshakesHang = true;
    a.run(() -> a.network.send(name, packet(1)));
    Channel hanging = dialled.take();
    a.run(() -> handshakesHang = false);

    name("127.0.0.3 hanging.test");
    sendUntilHeard(a, name, successor);
    assertThat(hanging.isOpen()).isFalse();
  }

  @Test
  void aNameWithSeveralAddressesLeadsToEachHostInTurn() throws Exception {
    var a = new End("127.0.0.2:0");
    int port = Endpoints.parse(a.self.address()).getPort();
    var others = List.of(new End("127.0.0.4:" + port), new End("127.0.0.5:" + port));
    name("127.0.0.2 all.test\n127.0.0.3 all.test\n127.0.0.4 all.test\n127.0.0.5 all.test");
    for (End other : others) {
      sendUntilHeard(a, new Address("all.test:" + port), other);
    }
  }

  @Test
  void aCallFromALaterReleaseIsNotAnsweredAsDone() throws Exception {
    try (Socket client = connect(new End(), "TNC1")) {
      // The id 7, and an empty message in field 15.
      client.getOutputStream().write(new byte[] {0, 0, 0, 4, 8, 7, 15 << 3 | 2, 0});
      Response answer = Response.parseFrom(frame(client));
      assertThat(answer.getId()).isEqualTo(7);
      assertThat(answer.getFailure().getMessage()).contains("does not know the call", "15");
    }
  }

  @Test
  void aLinkUnderAReplacedCertificateIsDialledAgainAndNobodySeesAFailure() throws Exception {
    var a = new End();
    var b = new End();
    a.send(b, packet(1));
    assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(1)));
    renewed = true;
    a.run(a.network::sweep);
    dialled.take().closeFuture().await();
    a.send(b, packet(2));
    assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(2)));
    assertThat(dialled).hasSize(1);
    assertThat(a.events).isEmpty();
  }

  @Test
  void hostsThatDialEachOtherAtOnceSettleOnOneLink() throws Exception {
    var a = new End();
    var b = new End();
    // Neither loop can accept until both have begun to dial.
    a.run(
        () -> {
          a.network.send(b.self.address(), packet(1));
          b.send(a, packet(1));
        });
    List<Channel> both = List.of(dialled.take(), dialled.take());
    // Links that are not used are closed at their third sweep.
    for (int sweep = 0; sweep < 3; sweep++) {
      assertThat(b.events.take()).isEqualTo(new Got(a.self, packet(1)));
      assertThat(a.events.take()).isEqualTo(new Got(b.self, packet(1)));
      List.of(a, b).forEach(end -> end.run(end.network::sweep));
      a.send(b, packet(1));
      b.send(a, packet(1));
    }
    while (both.stream().allMatch(Channel::isOpen)) {
      List.of(a, b).forEach(end -> end.run(end.network::sweep));
      a.send(b, packet(1));
      b.send(a, packet(1));
      assertThat(List.of(a.events.take(), b.events.take())).allMatch(Got.class::isInstance);
    }
    assertThat(both).anyMatch(Channel::isOpen);
  }

  @Test
  void httpIsPointedToTheOtherPort() throws Exception {
    try (Socket socket = connect(new End(), "GET / HTTP/1.1\r\n\r\n")) {
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 400")
          .contains("--http");
    }
  }

  /** Each size has bytes of its own, so a packet that shared a reused buffer would show it. */
  private static Packet packet(int size) {
    var state = new byte[size];
    new Random(size).nextBytes(state);
    var body = Contents.newBuilder().setState(ByteString.copyFrom(state)).build();
    return new Packet(-1, 2, size, -Side.CONTROL.callId(size), body);
  }

  /** The JVM has chosen its own resolver by now, so only Tenure's look-ups see this file. */
  private void name(String hosts) throws IOException {
    System.setProperty(HOSTS_FILE, Files.writeString(folder.resolve("hosts"), hosts).toString());
  }

  private static void sendUntilHeard(End from, Address name, End to) throws InterruptedException {
    do {
      from.run(() -> from.network.send(name, packet(1)));
    } while (to.events.poll(50, TimeUnit.MILLISECONDS) == null);
  }

  private static void ask(Socket client, Request.Builder request) throws IOException {
    var out = new DataOutputStream(client.getOutputStream());
    out.writeInt(request.build().getSerializedSize());
    request.build().writeTo(out);
  }

  private static Socket connect(End end, String format) throws IOException {
    var socket = new Socket();
    socket.connect(Endpoints.resolve(end.self.address()));
    socket.getOutputStream().write(format.getBytes(US_ASCII));
    return socket;
  }

  private static byte[] frame(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }
}
