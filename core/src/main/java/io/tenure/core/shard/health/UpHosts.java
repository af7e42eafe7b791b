package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The hosts that are up. No question walks them all, since each complaint asks several. */
final class UpHosts {
  private static final long WORD_LASTS_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final Roster roster;
  private final SequencedMap<String, Long> overloadedAtNanos = new LinkedHashMap<>();
  private @Nullable Hosts madeFrom;
  private List<Roster.Host> all = List.of();
  private Map<String, List<Roster.Host>> byRack = Map.of();

  UpHosts(Scheduler scheduler, Roster roster) {
    this.scheduler = scheduler;
    this.roster = roster;
  }

  List<Roster.Host> all() {
    refresh();
    return all;
  }

  Map<String, List<Roster.Host>> byRack() {
    refresh();
    return byRack;
  }

  List<Roster.Host> in(String rack) {
    return byRack().getOrDefault(rack, List.of());
  }

  void noteOverloaded(String host) {
    overloadedAtNanos.putLast(host, scheduler.nowNanos());
  }

  /** Whether a third of them say that they are, so that work taken off one would hurt others. */
  boolean areOverloaded() {
    while (!overloadedAtNanos.isEmpty()
        && scheduler.nowNanos() - overloadedAtNanos.firstEntry().getValue() > WORD_LASTS_NANOS) {
      overloadedAtNanos.pollFirstEntry();
    }
    return overloadedAtNanos.size() > 1 && 3 * overloadedAtNanos.size() >= all().size();
  }

  private void refresh() {
    if (!roster.frozen().equals(madeFrom)) {
      madeFrom = roster.frozen();
      all = roster.hosts().stream().filter(Roster.Host::up).toList();
      byRack =
          all.stream()
              .collect(Collectors.groupingBy(Roster.Host::rack, TreeMap::new, Collectors.toList()));
    }
  }
}
