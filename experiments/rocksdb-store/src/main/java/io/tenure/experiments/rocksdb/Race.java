package io.tenure.experiments.rocksdb;

import com.sun.management.OperatingSystemMXBean;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Gives one store the traffic, and prints what it cost. CPU is the whole process's, syncs included.
 */
final class Race {
  private static final int GROUP = 256;
  private static final int PACED_GROUP = 30;
  private static final long PACED_GAP_NANOS = 1_000_000;
  private static final int PACED_GROUPS = 15_000;
  private static final int READS = 500_000;

  private final Contender contender;
  private final Traffic traffic;
  private final boolean barePuts;
  private int groupsToStart;
  private int groupsOpen;

  private Race(Contender contender, Traffic traffic, boolean barePuts) {
    this.contender = contender;
    this.traffic = traffic;
    this.barePuts = barePuts;
  }

  static void main(String[] args) throws IOException, InterruptedException {
    if (args.length < 2 || !List.of("log", "rocksdb", "bare-puts").contains(args[0])) {
      System.err.println(
          "Usage: run log|rocksdb|bare-puts FOLDER [RECORDS [BODY_BYTES [REPLICAS]]]");
      System.exit(2);
    }
    Path folder = Files.createDirectory(Path.of(args[1]));
    int records = argument(args, 2, 1_000_000);
    var traffic = new Traffic(records, argument(args, 3, 1024), argument(args, 4, 3072));
    boolean barePuts = args[0].equals("bare-puts");
    new Race(Contender.open(args[0], folder), traffic, barePuts).write(records);
    if (!barePuts) {
      report("disk, MiB", sizeOf(folder) / 0x1p20);
      reopen(args[0], folder, traffic, records);
    }
  }

  private void write(int records) throws IOException, InterruptedException {
    flatOut("load", records);
    // Twice round the data before measuring, so that compaction has reached its steady pace.
    flatOut("warm-up", 6 * records);
    contender.loop().timerMicros.reset();
    flatOut("cycles", 6 * records);
    report(
        "background step p99, us", (double) contender.loop().timerMicros.getValueAtPercentile(99));
    report("background step max, us", (double) contender.loop().timerMicros.getMaxValue());
    paced();
    contender.files().close();
  }

  /** One group gathers while another syncs. */
  private void flatOut(String name, int changes) throws InterruptedException {
    long cpu = cpuNanos();
    long core = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long began = System.nanoTime();
    groupsToStart = Math.ceilDiv(changes, GROUP);
    nextGroup();
    nextGroup();
    contender.loop().runUntil(() -> groupsOpen == 0);
    core = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - core;
    report(name + ", changes/s", changes * 1e9 / (double) (System.nanoTime() - began));
    report(name + ", CPU us/change", (double) (cpuNanos() - cpu) / 1e3 / changes);
    report(name + ", core thread us/change", (double) core / 1e3 / changes);
  }

  private void nextGroup() {
    if (groupsToStart-- > 0) {
      group(GROUP, this::nextGroup);
    }
  }

  /** Open loop: a wait runs from when its group was due. */
  private void paced() throws InterruptedException {
    var waits = new Histogram(3);
    long cpu = cpuNanos();
    long first = System.nanoTime() + 50 * PACED_GAP_NANOS;
    for (int i = 0; i < PACED_GROUPS; i++) {
      long due = first + i * PACED_GAP_NANOS;
      Runnable synced = () -> waits.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
      contender.loop().after(due - System.nanoTime(), () -> group(PACED_GROUP, synced));
    }
    contender.loop().runUntil(() -> waits.getTotalCount() == PACED_GROUPS);
    report(
        "at 30,000/s, CPU us/change",
        (double) (cpuNanos() - cpu) / 1e3 / PACED_GROUPS / PACED_GROUP);
    for (double percentile : new double[] {50, 99, 99.9}) {
      report(
          "at 30,000/s, wait p" + percentile + ", us",
          (double) waits.getValueAtPercentile(percentile));
    }
  }

  private void group(int changes, Runnable then) {
    Store store = contender.store();
    var commits = new ArrayList<Runnable>(changes);
    for (int i = 0; i < changes; i++) {
      Traffic.Change change = traffic.next();
      if (barePuts && store instanceof RocksStore rocks) {
        // Not a usable store, but the least that any design on RocksDB could cost.
        ShardEntry entry = change.at(1);
        byte[] key = entry.getKey().toByteArray();
        key[key.length - 1] = (byte) entry.getKindValue();
        rocks.rocks().put(key, entry.toByteArray());
      } else {
        Store.Replica replica = store.replica(change.replica());
        long position = replica.last() + 1;
        replica.append(change.at(position));
        commits.add(() -> replica.commit(position));
      }
    }
    groupsOpen++;
    store.sync(
        () -> {
          commits.forEach(Runnable::run);
          groupsOpen--;
          then.run();
        });
  }

  private static void reopen(String name, Path folder, Traffic traffic, int records)
      throws IOException {
    long heap = heapBytes();
    long began = System.nanoTime();
    Contender again = Contender.open(name, folder);
    report("restart, ms", (double) (System.nanoTime() - began) / 1e6);
    again.store().replicas().forEach(replica -> replica.commit(replica.last()));
    for (int record = 0; record < records; record++) {
      traffic.check(again.store(), record);
    }
    var random = new SplittableRandom(2);
    long cpu = cpuNanos();
    for (int i = 0; i < READS; i++) {
      traffic.check(again.store(), random.nextInt(records));
    }
    report("head and body read, CPU us", (double) (cpuNanos() - cpu) / 1e3 / READS);
    report(
        "memory, bytes/record",
        (double) (heapBytes() - heap + again.nativeBytes().getAsLong()) / records);
    traffic.check(again.store(), 0);
    again.files().close();
  }

  private static long heapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  private static double sizeOf(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return (double) files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static int argument(String[] args, int index, int otherwise) {
    return index < args.length ? Integer.parseInt(args[index]) : otherwise;
  }

  private static void report(String what, double value) {
    System.out.printf("%-40s %12.2f%n", what, value);
  }
}
