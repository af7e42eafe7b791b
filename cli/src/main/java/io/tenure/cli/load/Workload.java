package io.tenure.cli.load;

import io.tenure.cli.file.Size;
import io.tenure.cli.file.StrictFile;
import io.tenure.host.json.Json;
import io.tenure.protocol.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What to offer. Every figure that a file leaves out is the standard workload's. */
final class Workload {
  private static final Duration LONGEST = Duration.ofHours(24);

  enum Mode {
    OPEN,
    CYCLES
  }

  record Cluster(@Nullable Double share, @Nullable List<String> hosts) {}

  /** The rate from a time on, which counts from the start of measuring. */
  record Step(Duration from, double rate) {}

  /** The file's keys, which examples/standard-workload.yaml explains. */
  record Keys(
      @Nullable Mode mode,
      @Nullable Duration duration,
      @Nullable Duration warmup,
      @Nullable Long objects,
      @Nullable Long seed,
      @Nullable Map<String, Cluster> clusters,
      @Nullable Double clusterRatio,
      @Nullable String inventoryClass,
      @Nullable String escrowClass,
      @Nullable Double rate,
      @Nullable List<Step> steps,
      @Nullable Double zipf,
      @Nullable Size stateMedian,
      @Nullable Size stateP99,
      @Nullable Duration holdMin,
      @Nullable Duration holdMax,
      @Nullable Integer writesMin,
      @Nullable Integer writesMax,
      @Nullable Boolean writeAndRelease,
      @Nullable Duration patience,
      @Nullable Double escrowShare,
      @Nullable Integer escrowActivations,
      @Nullable Size escrowStateMin,
      @Nullable Size escrowStateMax,
      @Nullable Double roamingShare,
      @Nullable Double newShare,
      @Nullable Double takeOverShare,
      @Nullable Double announcedShare,
      @Nullable Duration announcedAhead,
      @Nullable Double announcedWrong,
      @Nullable Double residentShare,
      @Nullable Duration residentSave,
      @Nullable Integer sharedObjects,
      @Nullable Double sharedShare,
      @Nullable Double sharedZipf,
      @Nullable Integer concurrency,
      @Nullable Size cycleState) {}

  final Mode mode;
  final Duration duration;
  final Duration warmup;
  final long objects;
  final long seed;
  final Map<String, Cluster> clusters;
  final double clusterRatio;
  final String inventoryClass;
  final String escrowClass;
  private final double rate;
  private final List<Step> steps;
  final double zipf;
  final int stateMedian;
  final int stateP99;
  final Duration holdMin;
  final Duration holdMax;
  final int writesMin;
  final int writesMax;
  final boolean writeAndRelease;
  final Duration patience;
  final double escrowShare;
  final int escrowActivations;
  final int escrowStateMin;
  final int escrowStateMax;
  final double roamingShare;
  final double newShare;
  final double takeOverShare;
  final double announcedShare;
  final Duration announcedAhead;
  final double announcedWrong;
  final double residentShare;
  final Duration residentSave;
  final int sharedObjects;
  final double sharedShare;
  final double sharedZipf;
  final int concurrency;
  final int cycleState;
  private final Path file;

  private Workload(Path file, Keys keys) {
    this.file = file;
    Duration second = Duration.ofSeconds(1);
    Duration milli = Duration.ofMillis(1);
    mode = Objects.requireNonNullElse(keys.mode(), Mode.OPEN);
    duration = within("duration", keys.duration(), Duration.ofSeconds(60), second, LONGEST);
    warmup = within("warmup", keys.warmup(), Duration.ofSeconds(10), Duration.ZERO, LONGEST);
    objects = within("objects", keys.objects(), 100_000L, 100L, 2_000_000_000L);
    seed = Objects.requireNonNullElse(keys.seed(), 1L);
    clusters = Objects.requireNonNullElse(keys.clusters(), Map.of());
    clusterRatio = within("cluster-ratio", keys.clusterRatio(), 0.845, 0.1, 1.0);
    inventoryClass = Objects.requireNonNullElse(keys.inventoryClass(), "inventory");
    escrowClass = Objects.requireNonNullElse(keys.escrowClass(), "escrow");
    rate = within("rate", keys.rate(), 1_000.0, 0.1, 1e7);
    steps = Objects.requireNonNullElse(keys.steps(), List.of());
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (!(step.rate() >= 0.1 && step.rate() <= 1e7)
          || (i > 0 && step.from().compareTo(steps.get(i - 1).from()) <= 0)) {
        String cause = "steps go in order of time, with rates from 0.1 to 10000000";
        throw StrictFile.fault(file, cause, "steps", i);
      }
    }
    zipf = within("zipf", keys.zipf(), 0.6, 0.0, 3.0);
    stateMedian = size("state-median", keys.stateMedian(), 1536, States.HEADER_BYTES);
    stateP99 = size("state-p99", keys.stateP99(), 16L * stateMedian, stateMedian);
    holdMin = within("hold-min", keys.holdMin(), Duration.ofMillis(20), milli, LONGEST);
    holdMax = within("hold-max", keys.holdMax(), Duration.ofSeconds(2), holdMin, LONGEST);
    writesMin = within("writes-min", keys.writesMin(), 1, 0, 1_000);
    writesMax = within("writes-max", keys.writesMax(), 3, writesMin, 1_000);
    writeAndRelease = Objects.requireNonNullElse(keys.writeAndRelease(), false);
    patience =
        within("patience", keys.patience(), Duration.ofSeconds(5), milli, Duration.ofMinutes(1));
    escrowShare = within("escrow-share", keys.escrowShare(), 0.15, 0.0, 1.0);
    escrowActivations = within("escrow-activations", keys.escrowActivations(), 3, 1, 1_000);
    escrowStateMin = size("escrow-state-min", keys.escrowStateMin(), 300, States.HEADER_BYTES);
    escrowStateMax = size("escrow-state-max", keys.escrowStateMax(), 2048, escrowStateMin);
    roamingShare = within("roaming-share", keys.roamingShare(), 0.03, 0.0, 1.0);
    newShare = within("new-share", keys.newShare(), 0.005, 0.0, 1.0);
    takeOverShare = within("take-over-share", keys.takeOverShare(), 0.001, 0.0, 0.25);
    announcedShare = within("announced-share", keys.announcedShare(), 0.0, 0.0, 1.0);
    announcedAhead =
        within(
            "announced-ahead",
            keys.announcedAhead(),
            Duration.ofSeconds(2),
            milli,
            Duration.ofMinutes(1));
    announcedWrong = within("announced-wrong", keys.announcedWrong(), 0.0, 0.0, 1.0);
    residentShare = within("resident-share", keys.residentShare(), 0.05, 0.0, 0.5);
    residentSave =
        within("resident-save", keys.residentSave(), Duration.ofSeconds(30), milli, LONGEST);
    sharedObjects = within("shared-objects", keys.sharedObjects(), 3_000, 1, 10_000_000);
    sharedShare = within("shared-share", keys.sharedShare(), 0.002, 0.0, 1.0);
    sharedZipf = within("shared-zipf", keys.sharedZipf(), 1.1, 0.0, 3.0);
    concurrency = within("concurrency", keys.concurrency(), 256, 1, 100_000);
    cycleState = size("cycle-state", keys.cycleState(), 1024, States.HEADER_BYTES);
    clusters.forEach(
        (name, cluster) -> {
          Double share = cluster.share();
          if (share != null && !(share > 0 && Double.isFinite(share))) {
            throw StrictFile.fault(file, "a share is a number above 0", "clusters", name, "share");
          }
        });
  }

  static Workload read(Path file) {
    return new Workload(file, StrictFile.read(file, Keys.class));
  }

  static Workload standard() {
    return new Workload(
        Path.of("standard"), Json.bind(Json.STRICT, new byte[] {'{', '}'}, Keys.class));
  }

  /** The classes whose objects it activates. */
  List<String> classes() {
    boolean trades = mode == Mode.OPEN && escrowShare > 0;
    return trades ? List.of(inventoryClass, escrowClass) : List.of(inventoryClass);
  }

  /** Activations a second at a time since measuring began, which is negative in the warm-up. */
  double rateAt(long nanos) {
    double found = rate;
    for (Step step : steps) {
      if (TimeUnit.NANOSECONDS.convert(step.from()) <= nanos) {
        found = step.rate();
      }
    }
    return found;
  }

  private int size(String key, @Nullable Size given, long standard, long least) {
    long most = Limits.STATE_BYTES;
    return Math.toIntExact(
        within(key, given == null ? null : given.bytes(), Math.min(standard, most), least, most));
  }

  private <T extends Comparable<T>> T within(
      String key, @Nullable T given, T standard, T least, T most) {
    T value = given == null ? standard : given;
    if (value.compareTo(least) < 0 || value.compareTo(most) > 0) {
      throw StrictFile.fault(
          file,
          "%s must be between %s and %s, not %s"
              .formatted(key, show(least), show(most), show(value)),
          key);
    }
    return value;
  }

  private static Object show(Object value) {
    return value instanceof Duration span ? span.toMillis() + "ms" : value;
  }
}
