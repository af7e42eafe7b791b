package io.tenure.cli.guard;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many callers ask a real host for one large state at once, and leave their answers unread. */
class ReadBurstTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      heap: 256MiB
      classes:
        world: {replicas: 1, survive: rack}
      """;
  private static final int CALLERS = 800;

  /** So many of the largest states pass the bound on what a host leaves unsent. */
  private static final int MOST_UNREAD = 80;

  /** A caller that has taken nothing for so long is cut off, and its room goes to the next. */
  private static final Duration CUT_OFF = Duration.ofSeconds(10);

  private final List<Socket> callers = new ArrayList<>();
  private Lab lab;
  private LabHost host;
  private Tenure game;
  private Owned other;
  private long firstAskedNanos;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {});
    host = lab.host("use/h1");
    game = Tenure.connect(host.address());
    game.activate("world", "big", Claim.FAIL.orCreate()).write(new byte[Limits.STATE_BYTES]);
    other = game.activate("world", "other", Claim.FAIL.orCreate());
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket caller : callers) {
      caller.close();
    }
    try (Lab _ = lab) {
      game.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/look", "?state"})
  void overHttp(String call) throws IOException {
    burst(
        host.http(),
        "",
        ("GET /v1/objects/world/big" + call + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));

    var statuses = new ArrayList<String>();
    for (Socket caller : callers) {
      statuses.add(new String(caller.getInputStream().readNBytes(12), US_ASCII));
    }

    assertBounded(statuses, "HTTP/1.1 200", "HTTP/1.1 429");
  }

  @Test
  void overTheBinaryPort() throws IOException {
    byte[] look =
        Request.newBuilder().setId(1).setLook(Requests.name("world", "big")).build().toByteArray();
    ByteBuffer request = ByteBuffer.allocate(4 + look.length);
    burst("//" + host.address(), "TNC1", request.putInt(look.length).put(look).array());

    var outcomes = new ArrayList<String>();
    for (Socket caller : callers) {
      var in = new DataInputStream(caller.getInputStream());
      int length = in.readInt();
      outcomes.add(
          length > Limits.STATE_BYTES
              ? "served"
              : Response.parseFrom(in.readNBytes(length)).getFailure().getCode().name());
    }

    assertBounded(outcomes, "served", "OVERLOADED");
  }

  /** Half come at once, to fill the heap, and half in a stream, to fill the sockets' buffers. */
  private void burst(String url, String greeting, byte[] request) throws IOException {
    URI port = URI.create(url);
    while (callers.size() < CALLERS) {
      var caller = new Socket(port.getHost(), port.getPort());
      caller.setSoTimeout(60_000);
      caller.getOutputStream().write(greeting.getBytes(US_ASCII));
      callers.add(caller);
    }
    firstAskedNanos = System.nanoTime();
    for (int n = 0; n < CALLERS; n++) {
      callers.get(n).getOutputStream().write(request);
      if (n >= CALLERS / 2 && n % 4 == 0) {
        other.write(new byte[64 << 10]);
      }
    }
  }

  private void assertBounded(List<String> outcomes, String served, String overloaded) {
    int turnovers = (int) ((System.nanoTime() - firstAskedNanos) / CUT_OFF.toNanos());
    assertThat(outcomes).containsOnly(served, overloaded);
    assertThat(Collections.frequency(outcomes, served)).isLessThan((1 + turnovers) * MOST_UNREAD);
    other.write(new byte[Limits.STATE_BYTES]);
  }
}
