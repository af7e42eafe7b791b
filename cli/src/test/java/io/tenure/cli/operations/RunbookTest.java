package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every runbook of docs/runbooks.md in turn, by its commands, on real processes. */
class RunbookTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 4}, deu: {hosts: 3}, jpn: {hosts: 3}, aus: {hosts: 3}}
      joined: [use, deu, jpn]
      shards: 4
      settings: {standing: 6s, isolation-limit: 6s, host-lease: 3s, session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack, rules: [at most 1 per rack]}
        escrow: {survive: cluster, rules: [at most 1 per rack]}
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private Lab lab;
  private Terminal operator;

  @Test
  void anOperatorsHardestWeek() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder, _ -> {});
    try {
      operator = new Terminal(lab.host("use/h1"));
      launch();
      plannedRetirement();
      outage();
      regionReturns();
      abandonment();
      protectingAClass();
      lostRack();
      lostMajority();
    } finally {
      lab.close();
    }
  }

  private void launch() {
    assertThat(operator.run("status")).containsPattern("aus +unjoined");
    assertThat(operator.run("config add aus --dry-run")).contains("nothing changed");
    assertThat(operator.refused("config inject use,deu,aus --after 1")).contains("MIXED_CHANGE");
    operator.run("config add aus --wait --comment launch");
    assertThat(operator.refused("config retire aus --after 1")).contains("CONFLICT");
    assertThat(operator.run("config show")).contains("use, deu, jpn, aus");
    assertThat(operator.run("config history")).containsPattern("2 .*add aus +launch");
    in("aus").save("inventory", "ann", "sword");
  }

  private void plannedRetirement() {
    assertThat(operator.run("config retire aus --heir deu --wait"))
        .contains("aus is safe to switch off");
    hostsOf("aus").forEach(lab::kill);
    assertThat(in("deu").load("inventory", "ann")).isEqualTo("sword");
  }

  private void outage() {
    in("jpn").save("inventory", "jun", "bow");
    in("jpn").save("escrow", "deal", "gold");
    hostsOf("jpn").forEach(lab::kill);
    assertThat(operator.run("status")).containsPattern("jpn +joined, DARK");
    assertThat(operator.refused("config retire jpn")).contains("STRANDED", "inventory", "--strand");
    assertThat(operator.run("config retire jpn --strand --heir deu --wait"))
        .contains("stranded until jpn returns: inventory")
        .doesNotContain("jpn is safe to switch off");
    assertThat(in("use").load("escrow", "deal")).isEqualTo("gold");
    assertThat(in("use").load("inventory", "jun")).isEqualTo("STRANDED");
    assertThat(operator.run("object list inventory --stranded")).contains("jun\n");
  }

  private void regionReturns() {
    hostsOf("jpn").forEach(lab::start);
    until(() -> assertThat(operator.run("status")).containsPattern("switch off:\\n(.*\\n)? +jpn"));
    operator.run("config add jpn --wait");
    assertThat(in("jpn").load("inventory", "jun")).isEqualTo("bow");
  }

  private void abandonment() {
    in("deu").save("inventory", "dirk", "axe");
    hostsOf("deu").forEach(lab::kill);
    assertThat(operator.run("config retire deu --strand --wait"))
        .contains("inventory objects that deu inherited from jpn");
    until(
        () ->
            assertThat(operator.run("config abandon deu --dry-run"))
                .contains("lost for good: inventory objects of deu"));
    operator.run("config abandon deu --wait");
    assertThat(in("use").load("inventory", "dirk", Claim.FAIL.orCreate())).isEqualTo("LOST");
    assertThat(in("use").load("inventory", "dirk", Claim.FAIL.acceptingLoss())).isEmpty();
    assertThat(in("use").load("inventory", "jun")).isEqualTo("bow");

    hostsOf("aus").forEach(lab::start);
    until(() -> assertThat(operator.run("status")).containsPattern("aus +retired +\\d+ +3/3"));
    operator.run("config add aus --wait");
  }

  private void protectingAClass() throws IOException {
    String safer = "inventory: {survive: cluster, rules: [at most 1 per rack]}";
    String file = Files.writeString(folder.resolve("classes.yaml"), safer).toString();
    assertThat(operator.run("class apply --dry-run", file)).contains("can be met");
    String listedAsSafe = "Would survive a cluster's loss:(\\n  .*)*\\binventory";
    assertThat(operator.run("status")).doesNotContainPattern(listedAsSafe);
    assertThat(operator.run("class apply --wait", file)).contains("class inventory is protected");
    assertThat(operator.run("status")).containsPattern(listedAsSafe);
    assertThat(operator.run("class list")).containsPattern("escrow +3 +cluster");
  }

  private void lostRack() throws IOException {
    lab.kill("use/h4");
    until(() -> assertThat(operator.run("status")).contains("h4 is down"));
    in("use").save("inventory", "una", "helm");
    assertThat(operator.refused("cluster recover")).contains("--lose h4");
    operator.run("cluster recover --lose h4");
    until(() -> assertThat(operator.run("status")).containsPattern("use .* 3/3 .* 12/12 conform"));

    replace("use/h4");
    until(() -> assertThat(operator.run("status")).containsPattern("use .* 4/4 .* 12/12 conform"));
    operator.run("repair throttle 128MiB");
    operator.run("drain r3 --wait");
    assertThat(operator.run("safe-to-stop r3")).contains("holds nothing");
    assertThat(in("use").load("inventory", "una")).isEqualTo("helm");
  }

  private void lostMajority() throws IOException {
    in("aus").save("inventory", "abe", "ring");
    List<String> lost = List.of("aus/h1", "aus/h2");
    lost.forEach(lab::kill);
    var survivor = new Terminal(lab.host("aus/h3"));
    until(() -> assertThat(survivor.refused("cluster recover")).contains("--rebuild --lose h1,h2"));
    survivor.run("cluster recover --rebuild --lose h1,h2 --switched-off --unchanged");
    for (String id : lost) {
      replace(id);
    }
    until(() -> assertThat(operator.run("status")).containsPattern("aus .* 3/3 .* 12/12 conform"));
    assertThat(in("aus").load("inventory", "abe")).isEqualTo("ring");
  }

  /** Starts a host again with an empty data folder. */
  private void replace(String id) throws IOException {
    Path data = Path.of(lab.host(id).data());
    Files.move(data, data.resolveSibling("lost"));
    lab.start(id);
  }

  private Players in(String cluster) {
    return new Players(lab, cluster);
  }

  private List<String> hostsOf(String cluster) {
    return lab.hosts().stream().filter(h -> h.cluster().equals(cluster)).map(LabHost::id).toList();
  }
}
