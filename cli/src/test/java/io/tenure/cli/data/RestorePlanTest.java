package io.tenure.cli.data;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.HostClient;
import io.tenure.cli.Interrupted;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.protocol.Requests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore must know before it changes anything, and its dry run with it. */
class RestorePlanTest {
  private static final String ONE =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      classes: {bag: {replicas: 1, survive: rack}}
      """;
  private static final String COMMON =
      """
      shards: 1
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      """;

  @TempDir Path folder;
  private final List<Lab> labs = new ArrayList<>();
  private Lab lab;

  @AfterEach
  void stop() {
    labs.forEach(Lab::close);
  }

  @Test
  void theReceiverOfALetterThatWaitsInAnObjectWhichAGameHasErasedIsNamed() throws IOException {
    start(ONE);
    Path backup = backupOf(sender());
    erase("ann");

    assertThat(expect(0, "restore", backup, "--dry-run")).contains("lack letters", "bag/cy");
    assertThat(expect(1, "restore", backup, "--overwrite")).contains("bag/cy", "--force");
    assertThat(standing().era()).as("the group was never closed").isZero();

    until(() -> host().post("/v1/restore", Map.of("backup", "another", "era", 0), Map.class));
    assertThat(expect(1, "restore", backup, "--overwrite")).contains("bag/cy", "--force");
    assertThat(expect(0, "restore", backup, "--overwrite", "--force")).contains("bag/cy");
  }

  @Test
  void aSenderThatIsErasedJustBeforeTheClosingOpensTheGroupAgain() throws IOException {
    start(ONE);
    Path backup = backupOf(sender());
    save("bob", null);
    // So that the restore prints a line between its plan and the closing.
    Files.writeString(
        folder.resolve("rules.yaml"), "bag: {replicas: 1, survive: rack, rules: [rack != r9]}");
    expect(0, "class", "apply", folder.resolve("rules.yaml"), "--wait");

    Interrupted run =
        Interrupted.at(
            "are applied",
            () -> erase("ann"),
            Stream.of("restore", backup, "--overwrite", "--rules", "--host", host().url())
                .map(Object::toString)
                .toArray(String[]::new));

    assertThat(run.output()).contains("bag/cy", "--force", "open again");
    assertThat(run.status()).isOne();
    assertThat(standing().backup()).isNull();
    expect(0, "object", "show", "bag/bob");
  }

  @Test
  void aSenderThatIsNotErasedNeedsNoForce() throws IOException {
    start(ONE);

    assertThat(expect(0, "restore", backupOf(sender()), "--overwrite")).contains("1 objects");
  }

  @Test
  void aLineThatNoHostWouldTakeIsRefusedBeforeTheClosing() throws IOException {
    start(ONE);
    var farOff = Envelope.newBuilder().setDueMs(Long.MAX_VALUE).build().toByteString();

    for (SavedObject.Builder bad :
        List.of(
            SavedObject.newBuilder().setId(""),
            SavedObject.newBuilder().setId("ann").setVersion(Long.MAX_VALUE),
            SavedObject.newBuilder().setId("ann").setEnvelope(farOff))) {
      Path backup = backupOf(bad.build());
      assertThat(expect(2, "restore", backup, "--dry-run")).contains("damaged", "line 1");
      assertThat(expect(2, "restore", backup, "--overwrite")).contains("damaged", "line 1");
    }
    assertThat(standing().era()).isZero();
  }

  @Test
  void aDryRunCountsAnObjectWithAnotherDueTimeAsChanged() throws IOException {
    start(ONE);
    Instant due = Instant.parse("2100-01-01T00:00:00Z");
    List.of("same", "moved", "cleared").forEach(id -> save(id, due));
    save("set", null);
    Path backup = backUp();
    List.of("moved", "set").forEach(id -> save(id, due.plusSeconds(1)));
    save("cleared", null);

    assertThat(expect(0, "restore", backup, "--dry-run", "--json"))
        .contains("\"unchanged\":1,\"changed\":3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClassThatWasClosedIsClosedInANewGroup(boolean hasTheClass) throws IOException {
    start(ONE);
    save("ann", null);
    expect(0, "class", "close", "bag", "--wait");
    Path backup = backUp();
    start(hasTheClass ? ONE : ONE.replace("bag", "other"));

    assertThat(expect(0, "restore", backup, "--revive-erased", "--dry-run"))
        .contains("would be closed: [bag]");
    expect(0, "restore", backup, "--revive-erased");

    assertThat(closedClasses()).containsExactly("bag");
    expect(0, "object", "show", "bag/ann");
  }

  @Test
  void aClassThatItsOwnGroupHasReopenedStaysOpen() throws IOException {
    start(ONE);
    expect(0, "class", "close", "bag", "--wait");
    Path backup = backUp();
    expect(0, "class", "reopen", "bag", "--wait");

    assertThat(expect(0, "restore", backup)).contains("bag was closed at the backup");

    assertThat(closedClasses()).isNull();
  }

  @Test
  void aNewClassThatCannotBeSavedIsRefusedBeforeItIsAdded() throws IOException {
    start(ONE.replace("hosts: 1", "hosts: 2").replace("replicas: 1", "replicas: 2"));
    save("ann", null);
    Path backup = backUp();
    start(ONE.replace("bag", "other"));

    for (String mode : List.of("--dry-run", "--overwrite")) {
      assertThat(expect(1, "restore", backup, "--revive-erased", mode))
          .contains("cluster use cannot save bag objects");
    }
    assertThat(expect(0, "class", "list")).doesNotContain("bag");
  }

  private void start(String topology) throws IOException {
    Path own = Files.createTempDirectory(folder, "group");
    lab =
        Lab.temporary(Files.writeString(own.resolve("lab.yaml"), topology + COMMON), own, _ -> {});
    labs.add(lab);
  }

  private static SavedObject sender() {
    var waiting = Outbound.newBuilder().setId(1).setTo(Requests.name("bag", "cy"));
    return SavedObject.newBuilder()
        .setId("ann")
        .setEnvelope(Envelope.newBuilder().addOutbox(waiting).build().toByteString())
        .build();
  }

  private Path backUp() throws IOException {
    Path dir = Files.createTempDirectory(folder, "backup");
    until(() -> expect(0, "backup", dir));
    return dir;
  }

  private Path backupOf(SavedObject object) throws IOException {
    BackupFolder.Manifest empty = new BackupFolder(backUp()).open();
    Path dir = Files.createTempDirectory(folder, "made");
    var backup = new BackupFolder(dir);
    try (var file = backup.new Writer("bag", "use")) {
      file.append(List.of(object));
      SavedTransfersTest.seal(
          backup, empty, List.of(new ClassSize("bag", "use", file.finish(), 0)));
    }
    return dir;
  }

  private void save(String id, @Nullable Instant due) {
    try (var game = Tenure.connect(lab.host("use/h1").address())) {
      var save = game.activate("bag", id, Claim.WAIT.orCreate()).saving(new byte[1]);
      (due == null ? save.notDue() : save.dueAt(due)).writeAndRelease();
    }
  }

  private void erase(String id) {
    try (var visit = new Visit(host(), ObjectName.parse("bag/" + id))) {
      visit.erase();
    }
  }

  private HostClient host() {
    return lab.host("use/h1").client();
  }

  private BackupRoutes.Standing standing() {
    return Restoration.standing(host());
  }

  private @Nullable List<String> closedClasses() {
    return host().get("/v1/classes", ClassRoutes.Listing.class).closed();
  }

  private String expect(int status, Object... words) {
    Ran ran = Ran.at(lab.host("use/h1").http(), words);
    assertThat(ran.status()).as(ran.toString()).isEqualTo(status);
    return ran.out() + ran.err();
  }
}
