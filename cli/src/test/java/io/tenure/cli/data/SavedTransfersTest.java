package io.tenure.cli.data;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.record.Wrapped;
import io.tenure.core.wire.Booking;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores and imports of an inventory and a bag that a cut caught in a trade and in a letter. */
class SavedTransfersTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      settings: {session-ttl: 4s}
      classes:
        inventory: &plain {replicas: 1, survive: rack}
        bag: *plain
        purse: *plain
        wallet: *plain
      """;
  private static final long TRADE = 7;
  private static final long LETTER = 8;
  private static final long BOOKING = 9;

  @TempDir static Path folder;
  private static Lab lab;
  private static BackupFolder.Manifest empty;

  @BeforeAll
  static void start() throws IOException {
    lab =
        Lab.temporary(
            Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY),
            folder.resolve("lab"),
            _ -> {});
    succeed("backup", folder.resolve("empty"));
    empty = new BackupFolder(folder.resolve("empty")).open();
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void anObjectThatIsRestoredAloneHasItsPartAndItsLetter() throws IOException {
    Path backup = backup(Map.of("inventory", inventory("ann"), "bag", bag("ann")));
    Path ids = Files.writeString(folder.resolve("ids"), "bag/ann");

    succeed("restore", backup, "--overwrite", "--force", "--ids", ids);

    assertFinished(liveBags().get("ann"));
  }

  @Test
  void soHasOneWhosePartnerIsLeftOutAsErased() throws IOException {
    var backup = new BackupFolder(backup(Map.of("inventory", inventory("bo"), "bag", bag("bo"))));
    backup.settle(backup.open());
    backup.leaveOut((className, _) -> className.equals("inventory"));
    var read = new ArrayList<Wrapped>();

    backup.readAll(backup.open(), (_, line) -> read.add(BackupFolder.bodyOf(line)));

    assertThat(read).singleElement().satisfies(SavedTransfersTest::assertFinished);
  }

  @Test
  void theReceiverOfALetterThatWaitsInAnErasedObjectIsNamed() throws IOException {
    var waiting =
        Envelope.newBuilder()
            .addOutbox(Outbound.newBuilder().setId(LETTER).setTo(Requests.name("bag", "gil")));
    var backup = new BackupFolder(backup(Map.of("inventory", saved("gil", waiting))));
    backup.leaveOut((_, _) -> true);

    backup.readAll(backup.open(), (_, _) -> {});

    assertThat(backup.unreached()).containsExactly(Requests.name("bag", "gil"));
  }

  @Test
  void aDeletedNameRefusesItsOldPostAfterAnImport() {
    Instant issued = Instant.now();
    Path file = folder.resolve("without-hal");
    try (var game = Tenure.connect(lab.host("use/h1").address())) {
      Owned hal = game.activate("wallet", "hal", Claim.FAIL.orCreate());
      game.post("wallet", "hal", "order", issued, new byte[1]);
      hal.close();
      succeed("object", "delete", "wallet/hal", "--discard");
      succeed("export", "wallet", file);
      succeed("import", "bag", file);
      succeed("backup", folder.resolve("after-hal"));
      succeed("import", "inventory", folder.resolve("after-hal/wallet,use.jsonl"));

      for (String className : List.of("bag", "inventory")) {
        game.activate(className, "hal", Claim.FAIL.orCreate());
        assertThatThrownBy(() -> game.post(className, "hal", "order", issued, new byte[1]))
            .hasMessageContaining("TOO_OLD");
      }
    }
  }

  @Test
  void aDeletedNameThatWasImportedDoesNotKeepItsObjectOutOfALaterImport() throws IOException {
    Path file = Files.writeString(folder.resolve("without-ida"), "");
    Files.writeString(DeletedNames.beside(file), "{\"id\": \"ida\"}");
    assertThat(Ran.at(lab.host("use/h1").http(), "import", "purse", file).err())
        .contains("without-ida.deleted:1");
    Files.writeString(DeletedNames.beside(file), "{\"id\": \"ida\", \"postsAfterMs\": 9}");
    succeed("import", "purse", file);
    assertThat(refuse("object", "show", "purse/ida")).contains("NOT_FOUND");

    succeed("import", "purse", Files.writeString(file, "{\"id\": \"ida\", \"state\": \"\"}"));
    succeed("object", "show", "purse/ida");
    try (var game = Tenure.connect(lab.host("use/h1").address())) {
      assertThatThrownBy(() -> game.post("purse", "ida", "k", Instant.ofEpochMilli(9), new byte[1]))
          .hasMessageContaining("TOO_OLD");
    }
  }

  @Test
  void anObjectThatLacksItsLinesLetterIsNotThereAlready() throws IOException {
    Envelope.Builder envelope = Envelope.newBuilder();
    envelope.addInboxBuilder().setId(LETTER);
    String bare = "{\"id\": \"jo\", \"state\": \"\"";
    String letter = Base64.getEncoder().encodeToString(envelope.build().toByteArray());
    Path file = Files.writeString(folder.resolve("jo"), bare + "}");
    succeed("import", "purse", file);
    Files.writeString(file, bare + ", \"envelope\": \"" + letter + "\"}");

    assertThat(Ran.at(lab.host("use/h1").http(), "import", "purse", file).status()).isOne();
    succeed("import", "inventory", file);
    succeed("import", "inventory", file);
  }

  @Test
  void anExportDeletesNoOtherFile() throws IOException {
    Path other =
        Files.writeString(folder.resolve("players.deleted"), "{\"id\": \"a\", \"state\": \"\"}");
    Ran ran = Ran.at(lab.host("use/h1").http(), "export", "purse", folder.resolve("players"));
    assertThat(ran.err()).contains("exists already");
    assertThat(other).exists();
  }

  @Test
  void aNameThatWasDeletedInBothClassesRefusesItsOldPost() throws IOException {
    Path file = Files.writeString(folder.resolve("without-kim"), "");
    Files.writeString(DeletedNames.beside(file), "{\"id\": \"kim\", \"postsAfterMs\": 9}");
    try (var game = Tenure.connect(lab.host("use/h1").address())) {
      game.activate("purse", "kim", Claim.FAIL.orCreate()).delete();
      succeed("import", "purse", file);
      game.activate("purse", "kim", Claim.FAIL.orCreate());
      assertThatThrownBy(() -> game.post("purse", "kim", "k", Instant.ofEpochMilli(9), new byte[1]))
          .hasMessageContaining("TOO_OLD");
    }
  }

  @Test
  void anObjectThatWouldBeLostIsNamedBeforehand() throws IOException {
    Path backup = backup(Map.of("bag", bag("cy")));

    assertThat(refuse("restore", backup, "--overwrite")).contains("LOST", "bag/cy", "--force");
    assertThat(refuse("import", "bag", backup.resolve("bag,use.jsonl"))).contains("LOST", "bag/cy");
    assertThat(liveBags()).doesNotContainKey("cy");
  }

  @Test
  void aBackupsFilesAreImportedInAnyOrder() throws IOException {
    Path backup = backup(Map.of("inventory", inventory("di"), "bag", bag("di")));

    for (String className : List.of("bag", "inventory", "bag")) {
      succeed("import", className, backup.resolve(className + ",use.jsonl"));
      assertFinished(liveBags().get("di"));
    }
  }

  @Test
  void aLoneFileNeedsTheOneWithTheOtherSide() throws IOException {
    Path backup = backup(Map.of("inventory", inventory("ed"), "bag", bag("ed")));
    Path bags = Files.move(backup.resolve("bag,use.jsonl"), folder.resolve("bags"));
    Path others = Files.move(backup.resolve("inventory,use.jsonl"), folder.resolve("others"));

    assertThat(refuse("import", "inventory", others)).contains("inventory/ed", "--with");
    assertThat(refuse("import", "bag", bags)).contains("bag/ed", "--with");
    assertThat(liveBags()).doesNotContainKey("ed");

    Path more = Files.createFile(folder.resolve("more"));
    succeed("import", "bag", bags, "--with", "inventory=" + others, "--with", "inventory=" + more);
    assertFinished(liveBags().get("ed"));
  }

  @Test
  void aDryRunCountsAnObjectWithOtherLettersAsChanged() throws IOException {
    var posted = Envelope.newBuilder().addInbox(Letter.newBuilder().setId(LETTER));
    succeed("import", "bag", backup(Map.of("bag", saved("flo", posted))).resolve("bag,use.jsonl"));
    var earlier = new BackupFolder(backup(Map.of("bag", saved("flo", Envelope.newBuilder()))));

    Differences found =
        Differences.of(
            lab.host("use/h1").client(),
            earlier,
            earlier.open().parts(),
            Selection.of(null, null, empty.classes().keySet()),
            "bag",
            true,
            Map.of(),
            0);

    assertThat(found.changed()).isOne();
  }

  private static void assertFinished(Wrapped bag) {
    assertThat(bag.state().toStringUtf8()).isEqualTo("traded");
    assertThat(bag.envelope().hasPrepared()).isFalse();
    assertThat(bag.envelope().getBookingsList()).isEmpty();
    assertThat(bag.envelope().getInboxList())
        .extracting(each -> each.getBody().toStringUtf8())
        .containsExactly("sword");
  }

  private static SavedObject inventory(String id) {
    ObjectRef bag = Requests.name("bag", id);
    return saved(
        id,
        Envelope.newBuilder()
            .setDecided(DecidedWrite.newBuilder().setTicket(TRADE).addOthers(bag))
            .addOutbox(
                Outbound.newBuilder()
                    .setId(LETTER)
                    .setTo(bag)
                    .setTicket(BOOKING)
                    .setBody(copyFromUtf8("sword"))));
  }

  private static SavedObject bag(String id) {
    ObjectRef inventory = Requests.name("inventory", id);
    return saved(
        id,
        Envelope.newBuilder()
            .setPrepared(
                PreparedWrite.newBuilder()
                    .setTicket(TRADE)
                    .setDecider(inventory)
                    .setSure(true)
                    .setState(copyFromUtf8("traded")))
            .addBookings(
                Booking.newBuilder().setTicket(BOOKING).setFrom(inventory).setLetter(LETTER)));
  }

  private static SavedObject saved(String id, Envelope.Builder envelope) {
    return SavedObject.newBuilder()
        .setId(id)
        .setVersion(1)
        .setEnvelope(envelope.build().toByteString())
        .build();
  }

  private static Path backup(Map<String, SavedObject> byClass) throws IOException {
    Path dir = Files.createTempDirectory(folder, "backup");
    var backup = new BackupFolder(dir);
    var parts = new ArrayList<ClassSize>();
    for (var each : byClass.entrySet()) {
      try (var file = backup.new Writer(each.getKey(), "use")) {
        file.append(List.of(each.getValue()));
        parts.add(new ClassSize(each.getKey(), "use", file.finish(), 0));
      }
    }
    seal(backup, empty, parts);
    return dir;
  }

  static void seal(BackupFolder backup, BackupFolder.Manifest empty, List<ClassSize> parts)
      throws IOException {
    backup.seal(
        new BackupFolder.Manifest(
            backup.format(false),
            empty.asked(),
            empty.taken(),
            empty.version(),
            empty.era(),
            empty.clusters(),
            empty.classes(),
            0,
            parts,
            null,
            null,
            false,
            empty.origin(),
            null,
            null,
            null));
  }

  private static Map<String, Wrapped> liveBags() throws IOException {
    Path file = Files.createTempDirectory(folder, "export").resolve("bags");
    succeed("export", "bag", file);
    var bags = new HashMap<String, Wrapped>();
    BackupReader.read(file, (line, _) -> bags.put(line.id(), line.body()));
    return bags;
  }

  private static void succeed(Object... words) {
    Ran ran = Ran.at(lab.host("use/h1").http(), words);
    assertThat(ran.status()).as(ran.toString()).isZero();
  }

  private static String refuse(Object... words) {
    Ran ran = Ran.at(lab.host("use/h1").http(), words);
    assertThat(ran.status()).as(ran.toString()).isOne();
    return ran.err();
  }
}
