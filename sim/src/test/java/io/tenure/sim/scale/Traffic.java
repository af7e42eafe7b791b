package io.tenure.sim.scale;

import io.tenure.core.port.Side;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The messages of one stretch of a {@link LargeCluster}, and the CPU time of control's tasks. */
final class Traffic {
  /** Sizes or times, by the type of the message or task. */
  private static final class Tally {
    final Map<Class<?>, LongSummaryStatistics> rows = new HashMap<>();

    void add(Class<?> type, long value) {
      rows.computeIfAbsent(type, _ -> new LongSummaryStatistics()).accept(value);
    }

    double total(ToDoubleFunction<LongSummaryStatistics> column) {
      return rows.values().stream().mapToDouble(column).sum();
    }

    List<String> top(int most, ToDoubleFunction<LongSummaryStatistics> column) {
      return rows.keySet().stream()
          .sorted(Comparator.comparingDouble(type -> -column.applyAsDouble(rows.get(type))))
          .limit(most)
          .map(type -> "%s %.2f".formatted(name(type), column.applyAsDouble(rows.get(type))))
          .toList();
    }

    /** A lambda goes by the class that it is written in. */
    private static String name(Class<?> type) {
      return type.getName().replaceAll(".*\\.|\\$\\$.*", "");
    }
  }

  private record Path(Machine<?> from, Machine<?> to) {}

  private final World world;
  private final Tally all = new Tally();
  private final Map<Machine<?>, Tally> toControl = new HashMap<>();
  private final Map<Machine<?>, Long> sentBytes = new HashMap<>();
  private final Map<Machine<?>, Tally> cpu = new HashMap<>();
  private final Map<Path, Long> lastSentNanos = new HashMap<>();
  private long packetsToShardLoops;

  Traffic(World world) {
    this.world = world;
  }

  void count(SimNetwork.Flight flight) {
    all.add(flight.type(), flight.bytes());
    sentBytes.merge(flight.from(), (long) flight.bytes(), Long::sum);
    if (flight.side() == Side.CONTROL) {
      toControl(flight.to()).add(flight.type(), flight.bytes());
      return;
    }
    // The messages of one turn share a packet.
    Long last = lastSentNanos.put(new Path(flight.from(), flight.to()), world.nowNanos());
    packetsToShardLoops += last != null && last == world.nowNanos() ? 0 : 1;
  }

  ObjLongConsumer<Class<?>> profiler(Machine<?> host) {
    return cpu.computeIfAbsent(host, _ -> new Tally())::add;
  }

  void print(double seconds, int hosts, long activations) {
    System.out.printf(
        "  messages a second for each host: %s%n  MB in all: %s%n",
        all.top(20, row -> row.getCount() / seconds / hosts),
        all.top(4, row -> row.getSum() / 1e6));
    if (activations > 0) {
      System.out.printf(
          "  for an activation: %.1f packets to shard loops; messages %s%n",
          (double) packetsToShardLoops / activations,
          all.top(8, row -> (double) row.getCount() / activations));
    }
  }

  /** Of the host among these whose control thread got the most messages. */
  void printBusiest(String role, Stream<? extends Machine<?>> hosts, double seconds) {
    ToDoubleFunction<LongSummaryStatistics> rate = row -> row.getCount() / seconds;
    Machine<?> host =
        hosts.max(Comparator.comparingDouble(each -> toControl(each).total(rate))).orElse(null);
    if (host == null) {
      return;
    }
    System.out.printf(
        "  %s %s: control gets %.0f a second %s; sends %.1f MB%n",
        role,
        host.name(),
        toControl(host).total(rate),
        toControl(host).top(6, rate),
        sentBytes.getOrDefault(host, 0L) / 1e6);
    Tally tasks = cpu.get(host);
    if (tasks != null) {
      ToDoubleFunction<LongSummaryStatistics> share = row -> row.getSum() / 1e6 / seconds;
      System.out.printf(
          "    CPU %.0f ms a second %s; longest, ms %s%n",
          tasks.total(share), tasks.top(5, share), tasks.top(5, row -> row.getMax() / 1e6));
    }
  }

  private Tally toControl(Machine<?> host) {
    return toControl.computeIfAbsent(host, _ -> new Tally());
  }
}
