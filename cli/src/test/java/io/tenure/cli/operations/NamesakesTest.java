package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.Main;
import io.tenure.cli.data.ObjectName;
import io.tenure.cli.data.Visit;
import io.tenure.cli.lab.Lab;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A game erases Ann in this group, and another group has an Ann of its own. */
class NamesakesTest {
  private static final String COMMON =
      """
      shards: 2
      settings: {standing: 6s, isolation-limit: 6s, host-lease: 3s, session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes: {inventory: {replicas: 1, survive: rack}}
      """;
  private static final String ONE = "clusters: {use: {hosts: 1}}\njoined: [use]";
  private static final String THREE =
      "clusters: {use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}}\njoined: [use, deu, jpn]";

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private final List<Lab> labs = new ArrayList<>();

  @AfterEach
  void stop() {
    labs.forEach(Lab::close);
  }

  @Test
  void anErasureThatOnlyTheDirectoryKnowsIsNamedWhateverTheBackupsEra() throws IOException {
    Lab ours = start("ours", THREE);
    Lab theirs = start("theirs", ONE);
    Terminal operator = at(ours);
    var players = new Players(ours, "use");
    new Players(ours, "jpn").save("inventory", "ann", "ours");
    backUp(ours, "own");
    erase(ours, "jpn");
    var ann = new BackupRoutes.SavedIds("inventory", List.of("ann"), 0);
    var host = ours.host("use/h1").client();
    until(
        () ->
            assertThat(host.post("/v1/restore/marks", ann, BackupRoutes.Marks.class).erasedMs())
                .isNotEmpty());
    new Players(theirs, "use").save("inventory", "ann", "theirs");
    backUp(theirs, "low");
    at(theirs).run(restore("low"));
    backUp(theirs, "high");
    ours.kill("jpn/h1");
    until(() -> operator.run("config retire jpn --strand"));
    until(() -> operator.run("config abandon jpn --wait"));

    assertThat(operator.run(restore("own") + " --dry-run --json")).contains("\"broughtBack\":0");
    for (String backup : List.of("low", "high")) {
      String command = restore(backup) + " --revive-erased";
      assertThat(operator.run(command + " --dry-run --json"))
          .contains("inventory/ann", "\"broughtBack\":0");
      assertThat(operator.refused(command)).contains("inventory/ann", "--ids", "--force");
    }
    String forced = restore("high") + " --revive-erased --force";
    assertThat(operator.run(forced)).contains("inventory/ann", "0 objects restored");
    assertThat(players.load("inventory", "ann")).isEqualTo("NOT_FOUND");

    operator.run(forced + " --ids " + listOfAnn());
    backUp(ours, "revived");
    operator.run(restore("revived"));
    assertThat(players.load("inventory", "ann")).isEqualTo("theirs");
  }

  @Test
  void soIsOneFromAfterTheBackup() throws IOException {
    Lab ours = start("ours", ONE);
    backUpAnotherAnn();
    erase(ours, "use");
    String command = restore("backup") + " --revive-erased";

    assertThat(at(ours).refused(command)).contains("inventory/ann", "later backup", "--force");
    assertThat(at(ours).run(command + " --force")).contains("0 objects restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClosedGroupNamesThoseThatARestoreWouldLeaveOut(boolean madeAgain) throws IOException {
    Lab ours = start("ours", ONE);
    erase(ours, "use");
    if (madeAgain) {
      new Players(ours, "use").save("inventory", "ann", "ours");
    }
    backUpAnotherAnn();
    close(ours);

    assertThat(at(ours).refused(restore("backup") + " --revive-erased"))
        .contains("inventory/ann", "left out", "--force");
  }

  @Test
  void anUnfinishedRestoreIsReplacedWithoutForceIfNoneWouldBeLeftOut() throws IOException {
    Lab ours = start("ours", ONE);
    backUpAnotherAnn();
    close(ours);

    assertThat(at(ours).run(restore("backup") + " --revive-erased")).contains("1 objects restored");
  }

  @Test
  void aRestoreNeedsForceIfTheErasuresCannotBeRead() throws IOException {
    Lab ours = start("ours", ONE);
    backUpAnotherAnn();
    close(ours);
    String command = restore("backup") + " --revive-erased";

    assertThat(runThrough(Proxy.HIDES_ERASURES, ours, command, 1))
        .contains("may be left out", "--force");
    assertThat(runThrough(Proxy.HIDES_ERASURES, ours, command + " --force", 0))
        .contains("may be left out", "1 objects restored");
  }

  @Test
  void aRunWithoutTheOptionDoesNotFinishOneThatRevives() throws IOException {
    Lab ours = start("ours", ONE);
    new Players(ours, "use").save("inventory", "ann", "ours");
    backUp(ours, "own");
    String command = restore("own") + " --force --ids " + listOfAnn();
    runThrough(Proxy.NEVER_OPENS, ours, command + " --revive-erased", 1);

    assertThat(at(ours).refused(command)).contains("unfinished", "--revive-erased");
    assertThat(at(ours).run(command + " --revive-erased")).contains("The group is open");
  }

  private enum Proxy {
    HIDES_ERASURES,
    NEVER_OPENS
  }

  private static String runThrough(Proxy proxy, Lab lab, String command, int expectedStatus)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", call -> passOn(proxy, call, lab.host("use/h1").client().url()));
    server.start();
    String[] args = (command + " --host 127.0.0.1:" + server.getAddress().getPort()).split(" ", -1);
    var said = new StringWriter();
    var out = new PrintWriter(said, true);
    int status = Main.commandLine(args).setOut(out).setErr(out).execute(args);
    server.stop(0);
    assertThat(status).as(said.toString()).isEqualTo(expectedStatus);
    return said.toString();
  }

  private static void passOn(Proxy proxy, HttpExchange call, String host) throws IOException {
    try (call;
        var client = HttpClient.newHttpClient()) {
      if (call.getRequestURI()
          .toString()
          .contains(proxy == Proxy.NEVER_OPENS ? "/finish" : "erasures=true")) {
        call.sendResponseHeaders(403, -1);
        return;
      }
      var body = HttpRequest.BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes());
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(host + call.getRequestURI()))
              .version(HttpClient.Version.HTTP_1_1)
              .header("Content-Type", "application/json")
              .method(call.getRequestMethod(), body)
              .build();
      var answer = client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
      byte[] told = answer.body().getBytes(UTF_8);
      call.sendResponseHeaders(answer.statusCode(), told.length);
      call.getResponseBody().write(told);
    }
  }

  private Lab start(String name, String clusters) throws IOException {
    Path own = Files.createDirectory(folder.resolve(name));
    labs.add(
        Lab.temporary(Files.writeString(own.resolve("lab.yaml"), COMMON + clusters), own, _ -> {}));
    return labs.getLast();
  }

  private static void close(Lab lab) {
    var unfinished = Map.of("backup", "another", "era", 0);
    until(() -> lab.host("use/h1").client().post("/v1/restore", unfinished, Map.class));
  }

  private static Terminal at(Lab lab) {
    return new Terminal(lab.host("use/h1"));
  }

  private static void erase(Lab lab, String cluster) {
    try (var visit =
        new Visit(lab.host(cluster + "/h1").client(), ObjectName.parse("inventory/ann"))) {
      visit.erase();
    }
  }

  private void backUpAnotherAnn() throws IOException {
    Lab theirs = start("theirs", ONE);
    new Players(theirs, "use").save("inventory", "ann", "theirs");
    backUp(theirs, "backup");
  }

  private void backUp(Lab lab, String name) {
    until(() -> at(lab).run("backup " + folder.resolve(name)));
  }

  private String restore(String backup) {
    return "restore --overwrite " + folder.resolve(backup);
  }

  private Path listOfAnn() throws IOException {
    return Files.writeString(folder.resolve("ids"), "inventory/ann");
  }
}
