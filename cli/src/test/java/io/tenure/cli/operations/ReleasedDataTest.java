package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.certs.Authority;
import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Identity.Kind;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The data folders that each release wrote, after a crash. Every later one must open them whole.
 */
class ReleasedDataTest {
  private static final Path FIXTURES = Path.of("src/test/resources/released-data");
  private static final Path AFTER_A_LOSS = FIXTURES.resolve("after-a-loss");
  private static final Path WITH_TRANSFERS = FIXTURES.resolve("with-transfers");
  private static final Path WITH_LOOPS = FIXTURES.resolve("with-loops");
  private static final Instant LONG_AGO = Instant.parse("2020-01-01T00:00:00Z");
  private static final Instant FAR_AHEAD = Instant.parse("2100-01-01T00:00:00Z");
  private static final List<String> CLUSTERS = List.of("use", "deu", "jpn");
  private static final int OBJECTS = 20;
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}, jpn: {hosts: 1}}
      joined: [use, deu, jpn]
      shards: 4
      settings: {session-ttl: 4s}
      classes:
        inventory: {replicas: 1, survive: rack}
        escrow: {replicas: 1, survive: cluster}
      """;

  private static final String QUICK_TO_ABANDON =
      TOPOLOGY.replace(
          "{session-ttl", "{standing: 6s, isolation-limit: 6s, host-lease: 3s, session-ttl");

  private static final String THREE_LOOPS = TOPOLOGY + "loops: 3\n";

  @TempDir Path folder;

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void opensWhole(Path fixture) throws IOException {
    unpack(fixture);
    try (Lab lab = up(TOPOLOGY)) {
      assertThat(new Terminal(lab.host("use/h1")).run("config history"))
          .contains("retire jpn", "add jpn");
      var players = new Players(lab, "use");
      for (int i = 0; i < OBJECTS; i++) {
        assertThat(players.load("inventory", "p" + i)).isEqualTo(state(i));
      }
      assertThat(players.load("inventory", "moved")).isEqualTo("second");
      assertThat(players.load("inventory", "deleted")).isEqualTo("NOT_FOUND");
      assertThat(players.load("escrow", "owned")).isEqualTo("gold");
      players.save("escrow", "owned", "silver");
      assertThat(new Players(lab, "deu").load("escrow", "owned")).isEqualTo("silver");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0.zip", "0.3.1.zip", "0.4.0.zip", "0.4.1.zip", "0.5.0.zip"})
  void whatWasLostStaysLost(String fixture) throws IOException {
    unpack(AFTER_A_LOSS.resolve(fixture));
    try (Lab lab = up(QUICK_TO_ABANDON)) {
      assertOnlyWhatJpnHadIsLost(lab);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.1.zip", "0.4.0.zip", "0.4.1.zip", "0.5.0.zip"})
  void aBackupBringsItsLossesToAnotherGroup(String fixture) throws IOException {
    unpack(AFTER_A_LOSS.resolve(fixture));
    assertThat(backup().resolve("backup.json")).content().containsPattern("\"format\" ?: 2");
    try (Lab lab = anotherGroup()) {
      new Terminal(lab.host("use/h1")).run("restore --revive-erased " + backup());
      assertOnlyWhatJpnHadIsLost(lab);
    }
  }

  @Test
  void anOlderBackupIsRefusedWhereALossMayHaveTakenErasures() throws IOException {
    unpack(AFTER_A_LOSS.resolve("0.4.0.zip"));
    try (Lab lab = up(QUICK_TO_ABANDON)) {
      assertOnlyWhatJpnHadIsLost(lab);
      var operator = new Terminal(lab.host("use/h1"));
      String restore = "restore --overwrite " + backup();

      until(
          () ->
              assertThat(operator.refused(restore + " --dry-run"))
                  .contains("erasures in", "inventory", "--revive-erased"));
      until(() -> operator.run(restore + " --revive-erased"));
      assertOnlyWhatJpnHadIsLost(lab);
    }
  }

  @Test
  void aBackupThatDoesNotSayWhatWasLostNeedsForce() throws IOException {
    unpack(AFTER_A_LOSS.resolve("0.3.0.zip"));
    try (Lab lab = anotherGroup()) {
      var operator = new Terminal(lab.host("use/h1"));
      var players = new Players(lab, "use");
      assertThat(operator.refused("restore " + backup())).contains("LOST", "--force");
      assertThat(players.load("inventory", "kept")).isEqualTo("NOT_FOUND");

      assertThat(operator.refused("restore --force " + backup())).contains("--revive-erased");
      operator.run("restore --force --revive-erased " + backup());
      assertThat(players.load("inventory", "kept")).isEqualTo("shield");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0.zip", "0.4.1.zip", "0.5.0.zip"})
  void transfersOpenWhole(String fixture) throws IOException {
    unpack(WITH_TRANSFERS.resolve(fixture));
    try (Lab lab = up(TOPOLOGY)) {
      assertEachTransferWasMadeOnce(lab);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.4.0.zip", "0.4.1.zip", "0.5.0.zip"})
  void aBackupBringsItsTransfersToAnotherGroup(String fixture) throws IOException {
    unpack(WITH_TRANSFERS.resolve(fixture));
    assertThat(backup().resolve("backup.json")).content().containsPattern("\"format\" ?: 3");
    try (Lab lab = anotherGroup()) {
      new Terminal(lab.host("use/h1")).run("restore --revive-erased " + backup());
      assertEachTransferWasMadeOnce(lab);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.5.0.zip")
  void severalLoopsPackedNamesAndDueTimesOpenWhole(String fixture) throws IOException {
    unpack(WITH_LOOPS.resolve(fixture));
    try (Lab lab = up(THREE_LOOPS)) {
      assertNamesAndDueTimesAreKept(lab);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = "0.5.0.zip")
  void aBackupBringsItsDueTimesToAnotherGroup(String fixture) throws IOException {
    unpack(WITH_LOOPS.resolve(fixture));
    try (Lab lab = anotherGroup()) {
      new Terminal(lab.host("use/h1")).run("restore --revive-erased " + backup());
      assertNamesAndDueTimesAreKept(lab);
    }
  }

  @Test
  void anUpgradedGroupAcceptsUnboundCertificatesUntilTheyAreReissued() throws Exception {
    Path certs = folder.resolve("certs");
    String shared = unpackWithOneCertificate(certs);
    try (Lab lab = up(TOPOLOGY + "tls: true")) {
      var operator = new Terminal(lab.host("use/h1"));
      String tls = " --tls " + lab.host("use/h1").tls();
      String reissue = "certs reissue --dir " + certs + tls;
      assertThat(operator.run("status" + tls)).contains("tenure certs reissue");
      for (String cluster : CLUSTERS) {
        until(() -> assertThat(operator.refused(reissue)).contains(cluster + "/h1.pem"));
        installReissued(certs, cluster);
      }
      until(() -> operator.run(reissue));

      assertThat(operator.run("status" + tls)).doesNotContain("reissue");
      Path old = Files.writeString(certs.resolve("old.pem"), shared);
      for (LabHost host : lab.hosts()) {
        until(
            () ->
                assertThat(new Terminal(host).refused("status --tls " + old))
                    .contains("bound to no host"));
      }
      until(() -> operator.run("config retire jpn --wait" + tls));

      // As a client has it, or a host with an empty folder.
      Path renewed = certs.resolve("host-use-h1.pem");
      Path revocations = certs.resolve("reissued/revocations.pem");
      X509Certificate unbound = new Pem(shared).certificates().getFirst();
      Credentials told = CertificateFile.open(renewed, revocations, _ -> {}).current();
      assertThatThrownBy(() -> told.vouchFor(unbound)).hasMessageContaining("revoked");
      operator.run(reissue);
      assertThat(Pem.read(revocations).revocations()).hasSize(1);
    }
  }

  @Test
  void reissuingWaitsForARetiredClusterThatStillHasObjects() throws IOException {
    Path certs = folder.resolve("certs");
    unpackWithOneCertificate(certs);
    try (Lab lab = up(TOPOLOGY + "tls: true")) {
      var operator = new Terminal(lab.host("use/h1"));
      String tls = " --tls " + lab.host("use/h1").tls();
      String reissue = "certs reissue --dir " + certs + tls;
      until(
          () ->
              assertThat(operator.refused(reissue))
                  .contains("use/h1.pem", "deu/h1.pem", "jpn/h1.pem"));
      lab.kill("jpn/h1");
      for (String cluster : List.of("use", "deu")) {
        installReissued(certs, cluster);
      }
      until(() -> operator.run("config retire jpn --strand" + tls));

      until(() -> assertThat(operator.refused(reissue)).contains("jpn gave no answer", "--force"));
    }
  }

  @Test
  void reissuingMakesAFileForASpareAndWaitsForOneThatIsSilent() throws IOException {
    Path certs = folder.resolve("certs");
    String shared = unpackWithOneCertificate(certs);
    String withSpare = TOPOLOGY.replace("jpn: {hosts: 1}}", "jpn: {hosts: 1}, aus: {hosts: 1}}");
    try (Lab lab = up(withSpare + "tls: true")) {
      var operator = new Terminal(lab.host("use/h1"));
      String reissue = "certs reissue --dir " + certs + " --tls " + lab.host("use/h1").tls();
      lab.kill("aus/h1");
      Files.writeString(certs.resolve("host-aus-h1.pem"), shared);
      lab.start("aus/h1");
      until(
          () ->
              assertThat(operator.refused(reissue))
                  .contains("aus/h1.pem", "use/h1.pem", "deu/h1.pem", "jpn/h1.pem"));
      lab.kill("aus/h1");
      for (String cluster : CLUSTERS) {
        installReissued(certs, cluster);
      }

      until(() -> assertThat(operator.refused(reissue)).contains("aus gave no answer", "--force"));
    }
  }

  private String unpackWithOneCertificate(Path certs) throws IOException {
    unpack(FIXTURES.resolve("0.4.1.zip"));
    var life = Duration.ofDays(90);
    String shared =
        Authority.create(certs, life)
            .issue(new Identity(Kind.HOST, "all"), List.of("127.0.0.1"), Instant.now().plus(life))
            .text();
    for (String cluster : CLUSTERS) {
      Files.writeString(certs.resolve("host-" + cluster + "-h1.pem"), shared);
    }
    return shared;
  }

  private static void installReissued(Path certs, String cluster) throws IOException {
    Files.move(
        certs.resolve("reissued/" + cluster + "/h1.pem"),
        certs.resolve("host-" + cluster + "-h1.pem"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static void assertEachTransferWasMadeOnce(Lab lab) {
    var players = new Players(lab, "use");
    assertThat(List.of("ann", "bob", "cat"))
        .map(id -> players.load("inventory", id))
        .containsExactly("shield", "sword", "nothing");
    try (Tenure tenure = players.connect();
        var dan = tenure.activate("inventory", "dan", Claim.WAIT)) {
      until(
          () ->
              assertThat(dan.inbox())
                  .extracting(letter -> letter.getBody().toStringUtf8())
                  .containsExactlyInAnyOrder("coins", "ring"));
    }
  }

  private static void assertNamesAndDueTimesAreKept(Lab lab) {
    var players = new Players(lab, "use");
    for (int i = 0; i < OBJECTS; i++) {
      assertThat(players.load("inventory", "p" + i, Claim.WAIT.orCreate())).isEqualTo(state(i));
    }
    assertThat(players.load("inventory", "deleted")).isEqualTo("NOT_FOUND");
    try (Tenure tenure = players.connect();
        var expired = tenure.claimDue("escrow", Duration.ofMinutes(1)).orElseThrow();
        var open = tenure.activate("escrow", "open", Claim.WAIT)) {
      assertThat(expired.id()).isEqualTo("expired");
      assertThat(expired.dueAt()).contains(LONG_AGO);
      assertThat(open.dueAt()).contains(FAR_AHEAD);
      assertThat(open.state()).isEqualTo(bytes("silver"));
    }
  }

  private void assertOnlyWhatJpnHadIsLost(Lab lab) throws IOException {
    var players = new Players(lab, "use");
    assertThat(List.of("kept", "lost", Files.readString(folder.resolve("minted.txt"))))
        .map(id -> players.load("inventory", id))
        .containsExactly("shield", "LOST", "LOST");
    assertThat(players.load("escrow", "protected")).isEqualTo("gold");
  }

  /** Run once for each release: {@code bin/test -Dtest=ReleasedDataTest -Drelease=VERSION}. */
  @Test
  @EnabledIfSystemProperty(named = "release", matches = ".+")
  void writeAFixture() throws IOException {
    try (Lab lab = up(TOPOLOGY)) {
      for (int i = 0; i < OBJECTS; i++) {
        new Players(lab, CLUSTERS.get(i % 3)).save("inventory", "p" + i, state(i));
      }
      var operator = new Terminal(lab.host("use/h1"));
      operator.run("config retire jpn --wait");
      operator.run("config add jpn --wait");
      new Players(lab, "deu").save("inventory", "moved", "first");
      var players = new Players(lab, "jpn");
      players.save("inventory", "moved", "second");
      players.save("escrow", "owned", "gold");
      try (Tenure tenure = players.connect()) {
        tenure.activate("inventory", "deleted", Claim.FAIL.orCreate()).delete();
        assertThat(tenure.activate("escrow", "owned").isOwned()).isTrue();
        lab.hosts().stream().map(LabHost::id).forEach(lab::kill);
      }
    }
    pack(FIXTURES);
  }

  @Test
  @EnabledIfSystemProperty(named = "release", matches = ".+")
  void writeAFixtureAfterALoss() throws IOException {
    try (Lab lab = up(QUICK_TO_ABANDON)) {
      new Players(lab, "deu").save("inventory", "kept", "shield");
      var doomed = new Players(lab, "jpn");
      doomed.save("inventory", "lost", "sword");
      doomed.save("escrow", "protected", "gold");
      try (Tenure tenure = doomed.connect();
          var minted = tenure.mint("inventory")) {
        Files.writeString(folder.resolve("minted.txt"), minted.id());
      }
      lab.kill("jpn/h1");
      var operator = new Terminal(lab.host("use/h1"));
      until(() -> operator.run("config retire jpn --strand"));
      until(() -> operator.run("config abandon jpn --wait"));
      until(() -> operator.run("backup " + backup()));
      List.of("use/h1", "deu/h1").forEach(lab::kill);
    }
    pack(AFTER_A_LOSS, "backup", "minted.txt");
  }

  @Test
  @EnabledIfSystemProperty(named = "release", matches = ".+")
  void writeAFixtureWithTransfers() throws IOException {
    try (Lab lab = up(TOPOLOGY)) {
      var players = new Players(lab, "use");
      players.save("inventory", "ann", "sword");
      players.save("inventory", "bob", "shield");
      players.save("inventory", "cat", "ring");
      new Players(lab, "deu").save("inventory", "dan", "");
      try (Tenure tenure = players.connect()) {
        tenure.post("inventory", "dan", "order", Instant.now(), bytes("coins"));
        tenure
            .activate("inventory", "cat", Claim.WAIT)
            .saving(bytes("nothing"))
            .send("inventory", "dan", bytes("ring"))
            .write();
        tenure.writeAll(
            tenure.activate("inventory", "ann", Claim.WAIT).saving(bytes("shield")),
            tenure.activate("inventory", "bob", Claim.WAIT).saving(bytes("sword")));
        new Terminal(lab.host("use/h1")).run("backup " + backup());
        lab.hosts().stream().map(LabHost::id).forEach(lab::kill);
      }
    }
    pack(WITH_TRANSFERS, "backup");
  }

  @Test
  @EnabledIfSystemProperty(named = "release", matches = ".+")
  void writeAFixtureWithLoops() throws IOException {
    try (Lab lab = up(THREE_LOOPS)) {
      for (int i = 0; i < OBJECTS; i++) {
        new Players(lab, CLUSTERS.get(i % 3)).save("inventory", "p" + i, state(i));
      }
      try (Tenure tenure = new Players(lab, "use").connect()) {
        Claim create = Claim.FAIL.orCreate();
        tenure.activate("inventory", "deleted", create).delete();
        var expired = tenure.activate("escrow", "expired", create);
        expired.saving(bytes("gold")).dueAt(LONG_AGO).writeAndRelease();
        var open = tenure.activate("escrow", "open", create);
        open.saving(bytes("silver")).dueAt(FAR_AHEAD).writeAndRelease();
      }
      for (LabHost host : lab.hosts()) {
        until(
            () ->
                assertThat(new String(host.client().get("/metrics", byte[].class), UTF_8))
                    .containsPattern("directory_rows_folded.* [1-9]"));
      }
      new Terminal(lab.host("use/h1")).run("backup " + backup());
      lab.hosts().stream().map(LabHost::id).forEach(lab::kill);
    }
    pack(WITH_LOOPS, "backup");
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private Path backup() {
    return folder.resolve("backup");
  }

  private void unpack(Path fixture) throws IOException {
    try (var zip = FileSystems.newFileSystem(fixture)) {
      copy(zip.getPath("/"), folder);
    }
  }

  private void pack(Path into, String... besidesData) throws IOException {
    Path fixture = into.resolve(System.getProperty("release") + ".zip");
    assertThat(fixture).doesNotExist();
    try (var zip = FileSystems.newFileSystem(fixture, Map.of("create", true))) {
      for (String name : besidesData) {
        copy(folder.resolve(name), zip.getPath("/", name));
      }
      for (String cluster : CLUSTERS) {
        String data = "hosts/" + cluster + "/h1/data";
        // It only takes up room, with megabytes of noise that would not compress.
        Path reserve = folder.resolve(data).resolve("RESERVE");
        Files.write(reserve, new byte[Math.toIntExact(Files.size(reserve))]);
        copy(folder.resolve(data), zip.getPath(data));
      }
    }
  }

  private static String state(int i) {
    return ("item " + i + ";").repeat(i * i * i);
  }

  /** The folders remember each other's addresses, so these are fixed. */
  private static String host(int i) {
    return """
      {"cluster": "%s", "name": "h1", "rack": "r1", "pid": 0, "data": "none", "state": "stopped",
       "address": "127.0.0.1:174%2$d0", "http": "http://127.0.0.1:174%2$d1"}\
      """
        .formatted(CLUSTERS.get(i), i);
  }

  private Lab anotherGroup() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    return Lab.temporary(topology, folder.resolve("another"), _ -> {});
  }

  private Lab up(String topology) throws IOException {
    Files.writeString(
        folder.resolve("hosts.json"),
        IntStream.range(0, CLUSTERS.size())
            .mapToObj(ReleasedDataTest::host)
            .collect(Collectors.joining(",", "[", "]")));
    return Lab.temporary(Files.writeString(folder.resolve("lab.yaml"), topology), folder, _ -> {});
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file).toString());
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }
}
