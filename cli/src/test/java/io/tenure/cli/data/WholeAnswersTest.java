package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Source;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.catalog.Rivals;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPages;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A list or a backup that exits 0 is whole. The host is a script, so each race goes one way. */
class WholeAnswersTest {
  private static final Pages.Source HEIR = new Pages.Source(1, "heir");
  private static final Pages.Source RETIRED = new Pages.Source(2, "retired");

  private record Refused(String error, String message) {}

  @TempDir Path folder;
  private HttpServer host;
  private String url;

  @BeforeEach
  void start() throws IOException {
    host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.start();
    url = "http://127.0.0.1:" + host.getAddress().getPort();
    on("/", _ -> new Refused("INVALID", "there is no such call"));
  }

  @AfterEach
  void stop() {
    host.stop(0);
  }

  @Test
  void anObjectThatIsHandedOverBetweenTwoPagesIsListedThoughTheHostHearsNothingOfIt() {
    on(
        "/v1/catalog/c",
        _ -> new Pages.Sources("2.1", 1, List.of(HEIR, RETIRED), List.of(), List.of()));
    var readsOfHeir = new AtomicInteger();
    on(
        "/v1/catalog/c/page",
        asked ->
            asked.contains("seat=1") && readsOfHeir.incrementAndGet() > 1
                ? page(
                    new ObjectInfo("p", false, "heir", null, "1", 1, null, null, null, null, null))
                : page());

    assertThat(Ran.at(url, "object", "list", "c").out().lines()).containsExactly("p  heir  1");
  }

  @Test
  void anIdThatTwoClustersHoldOrThatHasMovedIsAskedForItsRivals() {
    on(
        "/v1/catalog/c",
        _ -> new Pages.Sources("2.0", 1, List.of(HEIR, RETIRED), List.of(), List.of()));
    on(
        "/v1/catalog/c/page",
        asked ->
            asked.contains("seat=1")
                ? page(held("alone", "heir"), held("twice", "heir"), held("moved", "heir"))
                : page(held("twice", "retired"), name("moved")));
    on("/v1/catalog/c/rivals/twice", _ -> rivals("twice", false));
    on("/v1/catalog/c/rivals/moved", _ -> rivals("moved", true));

    Ran ran = Ran.at(url, "object", "rivals", "c");

    assertThat(ran.out().lines())
        .containsExactlyInAnyOrder(
            "twice  heir  1  held",
            "twice  retired  1  held",
            "moved  heir  1  held",
            "moved  retired  1  set aside");
    assertThat(ran.status()).isZero();
  }

  private static Rivals.Found rivals(String id, boolean setAside) {
    return new Rivals.Found(
        List.of(
            new Rivals.Rival(false, held(id, "heir")),
            new Rivals.Rival(setAside, held(id, "retired"))));
  }

  private static ObjectInfo held(String id, String home) {
    return new ObjectInfo(id, false, home, null, "1", 1, null, null, null, null, null);
  }

  @Test
  void aClusterThatOnlySomeHostsBehindABalancerKnowOfIsListed() {
    var added = new Pages.Source(3, "added");
    var asked = new AtomicInteger();
    on(
        "/v1/catalog/c",
        _ ->
            asked.incrementAndGet() <= 3
                ? new Pages.Sources("2.0", 1, List.of(HEIR), List.of(), List.of())
                : new Pages.Sources("3.0", 1, List.of(HEIR, added), List.of(), List.of()));
    var object = new ObjectInfo("p", false, "added", null, "1", 1, null, null, null, null, null);
    on(
        "/v1/catalog/c/page",
        path ->
            new Pages.Page(
                path.contains("seat=3") ? List.of(object) : List.of(), "0", Pages.HASH_END, 3));

    assertThat(Ran.at(url, "object", "list", "c").out().lines()).containsExactly("p  added  1");
  }

  @Test
  void strandedNamesAreNotCalledAllWhileOneCouldNotBeLookedUp() {
    var both = List.of(HEIR);
    on("/v1/catalog/c", _ -> new Pages.Sources("2.0", 1, both, both, List.of()));
    on(
        "/v1/catalog/c/page",
        asked -> asked.contains("directory") ? page(name("p"), name("q")) : page());
    on("/v1/objects/c/p", _ -> new Refused("STRANDED", "its home is dark"));
    on("/v1/objects/c/q", _ -> new Refused("OWNED", "a retiring cluster has it"));

    Ran ran = Ran.at(url, "object", "list", "c", "--stranded");

    assertThat(ran.out().lines()).containsExactly("p");
    assertThat(ran.err()).contains("1 others could not be read");
    assertThat(ran.status()).isOne();
  }

  @Test
  void strandedNamesAreNotCalledAllWhileTooMuchOfTheDirectoryIsSilent() {
    var needed = List.of(new Pages.Quorum(List.of(1, 2), 2));
    on(
        "/v1/catalog/c",
        _ -> new Pages.Sources("2.0", 1, List.of(), List.of(HEIR, RETIRED), needed));
    on(
        "/v1/catalog/c/page",
        asked -> asked.contains("seat=2") ? new Refused("UNAVAILABLE", "it is dark") : page());

    Ran ran = Ran.at(url, "object", "list", "c", "--stranded");

    assertThat(ran.err()).contains("retired (UNAVAILABLE: it is dark)");
    assertThat(ran.status()).isOne();
  }

  @Test
  void twoClustersOfOneNameAreBothInABackup() throws Exception {
    on("/v1/backup", _ -> cut(new Source(1, "deu", 1), new Source(2, "deu", 1)));
    on("/v1/backup/page", asked -> pages(asked.contains("\"seat\":1") ? "old" : "new"));

    assertThat(Ran.at(url, "backup", folder).status()).isZero();
    try (var files = Files.list(folder)) {
      assertThat(files)
          .as("who may read a backup")
          .map(file -> PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .containsOnly("rw-------");
    }

    assertThat(idsInBackup()).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void aBackupWaitsForItsOnlyWayInToAnswerAgain() {
    var asked = new AtomicInteger();
    on("/v1/backup", _ -> cut(new Source(1, "deu", 1)));
    on(
        "/v1/backup/page",
        _ -> {
          if (asked.incrementAndGet() <= 4) {
            throw new IllegalStateException("the host hangs up");
          }
          return pages("p");
        });

    assertThat(Ran.at(url, "backup", folder).status()).isZero();

    assertThat(idsInBackup()).containsExactly("p");
  }

  @Test
  void aBackupWhoseCutCanNoLongerBeReadMakesAnotherAndKeepsNothingOfTheFirst() {
    var cuts = new AtomicInteger();
    on("/v1/backup", _ -> cut(new Source(1, "deu", 1), new Source(2, "use", 1)));
    on("/v1/backup/end", _ -> Map.of("ended", cuts.incrementAndGet()));
    on(
        "/v1/backup/page",
        asked -> {
          boolean inDeu = asked.contains("\"seat\":1");
          return cuts.get() == 0 && !inDeu
              ? new Refused("CONFLICT", "clusters have come or gone since the cut")
              : pages((inDeu ? "d" : "u") + cuts.get());
        });

    assertThat(Ran.at(url, "backup", folder).status()).isZero();

    assertThat(idsInBackup()).containsExactlyInAnyOrder("d1", "u1");
  }

  @Test
  void aBackupGivesUpOnAShardThatAlwaysFailsPastItsFirstPage() throws IOException {
    var asked = new AtomicInteger();
    var first = CutPage.newBuilder().setNext(7);
    first.addRecordsBuilder().getObjectBuilder().setId("p");
    on(
        "/v1/backup/page",
        _ ->
            asked.incrementAndGet() > 8
                ? new Refused("INVALID", "it would go on for ever")
                : asked.get() % 2 == 1
                    ? CutPages.newBuilder().addPages(first).build().toByteArray()
                    : new Refused("UNAVAILABLE", "a record is damaged"));
    var cut = cut(new Source(1, "deu", 1));

    // Less than the pauses between its tries add up to.
    try (var reader = new CutReader(new HostClient(url), cut, Duration.ofMillis(100), _ -> {})) {
      reader.findHosts();
      assertThatThrownBy(() -> reader.readInto(new BackupFolder(folder), _ -> {}))
          .hasMessageContaining("a record is damaged");
    }
  }

  @Test
  void aBackupThatWaitedForItsCutLeavesAloneOneThatWasMadeMeanwhile() throws IOException {
    Path first = folder.resolve("c,deu.jsonl");
    on(
        "/v1/backup",
        asked -> {
          if (!asked.contains("/end")) {
            write(first, "the first one's");
          }
          return cut(new Source(1, "deu", 1));
        });
    on("/v1/backup/page", _ -> pages("p"));

    Ran second = Ran.at(url, "backup", folder);

    assertThat(second.err()).contains("another backup has begun");
    assertThat(first).hasContent("the first one's");
  }

  private static void write(Path file, String text) {
    try {
      Files.writeString(file, text);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  private List<String> idsInBackup() {
    var backup = new BackupFolder(folder);
    var ids = new ArrayList<String>();
    backup.open().parts().forEach(part -> backup.read(part, line -> ids.add(line.id())));
    return ids;
  }

  private static BackupRoutes.Taken cut(Source... sources) {
    byte[] entry = "{\"survive\": \"rack\"}".getBytes(StandardCharsets.UTF_8);
    var classes = Map.of("c", Json.bind(Json.TOLERANT, entry, ClassEntry.class));
    return new BackupRoutes.Taken(
        1,
        0,
        1,
        0,
        List.of("deu"),
        classes,
        List.of(sources),
        Map.of("c", List.of()),
        null,
        null,
        null,
        null);
  }

  private static byte[] pages(String id) {
    var record = CutRecord.newBuilder().setObject(SavedObject.newBuilder().setId(id).setVersion(1));
    return CutPages.newBuilder()
        .addPages(CutPage.newBuilder().addRecords(record))
        .build()
        .toByteArray();
  }

  private static ObjectInfo name(String id) {
    return new ObjectInfo(id, false, null, null, null, 0, null, null, null, null, null);
  }

  private static Pages.Page page(ObjectInfo... objects) {
    return new Pages.Page(List.of(objects), "0", Pages.HASH_END, 0);
  }

  /** The script is given the request's address and body. */
  private void on(String path, Function<String, Object> script) {
    host.createContext(
        path,
        exchange -> {
          try (exchange) {
            String body =
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            Object answer = script.apply(exchange.getRequestURI() + " " + body);
            byte[] bytes = answer instanceof byte[] binary ? binary : Json.write(answer);
            exchange.sendResponseHeaders(answer instanceof Refused ? 503 : 200, bytes.length);
            exchange.getResponseBody().write(bytes);
          }
        });
  }
}
