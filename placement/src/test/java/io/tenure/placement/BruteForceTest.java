package io.tenure.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.LongRange;

/** Holds the placer against every possible layout, scored by a second reading of the rules. */
class BruteForceTest {
  private static final List<String> TAGS = List.of("rack", "zone", "power");

  private record Check(
      String text, boolean strict, ToLongFunction<List<Site>> breaches, int bound) {}

  private record Case(List<Site> hosts, int replicas, List<Check> checks, List<String> existing) {
    Policy policy() {
      return Policy.parse(replicas, checks.stream().map(Check::text).toList());
    }

    Placer placer() {
      var placer = new Placer(policy(), 0);
      hosts.forEach(host -> placer.add(host, host.shards(), Placer.Access.OPEN));
      return placer;
    }

    /** The named hosts as they would be with the replica. */
    List<Site> holding(List<String> names) {
      return hosts.stream()
          .filter(host -> names.contains(host.name()))
          .map(host -> existing.contains(host.name()) ? host : host.withShards(host.shards() + 1))
          .toList();
    }

    /** Null if a strict rule is broken. */
    long[] score(List<String> names) {
      List<Site> layout = holding(names);
      var score = new long[4];
      for (Check check : checks) {
        long breaches = check.breaches().applyAsLong(layout);
        if (check.strict() && breaches > 0) {
          return null;
        }
        score[0] += breaches;
        for (Site site : layout) {
          if (check.bound() > 0 && site.freeBytes() <= check.bound()) {
            score[2] += Math.round((check.bound() - site.freeBytes()) / check.bound() * 1e9);
          }
        }
      }
      score[1] = names.stream().filter(name -> !existing.contains(name)).count();
      score[3] = layout.stream().mapToLong(Site::shards).sum();
      return score;
    }

    long[] best(List<String> chosen, int from) {
      if (chosen.size() == replicas) {
        return score(chosen);
      }
      long[] best = null;
      for (int i = from; i < hosts.size(); i++) {
        chosen.add(hosts.get(i).name());
        long[] score = best(chosen, i + 1);
        chosen.removeLast();
        if (score != null && (best == null || Arrays.compare(score, best) < 0)) {
          best = score;
        }
      }
      return best;
    }
  }

  @Property(seed = "2", tries = 6000, shrinking = ShrinkingMode.OFF)
  void smallClustersGetTheBestLayout(@ForAll @LongRange(min = 1L << 40) long seed) {
    var random = new SplittableRandom(seed);
    assertBest(draw(random, random.nextInt(1, 12), random.nextInt(1, 6)));
  }

  @Property(seed = "3", tries = 600, shrinking = ShrinkingMode.OFF)
  void theShortlistLosesNoBestLayout(@ForAll @LongRange(min = 1L << 40) long seed) {
    var random = new SplittableRandom(seed);
    assertBest(draw(random, random.nextInt(20, 32), random.nextInt(2, 4)));
  }

  /** Elasticsearch 108594: explain said "placeable" and the placer disagreed. */
  @Property(seed = "4", tries = 2000, shrinking = ShrinkingMode.OFF)
  void aHostThatIsCalledAllowedCanBePlaced(@ForAll @LongRange(min = 1L << 40) long seed) {
    var random = new SplittableRandom(seed);
    Case drawn = draw(random, random.nextInt(3, 9), random.nextInt(1, 4));
    var fresh = new Case(drawn.hosts(), drawn.replicas(), drawn.checks(), List.of());
    List<String> layout = fresh.placer().place(List.of());
    if (layout == null) {
      assertThat(Explainer.unmet(fresh.policy(), fresh.placer().open()))
          .containsAnyOf("meet '", "as many hosts");
      return;
    }
    for (Site other : fresh.placer().open()) {
      if (!layout.contains(other.name())) {
        boolean placeable =
            layout.stream()
                .map(out -> layout.stream().map(in -> in.equals(out) ? other.name() : in).toList())
                .map(fresh::score)
                .anyMatch(score -> score != null && score[0] <= fresh.score(layout)[0]);
        String why = Explainer.whyNot(fresh.policy(), fresh.holding(layout), other);
        assertThat(why.startsWith("allowed")).as("%s: %s", fresh, why).isEqualTo(placeable);
      }
    }
  }

  private static void assertBest(Case drawn) {
    long[] best = drawn.best(new ArrayList<>(), 0);
    List<String> layout = drawn.placer().place(Copy.complete(drawn.existing()));
    if (best == null) {
      assertThat(layout).as("%s", drawn).isNull();
    } else {
      assertThat(layout).as("%s", drawn).doesNotHaveDuplicates().hasSize(drawn.replicas());
      assertThat(drawn.score(layout)).as("%s", drawn).isEqualTo(best);
      assertThat(drawn.policy().bent(drawn.holding(layout)).isEmpty()).isEqualTo(best[0] == 0);
    }
  }

  private static Case draw(SplittableRandom random, int hostCount, int replicas) {
    int[] values = random.ints(TAGS.size(), 2, 8).toArray();
    var hosts = new ArrayList<Site>();
    var existing = new ArrayList<String>();
    for (int i = 0; i < hostCount; i++) {
      Map<String, String> tags = new HashMap<>();
      for (int tag = 0; tag < TAGS.size(); tag++) {
        if (random.nextInt(20) > 0) {
          tags.put(TAGS.get(tag), "v" + random.nextInt(values[tag]));
        }
      }
      hosts.add(
          Site.of("h" + i, tags)
              .withDisk(random.nextInt(100), 100)
              .withShards(random.nextInt(1, 9)));
      if (random.nextInt(hostCount) < 2) {
        existing.add("h" + i);
      }
    }
    var checks = new ArrayList<Check>();
    for (int count = random.nextInt(6); count > 0; count--) {
      checks.add(check(random));
    }
    return new Case(hosts, replicas, checks, existing);
  }

  private static Check check(SplittableRandom random) {
    boolean strict = random.nextBoolean();
    String prefer = strict ? "" : "prefer ";
    String tag = TAGS.get(random.nextInt(TAGS.size()));
    String value = "v" + random.nextInt(2);
    int n = random.nextInt(3);
    int bound = random.nextInt(1, 70);
    Predicate<Site> matches = site -> value.equals(site.tags().get(tag));
    String where = n + " where " + tag + " = " + value;
    return switch (random.nextInt(10)) {
      case 0 -> new Check(prefer + tag + " != " + value, strict, l -> count(l, matches), 0);
      case 1 ->
          new Check(
              prefer + "freedisk > " + bound + "B",
              strict,
              l -> count(l, s -> s.freeBytes() <= bound),
              bound);
      case 2 ->
          new Check(
              prefer + "at least " + where, strict, l -> Math.max(0, n - count(l, matches)), 0);
      case 3 ->
          new Check(
              prefer + "at most " + where, strict, l -> Math.max(0, count(l, matches) - n), 0);
      case 4 ->
          new Check(prefer + "exactly " + where, strict, l -> Math.abs(count(l, matches) - n), 0);
      case 5 ->
          new Check(
              prefer + "at most 1 where shards > 4",
              strict,
              l -> Math.max(0, count(l, s -> s.shards() > 4) - 1),
              0);
      default -> {
        int limit = 1 + n / 2;
        yield new Check(
            prefer + "at most " + limit + " per " + tag, strict, l -> excess(l, tag, limit), 0);
      }
    };
  }

  private static long count(List<Site> layout, Predicate<Site> test) {
    return layout.stream().filter(test).count();
  }

  private static long excess(List<Site> layout, String tag, int limit) {
    return layout.stream()
        .map(site -> Objects.requireNonNullElse(site.tags().get(tag), ""))
        .collect(Collectors.groupingBy(value -> value, Collectors.counting()))
        .entrySet()
        .stream()
        .mapToLong(
            group ->
                group.getKey().isEmpty() ? group.getValue() : Math.max(0, group.getValue() - limit))
        .sum();
  }
}
