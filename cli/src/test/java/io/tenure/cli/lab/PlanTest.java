package io.tenure.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.host.HostFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanTest {
  private static final String GROUP =
      """
      clusters:
        use: {hosts: 9, rack-sizes: [6, 2, 1], tags: {zone: a}}
        deu: {hosts: 4, racks: 2}
      joined: [use]
      """;

  @TempDir Path folder;

  @Test
  void aHostGetsItsTagsQuotaAndHalfOfEachRoundTrip() throws IOException {
    Path file = write(GROUP + "rtt: azure\nhosts: {use/h2: {quota: 1GiB, tags: {zone: b}}}");
    var plan = new Plan(file, null, List.of());
    HostFile host = plan.hostFile(plan.local().get(1), null, null);
    assertThat(host.tags()).isEqualTo(Map.of("rack", "r2", "zone", "b"));
    assertThat(host.quota().bytes()).isEqualTo(1 << 30);
    assertThat(host.lab().delays()).isEqualTo(Map.of("deu", Duration.ofNanos(47_500_000)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 7, 13})
  void machinesAgreeAndNeverHoldAPartOfOneRackBesideAnother(int count) throws IOException {
    List<String> machines = IntStream.range(0, count).mapToObj(i -> "m" + i).toList();
    Path file = write(GROUP + "machines: " + machines);
    var all = new ArrayList<HostFile>();
    var racksOfMachines = new ArrayList<List<String>>();
    for (String machine : machines) {
      var plan = new Plan(file, machine, List.of());
      plan.local().forEach(slot -> all.add(plan.hostFile(slot, null, null)));
      racksOfMachines.add(plan.local().stream().map(Slot::rackId).distinct().toList());
    }
    List<String> addresses = all.stream().map(HostFile::listen).toList();
    assertThat(addresses).hasSize(13).doesNotHaveDuplicates();
    assertThat(all).allSatisfy(host -> assertThat(addresses).containsAll(host.join()));
    if (count >= 5) {
      assertThat(racksOfMachines).allSatisfy(racks -> assertThat(racks).hasSize(1));
    } else {
      assertThat(racksOfMachines.stream().flatMap(List::stream)).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clusters: {a: {hosts: 2, racks: 3}}~joined: [a]         | :1: clusters.a: racks must be
          clusters: {a: {hosts: 2}}~joined: [b]                   | :2: joined must name
          clusters: {../a: {hosts: 2}}~joined: [../a]             | :1: '../a' cannot name a cluster
          clusters: {a: {hosts: 2}}~joined: [a]~rtt: azure        | :1: azure has no round trips for a
          clusters: {a: {hosts: 2}}~joined: [a]~hosts: {a/h3: {}} | :3: a/h3 is not a host
          clusters: {a: {hosts: 2}}~joined: [a]~machines: [m]     | --machine must name
          """)
  void aBadTopologyIsRefused(String text, String message) throws IOException {
    Path file = write(text.replace('~', '\n'));
    assertThatThrownBy(() -> new Plan(file, null, List.of())).hasMessageContaining(message);
  }

  private Path write(String text) throws IOException {
    return Files.writeString(folder.resolve("lab.yaml"), text);
  }
}
