package io.tenure.archive;

import static io.tenure.archive.HistoryTest.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.protocol.Requests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a moment's restore keeps and empties, on a real host. */
class MomentRestoreTest {
  private static final String PLAIN = "{replicas: 1, survive: rack}";
  private static final String ARCHIVED = "{replicas: 1, survive: rack, history: true}";
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      settings: {session-ttl: 4s}
      classes: {inventory: %s}
      """
          .formatted(ARCHIVED);

  @TempDir Path folder;
  private Lab lab;
  private Thread archiver;
  private String host;
  private String archive;

  @BeforeEach
  void start() throws IOException, InterruptedException {
    lab =
        Lab.temporary(
            Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY),
            folder.resolve("lab"),
            _ -> {});
    host = " --host " + lab.host("use/h1").http();
    Path place = folder.resolve("archive");
    archive = " --archive " + place;
    archiver = Thread.startVirtualThread(() -> run(0, "archive --every 200ms " + place + host));
    Await.until(
        () ->
            assertThat(run(1, "history build --at 1d " + folder.resolve("early") + archive))
                .contains("first moment"));
  }

  @AfterEach
  void stop() throws InterruptedException {
    archiver.interrupt();
    archiver.join();
    lab.close();
  }

  @Test
  void itKeepsAnObjectThatWasImportedInATrade() throws Exception {
    var decided =
        DecidedWrite.newBuilder().setTicket(7).addOthers(Requests.name("inventory", "bob"));
    byte[] envelope = Envelope.newBuilder().setDecided(decided).build().toByteArray();
    String line =
        "{\"id\":\"ann\",\"state\":\"\",\"envelope\":\"%s\"}"
            .formatted(Base64.getEncoder().encodeToString(envelope));
    run(0, "import inventory " + Files.writeString(folder.resolve("ann.jsonl"), line) + host);

    run(0, restoreOfNow());

    run(0, "object show inventory/ann" + host);
  }

  @Test
  void itKeepsTheNextObjectOfANameThatWasErasedTwice() throws Exception {
    save("inventory");
    run(0, "history erase inventory/ann" + host + archive);
    run(0, "history erase inventory/ann" + host + archive);
    save("inventory");

    run(0, restoreOfNow());

    run(0, "object show inventory/ann" + host);
  }

  @Test
  void itEmptiesALaterClassOnlyIfThatHasHistory() throws Exception {
    String beforeWallets = restoreOfNow();
    addClass("wallet", PLAIN);
    String beforeStashes = restoreOfNow();
    assertThat(run(1, beforeWallets)).contains("wallet", "--force");
    addClass("stash", ARCHIVED);

    run(0, beforeStashes + " --force");

    run(0, "object show wallet/ann" + host);
    assertThat(run(1, "object show stash/ann" + host)).contains("NOT_FOUND");
  }

  private String restoreOfNow() throws InterruptedException {
    Instant now = Instant.now();
    Path moment = folder.resolve("moment-" + now.toEpochMilli());
    Await.until(() -> run(0, "history build --at " + now + " " + moment + archive));
    return "restore --overwrite " + moment + host + archive;
  }

  private void addClass(String name, String entry) throws IOException {
    run(
        0,
        "class apply --wait "
            + Files.writeString(folder.resolve(name + ".yaml"), name + ": " + entry)
            + host);
    save(name);
  }

  private void save(String className) {
    try (var tenure = Tenure.connect(lab.host("use/h1").address())) {
      tenure.activate(className, "ann", Claim.WAIT.orCreate()).writeAndRelease(new byte[1]);
    }
  }
}
