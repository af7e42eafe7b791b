package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.Interrupted;
import io.tenure.cli.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores that stall, are refused, or meet another group than the one that was saved. */
class RestoreTest {
  private static final String COMMON =
      """
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      """;
  private static final String ONE =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      classes: {inventory: {replicas: 1, survive: rack}}
      """;
  private static final String TWO =
      """
      clusters: {use: {hosts: 1}, deu: {hosts: 1}}
      joined: [use, deu]
      classes:
        inventory: {replicas: 1, survive: rack}
        escrow: {replicas: 1, survive: cluster, standbys: {use: [deu]}}
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private Lab lab;
  private Terminal operator;
  private Players players;
  private String backup;

  @AfterEach
  void stop() {
    lab.close();
  }

  @Test
  void aRunThatStalledBeforeClosingLeavesAReopenedGroupAlone() throws IOException {
    startAndBackUp(ONE);
    changeRules();
    var interrupt = new IllegalStateException("interrupted");
    stallAt(
        "is closed",
        " --overwrite",
        () -> {
          throw interrupt;
        });

    // It speaks of the rules once it has seen the unfinished restore.
    String said = stallAt("saved rules", "", () -> finishAnotherRun(""));

    assertThat(said).contains("has ended meanwhile");
    assertThat(players.load("inventory", "ann")).isEqualTo("saved since");

    said = stallAt("saved rules", " --overwrite", () -> finishAnotherRun(" --overwrite"));

    assertThat(said).contains("another restore has begun meanwhile");
    assertThat(players.load("inventory", "ann")).isEqualTo("saved since");
  }

  @Test
  void aRunThatAnotherHasOvertakenDoesNotAskToBeRunAgain() throws IOException {
    startAndBackUp(ONE);

    String said = stallAt("Deleting", " --overwrite", () -> finishAnotherRun(""));

    assertThat(said).contains("The group is open").doesNotContain("stays closed", "run it again");
    assertThat(operator.badInput("restore --overwrite --force --class , " + backup))
        .contains("--class names no class");
    assertThat(players.load("inventory", "ann")).isEqualTo("saved since");
  }

  @Test
  void theObjectsOfARetiredClusterThatStillRunsGoToItsHeir() throws IOException {
    start("group", TWO);
    new Players(lab, "deu").save("inventory", "bob", "shield");
    backUp();
    operator.run("config retire deu --wait");

    operator.run("restore --overwrite", backup);

    assertThat(players.load("inventory", "bob")).isEqualTo("shield");
  }

  @Test
  void aRefusalChangesNoRules() throws IOException {
    startAndBackUp(TWO);
    changeRules();
    String before = operator.run("class list");
    lab.kill("deu/h1");

    assertThat(operator.refused("restore --overwrite --rules " + backup)).contains("deu");
    assertThat(operator.run("class list")).isEqualTo(before);
  }

  @Test
  void standbysThatTheGroupNeverHadAreLeftOut() throws IOException {
    start("group", TWO);
    players.save("escrow", "e1", "terms");
    backUp();
    lab.close();
    start("elsewhere", ONE);

    assertThat(operator.run("restore --revive-erased", backup))
        .contains("escrow names standbys for [use]");
    assertThat(players.load("escrow", "e1")).isEqualTo("terms");
  }

  @Test
  void forcingAPartForcesNoRules() throws IOException {
    startAndBackUp(ONE.replace("hosts: 1", "hosts: 2"));
    Path file =
        Files.writeString(folder.resolve("more.yaml"), "inventory: {replicas: 2, survive: rack}");
    operator.run("class apply --wait", file.toString());
    String before = operator.run("class list");
    String part = "restore --overwrite --rules --force --class inventory ";

    assertThat(operator.refused(part + backup)).contains("give --force-rules");
    assertThat(operator.run("class list")).isEqualTo(before);

    operator.run(part + "--force-rules", backup);
    assertThat(operator.run("class list")).isNotEqualTo(before);
  }

  @Test
  void whatWasLostIsLostInAnotherGroup() throws IOException {
    String three =
        ONE.replace(
            "}}\njoined: [use]", "}, deu: {hosts: 1}, jpn: {hosts: 1}}\njoined: [use, deu, jpn]");
    String quick = "{standing: 6s, isolation-limit: 6s, host-lease: 3s, ";
    startWith("group", three + COMMON.replace("{", quick));
    var doomed = new Players(lab, "jpn");
    doomed.save("inventory", "ann", "sword");
    String escrow;
    try (var tenure = doomed.connect();
        var minted = tenure.mint("inventory")) {
      escrow = minted.id();
    }
    lab.kill("jpn/h1");
    until(() -> operator.run("config retire jpn --strand"));
    until(() -> operator.run("config abandon jpn --wait"));
    backUp();
    lab.close();
    start("elsewhere", ONE);
    assertThat(Path.of(backup, "backup.json")).content().containsPattern("\"format\" ?: 2");
    Path ids = Files.writeString(folder.resolve("ids.txt"), "inventory/" + escrow);

    operator.run("restore --revive-erased --force --ids " + ids, backup);

    assertThat(players.load("inventory", escrow)).isEqualTo("LOST");
    assertThat(players.load("inventory", escrow + "0")).isEqualTo("NOT_FOUND");
    assertThat(players.load("inventory", "ann")).isEqualTo("NOT_FOUND");

    operator.run("restore --revive-erased", backup);

    assertThat(List.of(escrow, escrow + "1", "ann"))
        .map(id -> players.load("inventory", id))
        .containsOnly("LOST");
    assertThat(players.load("inventory", "bob")).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void disksNeedNotHoldTheBackupBesideWhatItReplaces(boolean ofAStandby, boolean byId)
      throws IOException {
    start(
        "group",
        ofAStandby
            ? TWO.replace("deu: {hosts: 1}", "deu: {hosts: 1, quota: 64MiB}")
            : ONE + "quota: 64MiB\n");
    String type = ofAStandby ? "escrow" : "inventory";
    String large = "x".repeat(1 << 20);
    List<String> ids = IntStream.range(0, 34).mapToObj(i -> "p" + i).toList();
    ids.forEach(id -> players.save(type, id, large));
    backUp();
    for (String id : ids) {
      players.save(type, id, "ruined");
      until(() -> players.save(type, "junk-" + id, large));
    }

    Path listed =
        Files.write(
            folder.resolve("ids.txt"),
            ids.stream().flatMap(id -> Stream.of(type + "/" + id, type + "/junk-" + id)).toList());

    operator.run("restore --overwrite" + (byId ? " --force --ids " + listed : ""), backup);

    assertThat(ids).allMatch(id -> players.load(type, id).equals(large));
    assertThat(players.load(type, "junk-p0")).isEqualTo("NOT_FOUND");
  }

  private void start(String name, String topology) throws IOException {
    startWith(name, topology + COMMON);
  }

  private void startWith(String name, String text) throws IOException {
    Path own = Files.createDirectory(folder.resolve(name));
    lab = Lab.temporary(Files.writeString(own.resolve("lab.yaml"), text), own, _ -> {});
    operator = new Terminal(lab.host("use/h1"));
    players = new Players(lab, "use");
  }

  private void startAndBackUp(String topology) throws IOException {
    start("group", topology);
    players.save("inventory", "ann", "sword");
    backUp();
  }

  private void backUp() {
    backup = folder.resolve("backup").toString();
    until(() -> operator.run("backup", backup));
  }

  private void changeRules() throws IOException {
    String entry = "inventory: {replicas: 1, survive: rack, rules: [rack != r9]}";
    Path file = Files.writeString(folder.resolve("rules.yaml"), entry);
    operator.run("class apply --wait", file.toString());
  }

  private void finishAnotherRun(String options) {
    operator.run("restore" + options, backup);
    players.save("inventory", "ann", "saved since");
  }

  /** Runs a restore that stalls when it first prints those words. Gives all that it printed. */
  private String stallAt(String words, String options, Runnable meanwhile) {
    String[] args =
        ("restore " + backup + options + " --host " + lab.host("use/h1").http()).split(" ", -1);
    return Interrupted.at(words, meanwhile, args).output();
  }
}
