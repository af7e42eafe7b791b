package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sun.net.httpserver.HttpServer;
import io.tenure.archive.files.Archive;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.ObjectName;
import io.tenure.cli.data.Pending;
import io.tenure.cli.data.Visit;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.host.api.PurgeRoutes;
import io.tenure.host.json.Json;
import io.tenure.host.status.AllClusters;
import io.tenure.host.status.HttpAddresses;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups that are kept outside the archive, on real hosts of two groups. */
class ErasureTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack}
      """;

  @TempDir Path folder;

  @Test
  void noRestoreBringsBackAMintedIdOrANameInAnyGroup() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab first = Lab.temporary(topology, folder.resolve("first"), _ -> {});
        Lab second = Lab.temporary(topology, folder.resolve("second"), _ -> {})) {
      String here = " --host " + first.host("use/h1").http();
      String there = " --host " + second.host("use/h1").http();
      String archive = " --archive " + folder.resolve("archive");
      String minted = create(first, "ann", "bob");
      run(0, "backup " + folder.resolve("plain") + here);
      create(second, "bob");
      run(0, "backup " + folder.resolve("namesake") + there);
      history(true, here);
      run(0, "backup " + folder.resolve("with-history") + here);
      awaitSettled(first);
      Path silent =
          Files.writeString(
              folder.resolve("silent.yaml"), "inventory: {replicas: 1, survive: rack}");
      assertThat(run(1, "class apply " + silent + here))
          .contains("would lose its history", "--force");
      history(false, here);
      run(0, "history erase inventory/bob inventory/" + minted + here + archive);
      run(0, "history erase inventory/bob" + here + archive);
      create(first, "bob");
      run(0, "backup " + folder.resolve("later") + here);

      assertThat(restore(1, "namesake", there + archive)).contains("third group", "inventory/bob");
      run(0, "object show inventory/bob" + there);
      assertThat(restore(1, "plain", here)).contains("has erased objects", "--archive");
      assertThat(restore(1, "plain", there)).contains("another group", "--revive-erased");
      assertThat(restore(1, "later", there)).contains("has erased objects");
      assertThat(restore(1, "with-history", there)).contains("another group", "--revive-erased");
      restore(0, "with-history", there + " --dry-run --revive-erased");
      assertThat(restore(0, "later", there + archive + " --dry-run"))
          .contains("0 objects have been erased");
      // With no list, the tombstones still keep both erased objects out.
      assertThat(restore(0, "plain", here + " --revive-erased --dry-run --json"))
          .contains("\"broughtBack\":0");
      assertThat(restore(0, "plain", here + " --revive-erased")).contains("1 objects restored");
      for (String group : new String[] {here, there}) {
        assertThat(restore(0, "with-history", group + archive)).contains("1 objects restored");
        run(0, "object show inventory/ann" + group);
        assertThat(run(1, "object show inventory/bob" + group)).contains("NOT_FOUND");
        assertThat(run(1, "object show inventory/" + minted + group)).contains("NOT_FOUND");
      }

      // The second group has no tombstone to mark a new Bob with.
      create(second, "bob");
      run(0, "backup " + folder.resolve("anew") + there);
      assertThat(restore(1, "anew", there + archive)).contains("inventory/bob", "--revive-erased");
      run(0, "object show inventory/bob" + there);
      restore(0, "anew", there + archive + " --revive-erased");
      run(0, "object show inventory/bob" + there);

      // No archive lists what a game erases, so only the tombstone makes this one unsure.
      String both = archive + " --archive " + folder.resolve("theirs");
      try (var visit = new Visit(first.host("use/h1").client(), ObjectName.parse("inventory/cy"))) {
        visit.erase();
      }
      run(0, "history erase inventory/di --archive " + folder.resolve("theirs") + there);
      run(0, "object delete inventory/bob" + there);
      create(second, "cy");
      run(0, "backup " + folder.resolve("with-cy") + there);
      assertThat(restore(1, "with-cy", here + both)).contains("inventory/cy", "--revive-erased");
      // Here the option only stands in for the second group's list.
      assertThat(restore(1, "with-cy", here + archive + " --revive-erased"))
          .contains("inventory/cy", "--ids", "--force");
      assertThat(restore(0, "with-cy", here + archive + " --revive-erased --force"))
          .contains("inventory/cy", "--ids");
      run(1, "object show inventory/cy" + here);
      Path cy = Files.writeString(folder.resolve("ids"), "inventory/cy");
      restore(0, "with-cy", here + " --revive-erased --force --ids " + cy);
      run(0, "object delete inventory/cy" + here);
      restore(0, "with-cy", here + both + " --revive-erased");
      run(0, "object show inventory/cy" + here);

      // A closed group is judged as an open one is.
      var unfinished = Map.of("backup", "another", "era", 0);
      first.host("use/h1").client().post("/v1/restore", unfinished, Map.class);
      assertThat(restore(1, "with-cy", here + both + " --force"))
          .contains("inventory/cy", "--revive-erased");
      assertThat(restore(0, "with-cy", here + archive + " --revive-erased --force"))
          .contains("inventory/cy", "--ids");
      run(1, "object show inventory/cy" + here);
    }
  }

  @Test
  void namesFromAWindowsListAreRefusedAndACutOffRetiredClusterIsAwaited() throws Exception {
    String two =
        TOPOLOGY
            .replace("{use: {hosts: 1}}", "{use: {hosts: 1}, deu: {hosts: 1}}")
            .replace("[use]", "[use, deu]");
    Path topology = Files.writeString(folder.resolve("lab.yaml"), two);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host("use/h1").http();
      String erase = "history erase --archive " + folder.resolve("archive") + host;
      assertThat(run(2, erase + " inventory/ann\r")).contains("carriage return");
      assertThat(run(2, erase + " \uFEFFinventory/ann")).contains("byte-order mark");
      assertThat(run(2, "object delete inventory/ann\r" + host)).contains("carriage return");

      run(0, "config retire deu --wait" + host);
      run(0, "lab kill deu/h1 --dir " + folder.resolve("lab"));
      assertThat(run(1, erase + " inventory/ann --timeout 20s")).contains("not yet erased");
      run(0, erase + " inventory/ann --timeout 90s --switched-off deu");

      var erasing = new FutureTask<>(() -> run(0, erase + " inventory/bob --timeout 90s"));
      Thread.startVirtualThread(erasing);
      Archive archive = Archive.open(folder.resolve("archive").toString());
      Await.until(
          () -> assertThat(assertDoesNotThrow(archive::erasures).has("inventory", "bob")).isTrue());
      for (String step : List.of("kill use/h1", "start use/h1", "start deu/h1")) {
        run(0, "lab " + step + " --dir " + folder.resolve("lab"));
      }
      assertThat(erasing.get()).as("its own host restarted").contains("erased from 2 hosts");
    }
  }

  @Test
  void anIdThatIsErasedBeforeItIsMintedKeepsItsHistory() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace("4s", "60s"));
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      String host = " --host " + lab.host("use/h1").http();
      String archive = " --archive " + folder.resolve("archive");
      history(true, host);
      awaitSettled(lab);
      Thread archiver =
          Thread.startVirtualThread(() -> run(0, "archive " + folder.resolve("archive") + host));
      try {
        Await.until(() -> run(0, "history show inventory/ann" + archive));
        HostClient game = lab.host("use/h1").client();
        Object session = game.post("/v1/sessions", Map.of(), Map.class).get("session");
        game.post(
            "/v1/objects/inventory/reserve", Map.of("session", session, "request", 1), Map.class);
        String id = "~%s-%s-1".formatted(game.get("/v1/status", Status.class).group(), session);
        String show = "history show --state inventory/" + id + archive;
        String erase = "history erase inventory/" + id + host + archive;
        run(0, erase);
        var mint = Map.of("session", session, "request", 1, "state", "c2VjcmV0");
        assertThat(game.post("/v1/objects/inventory", mint, Map.class).get("id")).isEqualTo(id);
        game.delete("/v1/sessions/" + session, Map.class);
        run(0, "object delete inventory/" + id + host);
        Await.until(() -> assertThat(run(0, show)).contains("c2VjcmV0", "delete"));
        run(0, erase);
        assertThat(run(0, show)).contains("delete").doesNotContain("c2VjcmV0");
      } finally {
        archiver.interrupt();
        archiver.join();
      }
    }
  }

  @Test
  void anErasureThatStopsAtAnyCallMakesNoObject() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace("4s", "60s"));
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      var callsLeft = new AtomicInteger(-1);
      HttpServer proxy = proxy(lab.host("use/h1").client(), _ -> callsLeft.decrementAndGet() < 0);
      var through = new HostClient("127.0.0.1:" + proxy.getAddress().getPort());
      try {
        for (int calls = 1; callsLeft.get() < 0; calls++) {
          callsLeft.set(calls);
          String name = "inventory/nobody" + calls;
          try (var visit = new Visit(through, ObjectName.parse(name))) {
            visit.erase();
          } catch (CommandFailure stopped) {
            assertThat(callsLeft).as(stopped.getMessage()).hasNegativeValue();
          }
          assertThat(run(1, "object show " + name + " --host " + lab.host("use/h1").http()))
              .contains("NOT_FOUND");
        }
      } finally {
        proxy.stop(0);
      }
    }
  }

  @Test
  void anUnfinishedErasureCallsNoObjectDeletedThatItCouldNotDelete() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace("4s", "60s"));
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      create(lab, "ann", "stuck");
      var deleting = new AtomicBoolean();
      HttpServer proxy =
          proxy(
              lab.host("use/h1").client(),
              path -> {
                deleting.compareAndSet(false, path.endsWith("/erase"));
                return path.contains("/stuck/") || (deleting.get() && path.equals("/v1/clusters"));
              });
      String options =
          " --archive %s --host 127.0.0.1:%d"
              .formatted(folder.resolve("archive"), proxy.getAddress().getPort());
      try {
        assertThat(run(1, "history erase inventory/stuck inventory/ann --timeout 5s" + options))
            .contains("1 objects are deleted", "may not even be deleted: inventory/stuck;")
            .doesNotContain("the objects are deleted");
      } finally {
        proxy.stop(0);
      }
    }
  }

  @Test
  void aDamagedFileKeepsNoObjectFromBeingDeletedAndListed() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      create(lab, "ann", "bob");
      String host = " --host " + lab.host("use/h1").http();
      Path place = folder.resolve("archive");
      var archive = Archive.openOrMake(place.toString(), lab.host("use/h1").client().group());
      Path series = Files.createDirectories(place.resolve("changes/inventory/use"));
      Files.writeString(series.resolve("1-1.0.parquet"), "these bytes are no file of changes");

      assertThat(run(1, "history erase inventory/ann inventory/bob --archive " + place + host))
          .contains("is damaged");

      assertThat(archive.erasures().named()).hasSize(2);
      assertThat(run(1, "object show inventory/bob" + host)).contains("NOT_FOUND");
    }
  }

  @Test
  void aFrozenHostIsNotAwaitedPastTheTimeout() throws IOException {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String options = " --archive %s --host 127.0.0.1:%d".formatted(folder, frozen.getLocalPort());
      assertThat(run(1, "history erase inventory/ann --timeout 1ms" + options))
          .contains("ran out of time", "not yet erased", "--timeout");
    }
  }

  @Test
  void aNameThatRunsOutOfTimeLeavesTheNextOnesTheirs() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY.replace("4s", "60s"));
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      create(lab, "ann");
      HttpServer proxy = proxy(lab.host("use/h1").client(), _ -> false);
      proxy.createContext("/v1/objects/inventory/stuck", _ -> {});
      String options =
          " --archive %s --host 127.0.0.1:%d"
              .formatted(folder.resolve("archive"), proxy.getAddress().getPort());
      try {
        assertThat(run(1, "history erase inventory/stuck inventory/ann --timeout 15s" + options))
            .contains("inventory/stuck: ran out of time", "1 deleted");
      } finally {
        proxy.stop(0);
      }
      assertThat(run(1, "object show inventory/ann --host " + lab.host("use/h1").http()))
          .contains("NOT_FOUND");
    }
  }

  @Test
  void hostsAreAskedInTwoRoundsOfRequestsThatTheyCanRead() {
    List<PurgeRoutes.Erased> erased =
        IntStream.range(0, 7000)
            .mapToObj(n -> new PurgeRoutes.Erased("inventory", "p" + n, 1))
            .toList();
    List<PurgeRoutes.Wish> wishes = EraseCommand.wishes(erased);
    assertThat(wishes).extracting(PurgeRoutes.Wish::number).doesNotHaveDuplicates();
    assertThat(
            wishes.stream()
                .map(wish -> Json.bind(Json.BOUNDED, Json.write(wish), PurgeRoutes.Wish.class))
                .flatMap(wish -> wish.objects().stream())
                .toList())
        .isEqualTo(Collections.nCopies(2, erased).stream().flatMap(List::stream).toList());
  }

  @Test
  void noNumberOfHostsIsAllOfAClusterThatWasDarkAMomentAgo() {
    var answering = List.of(new HttpAddresses.Entry("a", "1"), new HttpAddresses.Entry("b", "2"));
    var dark = new AllClusters.Entry("1", "deu", "joined", 0, List.of(), answering);
    assertThat(dark.allAnswer()).isFalse();
  }

  /** Passes on every call that it does not drop, and repeats it while the host is busy. */
  private static HttpServer proxy(HostClient host, Predicate<String> drops) throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().toString();
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (!drops.test(path)) {
              byte[] answer =
                  Pending.begin(
                      _ -> {},
                      () ->
                          switch (exchange.getRequestMethod()) {
                            case "GET" -> host.get(path, byte[].class);
                            case "DELETE" -> host.delete(path, byte[].class);
                            default ->
                                host.post(
                                    path, Json.TOLERANT.readValue(body, Map.class), byte[].class);
                          });
              exchange.sendResponseHeaders(200, answer.length);
              exchange.getResponseBody().write(answer);
            }
          }
        });
    proxy.start();
    return proxy;
  }

  private void history(boolean on, String host) throws IOException {
    String classes = "classes: {inventory: {replicas: 1, survive: rack, history: " + on + "}}";
    run(0, "class apply " + Files.writeString(folder.resolve("classes.yaml"), classes) + host);
  }

  /** The next change is refused until then, which takes a host's lease under a new leader. */
  private static void awaitSettled(Lab lab) throws InterruptedException {
    HostClient operator = lab.host("use/h1").client();
    Await.until(() -> assertThat(operator.get("/v1/status", Status.class).settled()).isTrue());
  }

  private String restore(int status, String backup, String options) {
    return run(status, "restore " + folder.resolve(backup) + " --overwrite" + options);
  }

  /** Also mints an object, and gives its id. */
  private static String create(Lab lab, String... names) {
    try (var tenure = Tenure.connect(lab.host("use/h1").address());
        Owned minted = tenure.mint("inventory", "secret".getBytes(UTF_8))) {
      for (String name : names) {
        tenure.activate("inventory", name, Claim.WAIT.orCreate()).close();
      }
      return minted.id();
    }
  }
}
