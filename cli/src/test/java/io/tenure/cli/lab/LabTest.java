package io.tenure.cli.lab;

import static io.tenure.protocol.wire.ErrorCode.INVALID;
import static io.tenure.protocol.wire.ErrorCode.NOT_FOUND;
import static io.tenure.protocol.wire.ErrorCode.NOT_JOINED;
import static io.tenure.protocol.wire.ErrorCode.OWNED;
import static io.tenure.protocol.wire.ErrorCode.STALE_EPOCH;
import static io.tenure.protocol.wire.ErrorCode.TOO_LARGE;
import static io.tenure.protocol.wire.ErrorCode.UNAVAILABLE;
import static io.tenure.protocol.wire.ErrorCode.UNKNOWN;
import static io.tenure.protocol.wire.ErrorCode.WRONG_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Main;
import io.tenure.cli.Patience;
import io.tenure.cli.lab.HttpGameServer.Held;
import io.tenure.host.lab.Slowness;
import io.tenure.host.status.Status;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The product end to end: real processes, sockets and disks, driven over HTTP. */
class LabTest {
  private static final String TOPOLOGY =
      """
      clusters:
        use: {hosts: 4, racks: 4}
        deu: {hosts: 3, racks: 3}
        jpn: {hosts: 1}
      joined: [use, deu]
      rtt: azure
      shards: 8
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 3, survive: rack, rules: [at most 1 per rack]}
        escrow: {replicas: 3, survive: cluster, rules: [at most 1 per rack]}
      """;
  private static final Map<String, Object> CREATE = Map.of("create", true);
  private static final Map<String, Object> WAIT = Map.of("ifOwned", "wait");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path folder;

  private static Path topology;
  private static Lab lab;

  @BeforeAll
  static void up() throws IOException {
    topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder, _ -> {});
  }

  @AfterAll
  static void down() {
    Lab.open(folder).close();
    assertThat(lab.hosts()).noneMatch(HostProcess::isAlive);
  }

  /** So that one test's fault is over before the next one's begins. */
  @BeforeEach
  void mended() {
    new Founding(
            Topology.read(topology),
            lab.hosts(),
            HostProcess::isAlive,
            new Patience(Duration.ofMinutes(1)),
            _ -> {})
        .run();
  }

  @Test
  void anObjectHasOneOwnerAndFollowsItsPlayer() {
    String id = "guild/Zoë +1";
    try (var east = new HttpGameServer(lab.host("use/h1"), "east-1");
        var europe = new HttpGameServer(lab.host("deu/h2"), "europe-1")) {
      assertThat(refusal(() -> east.activate("inventory", id, Map.of()))).isEqualTo(NOT_FOUND);
      assertThat(refusal(() -> east.activate("inventry", id, CREATE))).isEqualTo(INVALID);
      Held first = east.activate("inventory", id, CREATE);
      assertThat(first.grant().get("created").booleanValue()).isTrue();
      assertThat(east.write(first, 1, "sword")).isEqualTo(east.write(first, 1, "sword"));
      assertThat(refusal(() -> east.write(first, 1, "shield"))).isEqualTo(WRONG_VERSION);
      assertThat(east.call("read", first).get("state").asString()).isEqualTo("c3dvcmQ=");
      assertThat(refusal(() -> europe.activate("inventory", id, CREATE))).isEqualTo(OWNED);

      east.call("release", first);
      Held second = europe.activate("inventory", id, Map.of());
      assertThat(second.state()).isEqualTo("sword");
      assertThat(second.epoch()).isGreaterThan(first.epoch());
      assertThat(refusal(() -> east.write(first, 2, "late"))).isEqualTo(STALE_EPOCH);
    }
  }

  @Test
  void anotherClusterDoesNotSayThatASessionHasEnded() {
    HostClient own = lab.host("use/h1").client();
    HostClient other = lab.host("deu/h1").client();
    var opened = HttpGameServer.repeat(() -> own.post("/v1/sessions", Map.of(), Map.class));
    String path = "/v1/sessions/" + opened.get("session");

    assertThat(refusal(() -> other.delete(path, Map.class))).isEqualTo(UNAVAILABLE);
    assertThat(refusal(() -> other.post(path + "/end", Map.of(), Map.class)))
        .isEqualTo(UNAVAILABLE);
    HttpGameServer.repeat(() -> own.delete(path, Map.class));
  }

  @Test
  void opensASessionOnlyInTheGroupThatIsNamed() {
    HostClient host = lab.host("use/h1").client();
    Object ours = host.get("/v1/status", Map.class).get("group");

    assertThat(refusal(() -> openIn(host, "other"))).isEqualTo(UNAVAILABLE);
    assertThat(refusal(() -> openIn(host, "My group"))).isEqualTo(ErrorCode.INVALID);
    assertThat(HttpGameServer.repeat(() -> openIn(host, ours)).get("mintPrefix"))
        .asString()
        .startsWith("~" + ours + "-");
  }

  private static Map<?, ?> openIn(HostClient host, Object group) {
    return host.post("/v1/sessions", Map.of("group", group), Map.class);
  }

  @Test
  void refusesAClaimThatIsOlderThanItsPrimary() {
    HostClient host = lab.host("use/h1").client();
    var lease = HttpGameServer.repeat(() -> host.post("/v1/sessions", Map.of(), Map.class));
    Object session = lease.get("session");
    var old = Map.of("session", session, "request", 1, "position", "1");
    var recent = Map.of("session", session, "request", 1, "position", lease.get("position"));

    for (String path : List.of("inventory/absent/activate", "inventory")) {
      assertThatThrownBy(() -> host.post("/v1/objects/" + path, old, Map.class))
          .hasMessageContaining("late copy");
    }
    var minted = HttpGameServer.repeat(() -> host.post("/v1/objects/inventory", recent, Map.class));
    assertThat(minted.get("created")).isEqualTo(true);
  }

  @Test
  void reservesMintsPrefetchesAndSavesAsItReleases() {
    try (var east = new HttpGameServer(lab.host("use/h2"), "east-3");
        var europe = new HttpGameServer(lab.host("deu/h1"), "europe-3")) {
      east.send("escrow/reserve", Map.of("request", 1));
      assertThat(east.mint("escrow").grant().get("created").booleanValue()).isTrue();

      var funded = east.send("escrow", Map.of("request", 2, "state", "Y29pbnM="));
      assertThat(funded.get("version").intValue()).isEqualTo(1);
      String id = funded.get("id").asString();
      europe.send("escrow/" + id + "/prefetch", Map.of());
      String epoch = funded.get("epoch").asString();
      east.send(
          "escrow/" + id + "/write",
          Map.of("epoch", epoch, "version", 2, "state", "c3dvcmQ=", "release", true));
      assertThat(europe.activate("escrow", id, Map.of()).state()).isEqualTo("sword");
    }
  }

  @Test
  void aMintedObjectHoldsTheLargestStateUntilItIsDeleted() {
    try (var east = new HttpGameServer(lab.host("use/h2"), "east-2");
        var europe = new HttpGameServer(lab.host("deu/h1"), "europe-2")) {
      Held minted = east.mint("escrow");
      String id = minted.grant().get("id").asString();
      String largest = "x".repeat(Limits.STATE_BYTES);
      assertThat(refusal(() -> east.write(minted, 1, largest + "x"))).isEqualTo(TOO_LARGE);
      east.write(minted, 1, largest);
      east.call("release", minted);

      Held moved = europe.activate("escrow", id, Map.of());
      assertThat(moved.state()).isEqualTo(largest);
      europe.call("delete", moved);
      assertThat(refusal(() -> east.activate("escrow", id, Map.of()))).isEqualTo(NOT_FOUND);
    }
  }

  @Test
  void ownersGoOnSavingWhenTheLeaderIsKilled() {
    lab.start(savesGoOnWithoutTheLeader("killed", lab::kill));
  }

  @Test
  void ownersGoOnSavingWhenTheLeaderIsPaused() {
    lab.resume(savesGoOnWithoutTheLeader("paused", lab::pause));
  }

  @Test
  void aSickHostIsLateByAtLeastWhatWasAskedAndStillRight() {
    try (var europe = new HttpGameServer(lab.host("deu/h1"), "europe-sick")) {
      Held held = europe.activate("inventory", "sick", CREATE);
      int version = 0;
      for (var sick : List.of(new Slowness(60, 0, 0, 1000, 0.5), new Slowness(0, 60, 5, 50, 1))) {
        List.of("deu/h1", "deu/h2", "deu/h3").forEach(host -> lab.slow(host, sick));
        long began = System.nanoTime();
        europe.write(held, ++version, "slowly");
        assertThat(Duration.ofNanos(System.nanoTime() - began).toMillis()).isGreaterThan(59);
      }
      assertThat(europe.call("read", held).get("version").intValue()).isEqualTo(version);
    } finally {
      lab.heal();
    }
  }

  @Test
  void acrossACutAnObjectIsRefusedAndNeverCreatedAgain() {
    try (var east = new HttpGameServer(lab.host("use/h1"), "east-3");
        var europe = new HttpGameServer(lab.host("deu/h1"), "europe-3")) {
      Held held = east.activate("inventory", "cut", CREATE);
      east.write(held, 1, "before");
      lab.cut(List.of("use"), List.of("deu"), false);
      try {
        east.write(held, 2, "during");
        east.call("release", held);
        assertThat(refusal(() -> europe.activateOnce("inventory", "cut", 100, CREATE)))
            .isIn(UNAVAILABLE, UNKNOWN);
        assertThat(statusText()).containsPattern("deu +joined, DARK");
      } finally {
        lab.heal();
      }
      assertThat(europe.activate("inventory", "cut", WAIT).state()).isEqualTo("during");
    }
  }

  @Test
  void theWholeGroupRestartsFromItsDisks() {
    try (var east = new HttpGameServer(lab.host("use/h3"), "east-4")) {
      for (String id : ids("restart")) {
        east.write(east.activate("inventory", id, CREATE), 1, id);
      }
    }
    lab.close();
    lab = Lab.temporary(topology, folder, _ -> {});
    try (var europe = new HttpGameServer(lab.host("deu/h3"), "europe-4")) {
      for (String id : ids("restart")) {
        assertThat(europe.activate("inventory", id, WAIT).state()).isEqualTo(id);
      }
    }
  }

  @Test
  void aClusterThatIsNotJoinedIsListedAndNotReady() {
    assertThat(statusText())
        .containsPattern("use +joined +1 +4/4")
        .containsPattern("deu +joined +1 +3/3")
        .containsPattern("jpn +unjoined");
    assertThat(refusal(() -> lab.host("jpn/h1").client().get("/health", Map.class)))
        .isEqualTo(NOT_JOINED);
  }

  /** Returns the host that was dealt the fault. */
  private static String savesGoOnWithoutTheLeader(String prefix, Consumer<String> fault) {
    Status status = lab.host("use/h1").client().get("/v1/status", Status.class);
    String leader =
        status.clusters().stream()
            .filter(cluster -> cluster.name().equals("use"))
            .map(cluster -> "use/" + cluster.leader())
            .findAny()
            .orElseThrow();
    try (var east =
        new HttpGameServer(lab.host(leader.equals("use/h1") ? "use/h2" : "use/h1"), prefix)) {
      List<Held> held =
          ids(prefix).stream().map(id -> east.activate("inventory", id, CREATE)).toList();
      held.forEach(object -> east.write(object, 1, "before"));
      fault.accept(leader);
      for (Held object : held) {
        assertThat(east.call("read", object).get("state").asString()).isEqualTo("YmVmb3Jl");
        assertThat(east.write(object, 2, "after").get("version").intValue()).isEqualTo(2);
      }
    }
    return leader;
  }

  private static List<String> ids(String prefix) {
    return IntStream.range(0, 12).mapToObj(i -> prefix + i).toList();
  }

  private static String statusText() {
    String[] args = {"status", "--host", lab.host("use/h1").http()};
    var text = new StringWriter();
    assertThat(Main.commandLine(args).setOut(new PrintWriter(text)).execute(args)).isZero();
    return text.toString();
  }

  private static ErrorCode refusal(Runnable call) {
    return catchThrowableOfType(CommandFailure.class, call::run).code();
  }
}
