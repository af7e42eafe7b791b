package io.tenure.placement;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.placement.Placer.Access;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacerTest {
  private static final Policy BY_RACK = Policy.parse(3, List.of("at most 1 per rack"));
  private static final Policy ROOMY = Policy.parse(1, List.of("freedisk > 100B"));

  @Test
  void aCapThatLeavesNoRoomToSpareIsMetWhateverTheOrderOfTheHosts() {
    Policy capped = Policy.parse(3, List.of("at most 1 per rack", "shards <= 2"));
    List<String> racks = List.of("a", "a", "b", "b", "c", "d");
    for (int first = 0; first < 30; first++) {
      var hosts = new ArrayList<Site>();
      for (String rack : racks) {
        hosts.add(Site.of("h" + (first + hosts.size()), Map.of("rack", rack)));
      }

      List<List<String>> found =
          new Problem(capped, hosts, List.of(), List.of(), 4).solve().placements();

      assertThat(found).hasSize(4);
      assertThat(hosts)
          .allMatch(host -> found.stream().filter(on -> on.contains(host.name())).count() == 2);
      assertThat(new Problem(capped, hosts, List.of(), List.of(), 5).solve().feasible()).isFalse();
    }
  }

  @Test
  void anOlderCopyIsTakenBackWhereANewOneWouldNotBeSent() {
    var placer = new Placer(ROOMY, 0.1);
    placer.add(Site.of("substitute", Map.of()).withDisk(500, 1_000).withShards(4), 4, Access.OPEN);
    placer.add(Site.of("back", Map.of()).withDisk(115, 1_000), 0, Access.OPEN);

    assertThat(placer.relieve(List.of("substitute"), Home.ANYWHERE, "substitute")).isNull();
    assertThat(placer.handBack(List.of("substitute"), "back")).containsExactly("back");
  }

  /** Counting on returns can take a load below the nothing that a lost host has. */
  @Test
  void aLostHostIsNoDonor() {
    var placer = new Placer(BY_RACK, 0);
    placer.add(Site.of("a", Map.of("rack", "r1")).withShards(1), 1, Access.OPEN);
    placer.weighDown("a", -2);

    assertThat(
            Balancer.sweep(
                placer,
                List.of(List.of("a", "lost", "gone")),
                List.of(Home.ANYWHERE),
                100,
                (_, _) -> true))
        .isFalse();
  }

  /** The few NVMe hosts soon hold the most, and so come last among the offers. */
  @Test
  void tangledRulesOnManyHostsTakeFewStepsAndLoseNothing() {
    var hosts = new ArrayList<Site>();
    for (int i = 0; i < 600; i++) {
      String disk = i % 11 == 0 ? "nvme" : "ssd";
      hosts.add(
          Site.of(
              "h" + i,
              Map.of(
                  "rack",
                  "r" + i / 20,
                  "zone",
                  "z" + i / 20 % 4,
                  "power",
                  "p" + i % 7,
                  "disk",
                  disk)));
    }
    Policy policy =
        Policy.parse(
            5,
            List.of(
                "at most 1 per rack",
                "at most 1 per power",
                "prefer at most 1 per zone",
                "at least 2 where disk = nvme"));
    Placer placer = Placer.over(policy, hosts);

    for (int shard = 0; shard < 1_000; shard++) {
      List<String> layout = placer.place(List.of());
      placer.move(List.of(), layout);
      List<Site> sites = hosts.stream().filter(host -> layout.contains(host.name())).toList();
      assertThat(sites).hasSize(5);
      assertThat(policy.broken(sites)).isNull();
      assertThat(sites.stream().map(site -> site.tag("zone")).distinct()).hasSize(4);
    }

    assertThat(placer.effort()).isLessThan(20_000);
    assertThat(hosts)
        .filteredOn(host -> "nvme".equals(host.tag("disk")))
        .allSatisfy(host -> assertThat(placer.load(host.name())).isBetween(35, 38));
  }

  @Test
  void aNewRackGetsItsShareAndNothingElseMoves() {
    Placer placer = Placer.over(BY_RACK, racks(0, 5));
    List<List<String>> before = Balancer.settle(placer, fill(placer, 800));
    racks(5, 6).forEach(site -> placer.add(site, 0, Access.OPEN));

    List<List<String>> after = Balancer.settle(placer, before);

    assertThat(racks(0, 6)).allMatch(site -> Math.abs(placer.load(site.name()) - 100) <= 3);
    assertThat(IntStream.range(0, 800).filter(i -> !after.get(i).equals(before.get(i))))
        .hasSizeBetween(388, 400);
    assertThat(
            Balancer.sweep(
                placer,
                after,
                nCopies(after.size(), Home.ANYWHERE),
                Long.MAX_VALUE,
                (_, _) -> true))
        .isFalse();
  }

  @Test
  void aHostSharesItsShardsWithManyOthers() {
    List<List<String>> layouts = fill(Placer.over(BY_RACK, racks(0, 15)), 2000);

    assertThat(
            layouts.stream().filter(hosts -> hosts.contains("h0")).flatMap(List::stream).distinct())
        .hasSizeGreaterThan(40);
  }

  /**
   * Each of eight rooms is a plane of 49 points, any two of which share a line, so nine replicas do
   * not fit. No one rule shows that, and trying every way would take 50 to the eighth steps.
   */
  @Test
  void aPuzzleIsGivenUpAndSaidToBe() {
    List<Site> sites = eightRooms();
    Policy policy = noTwoOnALine();
    Placer placer = Placer.over(policy, sites);

    assertThat(placer.place(List.of())).isNull();

    long first = placer.effort();
    assertThat(placer.place(List.of())).isNull();

    assertThat(placer.effort() - first).isLessThan(100);
    assertThat(Explainer.unmet(policy, placer.open())).contains("too tangled");
  }

  /** A ninth host completes the puzzle, but not beside the host that has a copy now. */
  @Test
  void aPuzzleThatHasALayoutIsSolved() {
    var sites = new ArrayList<>(eightRooms());
    var tags = new HashMap<String, String>();
    IntStream.range(0, 8).forEach(slope -> tags.put("t" + slope, "apart"));
    tags.put("t0", "0-0");
    sites.add(Site.of("spare", tags));
    List<Site> layout =
        IntStream.rangeClosed(0, 8).mapToObj(room -> sites.get(room == 0 ? 7 : room * 49)).toList();
    if (noTwoOnALine().broken(layout) != null) {
      throw new IllegalStateException("the puzzle is meant to have this layout");
    }

    Placer placer = Placer.over(noTwoOnALine(), sites);
    for (int shard = 0; shard < 20; shard++) {
      List<String> found = placer.place(Copy.complete(List.of("h0")));
      assertThat(found).hasSize(9);
      assertThat(
              noTwoOnALine().broken(sites.stream().filter(s -> found.contains(s.name())).toList()))
          .isNull();
      placer.move(List.of(), found);
    }
  }

  /** Each of 32 tags has 24 values at random, and nine hosts are made to share none. */
  @Test
  void thePlacerSaysThatItGaveUpOnOneThatIsHiddenAmongRandomTags() {
    var random = new Random(1);
    var sites = new ArrayList<Site>();
    for (int host = 0; host < 3_000; host++) {
      var tags = new HashMap<String, String>();
      for (int tag = 0; tag < 32; tag++) {
        tags.put("t" + tag, "v" + (host < 9 ? host : random.nextInt(24)));
      }
      sites.add(Site.of("h" + host, tags));
    }
    var rules = IntStream.range(0, 32).mapToObj(tag -> "at most 1 per t" + tag).toList();

    Placer placer = Placer.over(Policy.parse(9, rules), sites);

    assertThat(placer.place(List.of())).isNull();
    assertThat(placer.gaveUp()).isTrue();
  }

  private static List<Site> eightRooms() {
    var sites = new ArrayList<Site>();
    for (int host = 0; host < 8 * 49; host++) {
      int x = host % 7;
      int y = host / 7 % 7;
      var tags = new HashMap<String, String>();
      for (int slope = 0; slope < 8; slope++) {
        tags.put("t" + slope, host / 49 + "-" + (slope == 7 ? x : (y + slope * x) % 7));
      }
      sites.add(Site.of("h" + host, tags));
    }
    return sites;
  }

  private static Policy noTwoOnALine() {
    return Policy.parse(9, IntStream.range(0, 8).mapToObj(t -> "at most 1 per t" + t).toList());
  }

  @Test
  void balanceNeverBendsARule() {
    var sites = new ArrayList<>(racks(0, 2));
    sites.add(Site.of("alone", Map.of("rack", "small")));
    Placer placer = Placer.over(Policy.parse(3, List.of("prefer at most 1 per rack")), sites);

    assertThat(Balancer.settle(placer, fill(placer, 40)))
        .allMatch(hosts -> hosts.contains("alone"));
  }

  @Test
  void aReplicaLeavesBeforeTheThresholdButOnlyForARoomyHost() {
    assertThat(placeFrom(105, 125)).containsExactly("other");
    assertThat(placeFrom(105, 115)).containsExactly("holder");
    assertThat(placeFrom(115, 900)).containsExactly("holder");
    assertThat(placeFrom(99, 101)).containsExactly("other");
    assertThat(placeFrom(99, 100)).isNull();
  }

  /** CockroachDB 94809. */
  @Test
  void aDrainBendsAPreferRuleButNoStrictOne() {
    assertThat(drainOneOfThreeRacks("at most 1 per rack")).contains("h8");
    assertThat(drainOneOfThreeRacks("prefer at most 1 per rack")).doesNotContain("h8");
  }

  @Test
  void aReturningHostIsCheaperThanAnUnfinishedSubstitute() {
    Placer placer = Placer.over(BY_RACK, racks(0, 4));
    var copies = new ArrayList<>(Copy.complete(List.of("h0", "h4")));
    copies.add(new Copy("h8", Copy.State.PARTIAL));
    copies.add(new Copy("h12", Copy.State.STALE));

    assertThat(placer.place(copies)).containsExactlyInAnyOrder("h0", "h4", "h12");
  }

  @Test
  void onlyTheRulesThatClashAreNamed() {
    Policy policy =
        Policy.parse(
            3, List.of("host != h0", "at most 1 per rack", "prefer rack = r0", "rack != r2"));

    assertThat(Explainer.unmet(policy, Placer.over(policy, racks(0, 3)).open()))
        .startsWith(
            "no 3 of the 12 available hosts meet 'at most 1 per rack' together with 'rack != r2'.");
  }

  private static List<String> drainOneOfThreeRacks(String rule) {
    var placer = new Placer(Policy.parse(3, List.of(rule)), 0);
    racks(0, 2).forEach(site -> placer.add(site, 1, Access.OPEN));
    racks(2, 3).forEach(site -> placer.add(site, 1, Access.LEAVING));
    return placer.place(Copy.complete(List.of("h0", "h4", "h8")));
  }

  private static List<String> placeFrom(int holderFree, int otherFree) {
    var placer = new Placer(ROOMY, 0.1);
    placer.add(Site.of("holder", Map.of()).withDisk(holderFree, 1000), 1, Access.OPEN);
    placer.add(Site.of("other", Map.of()).withDisk(otherFree, 1000), 0, Access.OPEN);
    return placer.place(Copy.complete(List.of("holder")));
  }

  private static List<List<String>> fill(Placer placer, int shards) {
    var layouts = new ArrayList<List<String>>();
    for (int shard = 0; shard < shards; shard++) {
      layouts.add(placer.place(List.of()));
      placer.move(List.of(), layouts.getLast());
    }
    return layouts;
  }

  /** Racks of four hosts. */
  private static List<Site> racks(int from, int to) {
    return IntStream.range(from * 4, to * 4)
        .mapToObj(host -> Site.of("h" + host, Map.of("rack", "r" + host / 4)))
        .toList();
  }
}
