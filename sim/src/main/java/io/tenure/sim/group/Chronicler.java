package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.history.FeedCursors;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedPull;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * An archiver whose archive is in memory. It pulls one class from every host, as the real one does.
 */
public final class Chronicler {
  private static final Duration ROUND = Duration.ofSeconds(1);

  private final SimGroup group;
  private final FeedPull blank;
  private final Map<String, Source> sources = new TreeMap<>();
  private final List<FeedChange> stored = new ArrayList<>();
  private boolean running = true;

  /** One cluster's feeds. */
  private final class Source {
    final List<FeedChange> unstored = new ArrayList<>();
    final List<FeedCursors.Gap> gaps = new ArrayList<>();
    FeedCursors cursors = new FeedCursors(blank, 0, -1);
    Map<Long, Long> positions = Map.of();
    long throughMs;
    int era = -1;
    boolean advanced;

    Runnable snapshot() {
      Map<Long, Long> positionsThen = positions;
      long thenMs = throughMs;
      return () -> {
        positions = positionsThen;
        throughMs = thenMs;
      };
    }

    void store() {
      stored.addAll(unstored);
      unstored.clear();
      Optional.ofNullable(cursors.gap()).ifPresent(gaps::add);
      advanced = cursors.throughMs() > throughMs;
      throughMs = cursors.throughMs();
      era = cursors.era();
      positions = cursors.positions();
      cursors.stored();
    }
  }

  public Chronicler(SimGroup group, String className) {
    this.group = group;
    blank = FeedPull.newBuilder().setClassName(className).setArchive(1).setParts(1).build();
    round();
  }

  /** It loses what it has read and not stored. */
  public void kill() {
    running = false;
    for (Source source : sources.values()) {
      source.unstored.clear();
      source.cursors = new FeedCursors(blank, source.throughMs, source.era);
      source.cursors.learn(source.positions);
    }
  }

  /** Gives what kills it and puts the archive back as it is now. */
  public Runnable snapshot() {
    int changes = stored.size();
    var steps = new ArrayList<Runnable>();
    sources.values().forEach(source -> steps.add(source.snapshot()));
    return () -> {
      stored.subList(changes, stored.size()).clear();
      steps.forEach(Runnable::run);
      kill();
    };
  }

  public void start() {
    running = true;
  }

  /** With any repeats. */
  public List<FeedChange> changes() {
    return stored;
  }

  public List<FeedCursors.Gap> gaps(String cluster) {
    return source(cluster).gaps;
  }

  /** Whether the archive claims to have every change that a cluster made in this time. */
  public boolean vouchesFor(String cluster, long fromMs, long toMs) {
    return toMs < source(cluster).throughMs
        && gaps(cluster).stream()
            .noneMatch(gap -> gap.fromMs() <= toMs && fromMs <= gap.throughMs());
  }

  public boolean isKeepingUp(String cluster) {
    return source(cluster).advanced;
  }

  private Source source(String cluster) {
    return sources.computeIfAbsent(cluster, _ -> new Source());
  }

  private void round() {
    if (running) {
      sources.values().forEach(Source::store);
      group.hosts().stream().filter(Machine::running).forEach(this::pull);
    }
    group.world().after(ROUND, this::round);
  }

  private void pull(Machine<Node> host) {
    Source source = source(host.cluster());
    FeedCursors cursors = source.cursors;
    FeedPull pull = cursors.pull(host.name(), false);
    host.submit(
        () ->
            Async.attempt(() -> host.get().loop().pullAll(pull))
                .whenDone(
                    pages -> {
                      if (cursors.equals(source.cursors)) {
                        source.unstored.addAll(cursors.accept(host.name(), pages));
                      }
                    },
                    askedAgain -> {}));
  }
}
