import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.store.Frames;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.core.work.WorkScheduler;
import io.tenure.host.disk.FolderDisk;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** One host's store on a real disk, under the changes and reads that cycles give it. */
final class StoreAlone implements Scheduler {
  private static final int REPLICAS = Integer.getInteger("replicas", 1024);
  private static final int RECORDS = Integer.getInteger("records", 128_000);
  private static final ByteString HEAD = ByteString.copyFrom(new byte[36]);
  private static final int STATE_BYTES = Integer.getInteger("state", 1024);
  private static final long MAPPED_BYTES = Long.getLong("mappedMiB", 2048) << 20;

  /** The standard workload's skew and sizes, and four small records at rest for each object. */
  private static final boolean DENSE = Boolean.getBoolean("dense");

  private static final ByteString STATE =
      ByteString.copyFrom(new byte[DENSE ? 256 * STATE_BYTES : STATE_BYTES]);

  private record Due(long nanos, Runnable task) {}

  private final BlockingQueue<Runnable> input = new LinkedBlockingQueue<>();
  private final Queue<Runnable> soon = new ArrayDeque<>();
  private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Store.Replica[] replicas = new Store.Replica[REPLICAS];
  private final ByteString[] keys = new ByteString[RECORDS];
  private final ByteBuffer frame = ByteBuffer.allocate(STATE.size() + 1024);

  /** The records of the last four turns, which are granted, saved, vouched for and released. */
  private final int[][] stages = {{}, {}, {}, {}};

  private LogStore store;
  private int synced;
  private int compactions;
  private long longestNanos;
  private long inLongNanos;

  /** Arguments: an empty folder, the cycles begun for each sync, the syncs in a lap, the format. */
  public static void main(String[] args) throws Exception {
    new StoreAlone()
        .run(
            Path.of(args[0]),
            Integer.parseInt(args[1]),
            Integer.parseInt(args[2]),
            args[3].equals("2"));
    System.exit(0);
  }

  private void run(Path folder, int cycles, int turns, boolean latestFormat) throws Exception {
    FolderDisk disk =
        FolderDisk.open(
            folder, OptionalLong.of(Long.getLong("quotaMiB", 1L << 30) << 20), input::add);
    var self = new Peer("alone", "h1", 1, new Address("alone:1"));
    var ports = new Ports(self, Release.CURRENT, this, null, disk, 2L << 30, random, this::count, null);
    store = new LogStore(ports, new WorkScheduler(this, _ -> {}, 2L << 30), () -> Async.DONE);
    if (latestFormat) {
      // By name, so that builds with no such method can be measured too.
      LogStore.class.getMethod("noteFloor", Release.class).invoke(store, Release.CURRENT);
    }
    every(1_000_000_000, () -> disk.remap(MAPPED_BYTES));
    Arrays.setAll(replicas, id -> store.replica(1L << 32 | id));
    Arrays.setAll(keys, n -> ByteString.copyFromUtf8("inventory-%010d".formatted(n)));
    for (int record = 0; record < RECORDS; record++) {
      append(record, Kind.PUT);
      for (int small = 0; DENSE && small < 4; small++) {
        ByteString key = keys[record].concat(ByteString.copyFromUtf8("-" + small));
        append(record, Kind.PUT, key, ByteString.EMPTY);
      }
      replicas[record % REPLICAS].commit(replicas[record % REPLICAS].last());
      if (record % 1000 == 999) {
        sync();
      }
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var laps = new double[4][9];
    for (int lap = -3; lap < laps[0].length; lap++) {
      long[] before = {
        threads.getCurrentThreadCpuTime(),
        diskNanos(threads),
        threads.getCurrentThreadAllocatedBytes(),
        written()
      };
      for (int turn = 0; turn < turns; turn++) {
        turn(cycles);
      }
      System.out.printf(
          "Longest task %.1f ms, %d ms in tasks over 1 ms, %d compactions, %d MiB for %d%n",
          longestNanos / 1e6,
          inLongNanos / 1_000_000,
          compactions,
          Arrays.stream(folder.resolve("files").toFile().listFiles()).mapToLong(File::length).sum()
              >> 20,
          Arrays.stream(replicas).mapToLong(Store.Replica::bytes).sum() >> 20);
      longestNanos = 0;
      inLongNanos = 0;
      long[] after = {
        threads.getCurrentThreadCpuTime(),
        diskNanos(threads),
        threads.getCurrentThreadAllocatedBytes(),
        written()
      };
      for (int i = 0; i < laps.length && lap >= 0; i++) {
        laps[i][lap] = (after[i] - before[i]) / (double) (turns * cycles);
      }
    }
    // A dense log's compactions are longer than a lap, and a median would miss them.
    double[] usual =
        Arrays.stream(laps)
            .map(Arrays::stream)
            .mapToDouble(lap -> DENSE ? lap.sum() / 9 : lap.sorted().toArray()[4])
            .toArray();
    long began = threads.getCurrentThreadCpuTime();
    new LogStore(ports, new WorkScheduler(this, _ -> {}, 2L << 30), () -> Async.DONE);
    long replayMillis = (threads.getCurrentThreadCpuTime() - began) / 1_000_000;
    System.out.printf(
        "A cycle: core %.0f ns, disk %.0f ns, garbage %.0f B, written %.0f B. Replay: %d ms%n",
        usual[0], usual[1], usual[2], usual[3], replayMillis);
  }

  private static long diskNanos(ThreadMXBean threads) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("(disk|read)-.*"))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private void count(String event) {
    compactions += event.equals("store_swept") ? 1 : 0;
  }

  private static long written() throws Exception {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
  }

  private void turn(int cycles) throws InterruptedException {
    System.arraycopy(stages, 0, stages, 1, 3);
    stages[0] = random.doubles(cycles).mapToInt(StoreAlone::record).toArray();
    for (int record : stages[0]) {
      if (leads(record)) {
        replicas[record % REPLICAS].fetch(keys[record]);
        replicas[record % REPLICAS].head(keys[record]);
        replicas[record % REPLICAS].body(keys[record]);
      }
      append(record, Kind.HEAD);
    }
    for (int stage : new int[] {1, 3}) {
      for (int record : stages[stage]) {
        if (leads(record)) {
          replicas[record % REPLICAS].head(keys[record]);
        }
        append(record, stage == 1 ? Kind.PUT : Kind.HEAD);
      }
    }
    for (int record : stages[2]) {
      replicas[record % REPLICAS].vouch(replicas[record % REPLICAS].last());
    }
    sync();
    for (int[] records : stages) {
      for (int record : records) {
        replicas[record % REPLICAS].commit(replicas[record % REPLICAS].last());
      }
    }
  }

  /** Popular records lie scattered among the others. */
  private static int record(double draw) {
    return (int) ((long) (RECORDS * (DENSE ? Math.pow(draw, 2.5) : draw)) * 7919 % RECORDS);
  }

  private static boolean leads(int record) {
    return record % REPLICAS % 3 == 0;
  }

  private void append(int record, Kind kind) {
    double bytes = DENSE ? STATE_BYTES * Math.exp(1.19 * random.nextGaussian()) : STATE_BYTES;
    int bodyBytes = kind == Kind.PUT ? (int) Math.min(STATE.size(), bytes) : 0;
    append(record, kind, keys[record], STATE.substring(0, bodyBytes));
  }

  private void append(int record, Kind kind, ByteString key, ByteString body) {
    Store.Replica replica = replicas[record % REPLICAS];
    Frames.put(frame.clear(), replica.id(), replica.last() + 1, kind, key, HEAD, body);
    replica.append(frame, 0);
  }

  private void sync() throws InterruptedException {
    int before = synced;
    store.sync(() -> synced++);
    while (synced == before) {
      Runnable task = soon.poll();
      long wait = timers.element().nanos() - nowNanos();
      if (task == null) {
        task = wait <= 0 ? timers.remove().task() : input.poll(wait, TimeUnit.NANOSECONDS);
      }
      if (task != null) {
        long began = nowNanos();
        task.run();
        long took = nowNanos() - began;
        longestNanos = Math.max(longestNanos, took);
        inLongNanos += took > 1_000_000 ? took : 0;
      }
    }
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    var due = new Due(nowNanos() + delayNanos, task);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void soon(Runnable task) {
    soon.add(task);
  }
}
