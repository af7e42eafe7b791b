package io.tenure.cli.guard;

import static io.tenure.cli.Waiting.until;
import static io.tenure.cli.guard.LocalGroup.tenure;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.HostClient;
import io.tenure.cli.Interrupted;
import io.tenure.cli.guard.LocalGroup.Ran;
import io.tenure.core.port.Address;
import io.tenure.host.Host;
import io.tenure.host.api.config.ConfigDocument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupApplyTest {
  private static final String MAIL = "classes: {mail: {survive: rack, replicas: 1}}\n";

  @TempDir Path folder;
  private final LocalGroup group = new LocalGroup();

  @AfterEach
  void stop() throws IOException {
    group.close();
    assertThat(group.bugs).isEmpty();
  }

  @Test
  void oneFileFoundsAGroupThenAddsAndRetiresClusters() throws IOException {
    Host eu = start("eu");
    Host us = start("us", eu);
    String first = "clusters:\n" + line("eu", eu) + line("us", us) + MAIL;

    assertThat(apply(0, first, "--dry-run"))
        .contains("+ form eu", "+ add us", "mail: new", "cannot be undone: the number of shards");
    assertThat(new HostClient(eu.httpUrl()).get("/v1/cluster", Map.class).get("formed"))
        .isEqualTo(false);
    assertThat(apply(0, first, "--comment", "abc123")).contains("founded; add `group: ");
    assertThat(apply(0, first)).contains("nothing differs");
    assertThat(history(eu)).containsExactly("found the group with eu, us", "add class mail");

    Host jp = start("jp", eu);
    String second =
        "clusters:\n"
            + line("eu", eu)
            + "  us: {retired: true, heir: jp}\n"
            + line("jp", jp)
            + MAIL.replace("}}", "}, bank: {survive: cluster, replicas: 1, standbys: {eu: [jp]}}}");
    assertThat(apply(0, second, "--dry-run")).contains("+ form jp", "- retire us, with heir jp");
    assertThat(history(eu)).hasSize(2);
    assertThat(apply(0, second)).contains("us is safe to switch off");
    assertThat(apply(0, second)).contains("nothing differs");
    assertThat(history(eu)).endsWith("add jp", "add class bank", "retire us (heir jp)").hasSize(5);
  }

  @Test
  void aRefusedFileChangesNothingAndItsDryRunIsRefusedAlike() throws IOException {
    Host eu = start("eu");
    Host us = start("us", eu);
    String both = "clusters:\n" + line("eu", eu) + line("us", us);
    apply(0, both + MAIL);
    Host jp = start("jp", eu);
    String three = both + line("jp", jp);

    refused(1, three.replace(line("us", us), "") + MAIL, "us: {retired: true}");
    refused(1, three + MAIL.replace("replicas: 1", "replicas: 2"), "needs --force");
    refused(1, three.replaceFirst("shards: 4", "shards: 8") + MAIL, "formed with 4 shards");
    refused(2, "group: another\n" + three + MAIL, "the file's 'group' is another");
    refused(2, "group:\n" + three + MAIL, "group.yaml:1: 'group' has no value");
    refused(2, both + line("jp", us) + MAIL, "leads to host us/");

    assertThat(history(eu)).hasSize(2);
    assertThat(new HostClient(jp.httpUrl()).get("/v1/cluster", Map.class).get("formed"))
        .isEqualTo(false);
  }

  @Test
  void aClusterThatWasFormedWithOtherShardsIsRefusedBeforeItJoins() throws IOException {
    Host eu = start("eu");
    String first = "clusters:\n" + line("eu", eu);
    apply(0, first);
    Host us = start("us", eu);
    var blank = new HostClient(us.httpUrl());
    until(
        () ->
            assertThat(tenure("cluster", "init", "--shards", 8, "--host", us.httpUrl()).status())
                .isZero());
    until(() -> assertThat(blank.get("/v1/cluster", Map.class).get("shards")).isEqualTo(8));

    refused(1, first + line("us", us), "us was formed with 8 shards");

    assertThat(history(eu)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "apply FILE, config add us, retire us",
    "config retire us --wait, config add us, undone version",
    "class apply CLASSES --wait, class apply OLD, undone version",
    "class close mail --wait, class reopen mail, undone version"
  })
  void aWaitFailsIfAnotherOperatorUndoesItsChange(String command, String rival, String said)
      throws IOException {
    Host eu = start("eu");
    Host us = start("us", eu);
    String staying = "clusters:\n" + line("eu", eu);
    apply(0, staying + line("us", us) + MAIL);
    String mail = "mail: {survive: rack, replicas: 1%s}";
    Map<String, Path> files =
        Map.of(
            "FILE", write("retiring.yaml", staying + "  us: {retired: true}\n" + MAIL),
            "CLASSES", write("new.yaml", mail.formatted(", rules: [rack != r9]")),
            "OLD", write("old.yaml", mail.formatted("")));
    Function<String, String[]> words =
        line ->
            Stream.of(
                    (line.startsWith("apply") ? line : line + " --host " + eu.httpUrl()).split(" "))
                .map(word -> files.containsKey(word) ? files.get(word).toString() : word)
                .toArray(String[]::new);

    Interrupted first =
        Interrupted.at(
            "accepted as",
            () -> until(() -> assertThat(tenure((Object[]) words.apply(rival)).status()).isZero()),
            words.apply(command));

    assertThat(first.output()).contains("somebody else", said);
    assertThat(first.status()).isOne();
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  @Test
  void noGroupIsFoundedWhileOneMayExist() throws IOException {
    Host eu = start("eu");
    String blank = "clusters:\n" + line("eu", eu);
    Host us = start("us", eu);
    String silent = line("us", us);
    group.hosts.removeLast().close();

    refused(1, blank + silent, "us: nothing answers");
    refused(1, "group: 1x9k2ab\n" + blank, "take the 'group' line out");
    refused(1, blank + "  us: {retired: true}\n", "take the retired clusters out");

    assertThat(new HostClient(eu.httpUrl()).get("/v1/cluster", Map.class).get("formed"))
        .isEqualTo(false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "eu: {hosts: 3} | group.yaml:2: give 'http'",
        "eu: {http: 'a b'} | group.yaml:2: http://a b is not a host's HTTP address",
        "eu: {http: a, shards: 0} | shards must be from 1",
        "eu: {http: a, heir: us} | only a cluster with 'retired: true' has an heir",
        "eu: {retired: true} | clusters that are not retired",
        "eu: {http: a, shards: } | shards' has no value",
        "eu: {http: a, retired: } | retired' has no value",
        "eu: {htp: a} | htp"
      })
  void aBadFileIsRefusedWithItsCause(String cluster, String cause) throws IOException {
    assertThat(apply(2, "clusters:\n  " + cluster)).contains(cause);
  }

  private Host start(String cluster, Host... seeds) throws IOException {
    List<Address> join = Stream.of(seeds).map(Host::address).toList();
    Host host = group.start(folder, cluster, cluster + "1", join, null);
    group.hosts.add(host);
    return host;
  }

  private static String line(String cluster, Host host) {
    return "  %s: {http: '%s', shards: 4}\n".formatted(cluster, host.httpUrl());
  }

  private static List<String> history(Host host) {
    var history =
        new HostClient(host.httpUrl()).get("/v1/config/history", ConfigDocument.History.class);
    return history.versions().stream().map(ConfigDocument::summary).toList();
  }

  private void refused(int status, String text, String cause) throws IOException {
    String limit = cause.contains("nothing answers") ? "--timeout=1s" : "--timeout=1m";
    assertThat(apply(status, text, limit, "--dry-run")).contains(cause);
    assertThat(apply(status, text, limit)).contains(cause);
  }

  private String apply(int status, String text, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("group.yaml"), text);
    Ran ran = tenure(Stream.concat(Stream.of("apply", file), Stream.of(options)).toArray());
    assertThat(ran.status()).as(ran.output()).isEqualTo(status);
    return ran.output();
  }
}
