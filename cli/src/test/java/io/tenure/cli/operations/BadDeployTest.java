package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.HostClient;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.core.backup.Restores;
import io.tenure.examples.Inventory;
import io.tenure.examples.Player;
import io.tenure.examples.Trades;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook "A bad deploy", by its commands, on real processes, with the trade recipe. */
class BadDeployTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 3}, deu: {hosts: 3}}
      joined: [use, deu]
      shards: 4
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack}
        escrow: {survive: cluster}
      """;
  private static final String EMPTY =
      """
      clusters: {aus: {hosts: 3}}
      joined: [aus]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack}
      """;
  private static final int PLAYERS = 16;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private final AtomicBoolean trading = new AtomicBoolean(true);
  private final AtomicInteger trades = new AtomicInteger();

  @Test
  void aBackupTakenDuringTradesUndoesAWipeAndFillsAnotherGroup() throws Exception {
    String backup = folder.resolve("backup").toString();
    try (Lab lab = lab("live", TOPOLOGY)) {
      var operator = new Terminal(lab.host("use/h1"));
      var use = new Players(lab, "use");
      var deu = new Players(lab, "deu");
      try (Tenure tenure = use.connect()) {
        for (int player = 0; player < PLAYERS; player++) {
          try (Owned owned = tenure.activate("inventory", "p" + player, Claim.WAIT.orCreate())) {
            owned.write(new Inventory(List.of("item" + player), Map.of()).bytes());
          }
        }
      }
      backUpWhileTrading(operator, use, deu, backup);
      for (int player = 0; player < PLAYERS; player += 2) {
        deu.save("inventory", "p" + player, "wiped");
      }
      use.save("inventory", "since", "sword");

      assertThat(operator.refused("restore " + backup)).contains("--overwrite");
      assertThat(operator.run("restore --dry-run", backup))
          .containsPattern("inventory +\\d+ +\\d+ +0 +1\n");
      assertThat(use.load("inventory", "since")).isEqualTo("sword");
      assertDamageIsRefused(operator, Path.of(backup));
      assertPartIsRestoredOnlyByForce(operator, use, backup);
      try (Tenure tenure = use.connect()) {
        Owned held = tenure.activate("inventory", "p1", Claim.WAIT);
        assertThat(operator.run("restore --overwrite", backup)).contains("The group is open");
        assertThatThrownBy(() -> held.write(new byte[0])).isInstanceOf(TenureException.class);
      }
      assertThat(use.load("inventory", "since")).isEqualTo("NOT_FOUND");
      assertEveryItemOnce(deu);
      int bytes = new Inventory(List.of("item0"), Map.of()).bytes().length * PLAYERS + 6;
      assertThat(operator.run("status --objects"))
          .containsPattern("inventory +deu +16 +" + bytes + "\n");
      // Pointers, tombstones and standbys' copies are left out here too.
      until(
          () ->
              assertThat(operator.run("status --all"))
                  .containsPattern("inventory +16 +\\d+ +deu\n")
                  .containsPattern("inventory +0 +0 +use\n"));
      assertThat(operator.run("status --json")).contains("\"settled\":", "\"objects\":16");
    }
    try (Lab lab = lab("empty", EMPTY)) {
      var operator = new Terminal(lab.host("aus/h1"));
      assertThat(operator.refused("restore --revive-erased " + backup)).contains("--home");
      assertAnObjectMadeJustInTimeIsKept(lab, backup);
      operator.run("restore --revive-erased --home aus", backup);
      assertEveryItemOnce(new Players(lab, "aus"));
    }
  }

  private Lab lab(String name, String topology) throws IOException {
    Path own = Files.createDirectory(folder.resolve(name));
    return Lab.temporary(Files.writeString(own.resolve("lab.yaml"), topology), own, _ -> {});
  }

  private void backUpWhileTrading(Terminal operator, Players use, Players deu, String backup)
      throws Exception {
    try (Tenure sellers = use.connect();
        Tenure buyers = deu.connect();
        ExecutorService pairs = Executors.newVirtualThreadPerTaskExecutor()) {
      var running = new ArrayList<Future<?>>();
      try {
        for (int player = 0; player < PLAYERS; player += 2) {
          String ann = "p" + player;
          String bob = "p" + (player + 1);
          running.add(pairs.submit(() -> trade(sellers, ann, buyers, bob)));
        }
        until(() -> assertThat(trades.get()).isGreaterThan(PLAYERS));
        assertThat(operator.run("backup", backup)).contains("paused for at most", "objects saved");
      } finally {
        trading.set(false);
      }
      for (Future<?> pair : running) {
        pair.get();
      }
    }
  }

  /** Any lost hold fails the test. */
  private void trade(Tenure sellers, String annId, Tenure buyers, String bobId) {
    try (var ann = new Player(sellers.activate("inventory", annId, Claim.WAIT));
        var bob = new Player(buyers.activate("inventory", bobId, Claim.WAIT))) {
      while (trading.get()) {
        String escrow = new Trades(sellers).offer(ann, item(ann), bobId, item(bob));
        new Trades(buyers).accept(bob, escrow);
        new Trades(buyers).settle(bob);
        new Trades(sellers).settle(ann);
        trades.incrementAndGet();
      }
    }
  }

  private static String item(Player player) {
    return player.items().getFirst();
  }

  private void assertPartIsRestoredOnlyByForce(Terminal operator, Players use, String backup)
      throws IOException {
    Path ids =
        Files.writeString(folder.resolve("ids"), "\uFEFFinventory/p0\r\n\r\ninventory/typo\r\n");
    String command = "restore --overwrite --ids " + ids + " " + backup;
    assertThat(operator.refused(command)).contains("duplicate", "--force");
    assertThat(operator.badInput("restore --class nope " + backup)).contains("no class 'nope'");
    assertThat(operator.run(command + " --dry-run"))
        .containsPattern("inventory +0 +1 +0 +0\n")
        .contains("inventory/typo");
    assertThat(operator.run(command + " --force")).contains("1 objects restored");
    assertThat(use.load("inventory", "p0")).contains("item");
    assertThat(use.load("inventory", "p2")).isEqualTo("wiped");
  }

  /** As if a run had found the group empty, and a game server had saved before it was closed. */
  private static void assertAnObjectMadeJustInTimeIsKept(Lab lab, String backup) throws Exception {
    var operator = new Terminal(lab.host("aus/h1"));
    var players = new Players(lab, "aus");
    players.save("inventory", "early", "sword");
    var sums = new TreeMap<String, String>();
    Files.readAllLines(Path.of(backup, "SHA256SUMS"))
        .forEach(line -> sums.put(line.substring(66), line.substring(0, 64)));
    byte[] id = MessageDigest.getInstance("SHA-256").digest(sums.toString().getBytes(UTF_8));
    var look =
        new Restores.Begin(
            HexFormat.of().formatHex(id, 0, 8) + "-aus-if-empty",
            0,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    until(() -> new HostClient(lab.host("aus/h1").http()).post("/v1/restore", look, Map.class));

    assertThat(operator.refused("restore --revive-erased --home aus " + backup))
        .contains("has inventory objects");
    try (Tenure tenure = players.connect()) {
      tenure.activate("inventory", "early", Claim.WAIT).delete();
    }
  }

  private static void assertDamageIsRefused(Terminal operator, Path backup) throws IOException {
    Path file = backup.resolve("inventory,use.jsonl");
    String whole = Files.readString(file);
    Files.writeString(file, whole.replaceFirst("\"p", "\"q"));
    assertThat(operator.badInput("restore --overwrite " + backup)).contains("damaged", "checksum");
    Files.writeString(file, whole);
    Path sums = Files.move(backup.resolve("SHA256SUMS"), backup.resolve("aside"));
    assertThat(operator.badInput("restore --overwrite " + backup)).contains("not a whole backup");
    Files.move(sums, backup.resolve("SHA256SUMS"));
  }

  private static void assertEveryItemOnce(Players players) {
    var items = new ArrayList<String>();
    try (Tenure tenure = players.connect()) {
      for (int player = 0; player < PLAYERS; player++) {
        try (Owned owned = tenure.activate("inventory", "p" + player, Claim.WAIT)) {
          new Trades(tenure).settle(new Player(owned));
          items.addAll(Inventory.of(owned.state()).items());
        }
      }
    }
    assertThat(items)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, PLAYERS).mapToObj(player -> "item" + player).toList());
  }
}
