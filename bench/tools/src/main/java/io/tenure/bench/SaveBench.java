package io.tenure.bench;

import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a save of a large state costs, if it is new throughout and if eight bytes are. Its arguments
 * are one cluster's hosts, and the process ids of all hosts.
 */
public final class SaveBench {
  private static final int OWNERS = 4;
  private static final int ROUNDS = 4;
  private static final Duration SPELL = Duration.ofSeconds(2);

  private final Tenure tenure;
  private final List<ProcessHandle> processes;

  private record Case(String className, int bytes, boolean alike) {}

  private static final class Tally {
    final List<Long> waitNanos = new ArrayList<>();
    long cpuNanos;
  }

  private SaveBench(Tenure tenure, List<ProcessHandle> processes) {
    this.tenure = tenure;
    this.processes = processes;
  }

  public static void main(String[] args) {
    Stream<ProcessHandle> hosts =
        Stream.of(args).skip(1).map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow());
    try (Tenure tenure = Tenure.connect(args[0].split(",", -1))) {
      new SaveBench(tenure, Stream.concat(hosts, Stream.of(ProcessHandle.current())).toList())
          .run();
    }
  }

  /** The cases take turns, and the first half of the rounds is a warm-up. */
  private void run() {
    List<Case> cases =
        List.of(
            new Case("inventory", 8_000, false),
            new Case("inventory", 200_000, false),
            new Case("inventory", 200_000, true),
            new Case("bank", 8_000, false),
            new Case("bank", 200_000, false),
            new Case("bank", 200_000, true));
    List<Tally> tallies = cases.stream().map(_ -> new Tally()).toList();
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < cases.size(); i++) {
        measure(cases.get(i), round < ROUNDS / 2 ? new Tally() : tallies.get(i));
      }
    }
    for (int i = 0; i < cases.size(); i++) {
      Case each = cases.get(i);
      List<Long> waits = tallies.get(i).waitNanos.stream().sorted().toList();
      System.out.printf(
          "%s, %s of %d B: median %.2f ms, %.3f ms of CPU in all, %d saves%n",
          each.className(),
          each.alike() ? "8" : "all",
          each.bytes(),
          waits.get(waits.size() / 2) / 1e6,
          tallies.get(i).cpuNanos / 1e6 / waits.size(),
          waits.size());
    }
  }

  private void measure(Case each, Tally tally) {
    long cpuBefore = cpuNanos();
    long end = System.nanoTime() + SPELL.toNanos();
    IntStream.range(0, OWNERS)
        .mapToObj(
            _ ->
                CompletableFuture.supplyAsync(
                    () -> saveUntil(end, each), task -> new Thread(task).start()))
        .toList()
        .forEach(waits -> tally.waitNanos.addAll(waits.join()));
    tally.cpuNanos += cpuNanos() - cpuBefore;
  }

  private List<Long> saveUntil(long end, Case each) {
    var random = new SplittableRandom();
    var states = new byte[each.alike() ? 1 : 2][each.bytes()];
    Stream.of(states).forEach(random::nextBytes);
    var waits = new ArrayList<Long>();
    Owned owned = tenure.mint(each.className());
    byte[] state;
    do {
      state = states[waits.size() % states.length];
      int at = random.nextInt(state.length - Long.BYTES);
      Arrays.fill(state, at, at + Long.BYTES, (byte) random.nextInt());
      long began = System.nanoTime();
      owned.write(state);
      waits.add(System.nanoTime() - began);
    } while (end - System.nanoTime() > 0);
    if (!Arrays.equals(owned.read(), state)) {
      throw new IllegalStateException(owned + " is not as it was saved");
    }
    owned.delete();
    return waits;
  }

  private long cpuNanos() {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
