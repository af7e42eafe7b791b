package io.tenure.cli.guard;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.cli.HostClient;
import io.tenure.host.net.Endpoints;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Write;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;
import net.jqwik.api.statistics.Statistics;

/**
 * No request stops a host. Each is a good one, by a session that holds an object, with a few things
 * spoilt. For a longer run: {@code -Djqwik.tries.default=100000}.
 */
class HostFuzzTest {
  /** A call may rightly wait for a minute. The host goes on with it, and the test moves on. */
  private static final int PATIENCE_MS = 50;

  private static final List<String> CALLS =
      """
      POST /v1/sessions {"label":"a"}
      POST /v1/sessions/$S/renew
      DELETE /v1/sessions/$S
      POST /v1/objects/$C/$I/activate {"session":"$S","request":$R,"create":true,"ifOwned":"take","waitMs":9,"acceptLoss":false}
      POST /v1/objects/$C {"session":"$S","request":$R}
      POST /v1/objects/$C/$I/write {"session":"$S","epoch":"$E","version":1,"state":"AAAA"}
      POST /v1/objects/$C/$I/read {"session":"$S","epoch":"$E"}
      POST /v1/objects/$C/$I/release {"session":"$S","epoch":"$E"}
      POST /v1/objects/$C/$I/delete {"session":"$S","epoch":"$E"}
      GET /v1/objects/$C/$I?state=true&placement=true
      GET /v1/catalog/$C
      GET /v1/catalog/$C/page?seat=1&hash=0&end=4294967296&cursor=0&rereads&states=true&directory=false
      POST /v1/catalog/$C {"objects":[{"id":"i$R","state":"AAAA","version":2,"home":"use"}]}
      POST /v1/config {"clusters":["use","deu"],"after":1,"comment":"c","strand":false,"dryRun":true}
      POST /v1/config {"clusters":["use"],"after":0,"classes":{"a":{"survive":"rack"}}}
      POST /v1/config/add {"clusters":["deu"],"comment":"c","dryRun":false}
      POST /v1/config/retire {"clusters":["deu"],"heir":"use","strand":true,"dryRun":false}
      POST /v1/config/abandon {"cluster":"deu","comment":"c","dryRun":false}
      POST /v1/classes {"classes":{"inventory":{"survive":"rack"},"escrow":{"survive":"cluster"},"other":{"replicas":2,"survive":"cluster","rules":["prefer at most 1 per rack","freedisk > 1GiB"],"standbys":{"use":[]}}}}
      GET /v1/config/history
      GET /v1/config/status
      GET /v1/status
      GET /v1/cluster
      POST /v1/cluster/init {"shards":4}
      GET /v1/cluster/recover
      POST /v1/cluster/recover {"lost":["h9"],"rebuild":false}
      POST /v1/drains/r1
      GET /v1/drains/r1
      DELETE /v1/drains/r1
      GET /v1/safe-to-stop/h2
      GET /v1/repair
      POST /v1/repair/throttle {"bytesPerSecond":1048576}
      GET /v1/load
      GET /metrics
      GET /console/console.js
      """
          .lines()
          .toList();

  private Path folder;
  private LocalGroup group;
  private long lastRequest;

  @BeforeProperty
  void start() throws IOException {
    folder = Files.createTempDirectory("fuzz");
    group = new LocalGroup(folder, null, null);
  }

  @AfterProperty
  void stop() throws IOException {
    try {
      assertThat(group.bugs).isEmpty();
      assertThat(group.client(0).get("/v1/config", Map.class).get("clusters")).isNotNull();
    } finally {
      group.close();
      try (var files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  @Property(seed = "1", shrinking = ShrinkingMode.OFF)
  void theBinaryProtocol(@ForAll long seed) throws IOException {
    var mischief = new Mischief(new Random(seed + lastRequest));
    Request request = mischief.pick(requests(hold(mischief)));
    for (int left = mischief.random().nextInt(4); left > 0; left--) {
      request = (Request) mischief.spoil(request);
    }
    byte[] bytes = framed(request);
    Response answer =
        call(
            mischief.random().nextInt(4),
            mischief.random().nextInt(6) == 0 ? mischief.spoilBytes(bytes) : bytes);
    Statistics.collect(
        answer.hasFailure() ? answer.getFailure().getCode() : answer.getAnswerCase());
    requireNoBug(request.getCallCase());
  }

  @Property(seed = "1", shrinking = ShrinkingMode.OFF)
  void http(@ForAll long seed) throws IOException {
    var mischief = new Mischief(new Random(seed + lastRequest));
    String call = mischief.pick(CALLS);
    Hold hold = call.contains("$") ? hold(mischief) : Hold.getDefaultInstance();
    String[] parts =
        (call + " ")
            .replace("$S", "" + hold.getSession())
            .replace("$C", hold.getClassName())
            .replace("$I", hold.getId())
            .replace("$E", "" + hold.getEpoch())
            .replace("$R", "" + ++lastRequest)
            .split(" ", 3);
    String path = parts[1];
    String body = parts[2];
    for (int left = mischief.random().nextInt(3); left > 0; left--) {
      if (body.isBlank() || mischief.random().nextInt(5) == 0) {
        String[] pieces = path.splitWithDelimiters("[/?&=]", -1);
        int at =
            pieces.length - 1 - 2 * mischief.random().nextInt(Math.max(1, pieces.length / 2 - 2));
        pieces[at] = HostClient.encode(mischief.text());
        path = String.join("", pieces);
      } else {
        body = mischief.spoilJson(body);
      }
    }
    String text =
        "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(parts[0], path, body.getBytes(UTF_8).length, body);
    byte[] bytes = text.getBytes(UTF_8);
    String status =
        send(
            mischief.random().nextInt(4),
            mischief.random().nextInt(6) == 0 ? mischief.spoilBytes(bytes) : bytes);
    assertThat(status).matches("|HTTP/1.1 [245]\\d\\d");
    Statistics.collect(status);
    requireNoBug(text);
  }

  private void requireNoBug(Object latest) {
    if (!group.bugs.isEmpty()) {
      throw new AssertionError("a host stopped, at or before " + latest, group.bugs.getFirst());
    }
  }

  /** A new session's claim on one of a few objects, or on a new one. It may have been refused. */
  private Hold hold(Mischief mischief) throws IOException {
    var open = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    long session = call(0, framed(open.build())).getLease().getSession();
    String id = "p" + (mischief.random().nextInt(4) == 0 ? 1 : lastRequest);
    var hold =
        Hold.newBuilder()
            .setClassName(mischief.pick(List.of("inventory", "escrow")))
            .setId(id)
            .setSession(session);
    Response granted =
        call(0, framed(Request.newBuilder().setActivate(claim(hold.build())).build()));
    return hold.setEpoch(granted.getGrant().getEpoch()).build();
  }

  private Activate.Builder claim(Hold hold) {
    return Activate.newBuilder()
        .setClassName(hold.getClassName())
        .setId(hold.getId())
        .setSession(hold.getSession())
        .setRequest(++lastRequest)
        .setCreate(true);
  }

  private List<Request> requests(Hold hold) {
    var session = SessionRef.newBuilder().setSession(hold.getSession());
    var mint = Mint.newBuilder().setClassName(hold.getClassName()).setSession(hold.getSession());
    var write =
        Write.newBuilder().setHold(hold).setVersion(1).setState(ByteString.copyFromUtf8("a"));
    return List.of(
        Request.newBuilder().setActivate(claim(hold).setIfOwned(IfOwned.TAKE).setWaitMs(9)).build(),
        Request.newBuilder().setActivate(claim(hold).setId("new" + lastRequest)).build(),
        Request.newBuilder().setMint(mint.setRequest(++lastRequest)).build(),
        Request.newBuilder().setWrite(write).build(),
        Request.newBuilder().setRead(hold).build(),
        Request.newBuilder().setRelease(hold).build(),
        Request.newBuilder().setDelete(hold).build(),
        Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance()).build(),
        Request.newBuilder().setRenew(session).build(),
        Request.newBuilder().setCloseSession(session).build(),
        Request.newBuilder().setRoutes(Empty.getDefaultInstance()).build());
  }

  private static byte[] framed(Request request) {
    byte[] body = request.toByteArray();
    return ByteBuffer.allocate(8 + body.length)
        .put("TNC1".getBytes(US_ASCII))
        .putInt(body.length)
        .put(body)
        .array();
  }

  /** Empty if no answer came. */
  private Response call(int host, byte[] bytes) throws IOException {
    try (Socket socket = open(Endpoints.resolve(group.hosts.get(host).address()), bytes)) {
      var in = new DataInputStream(socket.getInputStream());
      byte[] length = in.readNBytes(4);
      return length.length < 4 || length[0] != 0
          ? Response.getDefaultInstance()
          : Response.parseFrom(in.readNBytes(ByteBuffer.wrap(length).getInt()));
    } catch (SocketTimeoutException | SocketException unanswered) {
      return Response.getDefaultInstance();
    }
  }

  private String send(int host, byte[] bytes) throws IOException {
    URI url = URI.create(group.hosts.get(host).httpUrl());
    try (Socket socket = open(new InetSocketAddress(url.getHost(), url.getPort()), bytes)) {
      return new String(socket.getInputStream().readNBytes(12), US_ASCII);
    } catch (SocketTimeoutException | SocketException unanswered) {
      return "";
    }
  }

  private static Socket open(InetSocketAddress to, byte[] bytes) throws IOException {
    var socket = new Socket(to.getAddress(), to.getPort());
    socket.setSoTimeout(PATIENCE_MS);
    // A reset leaves no port waiting, of which a long run would use up all.
    socket.setSoLinger(true, 0);
    socket.getOutputStream().write(bytes);
    return socket;
  }
}
