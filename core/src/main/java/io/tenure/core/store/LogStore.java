package io.tenure.core.store;

import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.Logs.Usage;
import io.tenure.core.store.MarkFiles.Mark;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.work.WorkScheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store: one log for all of a shard loop's replicas, in which each entry is written once. */
public final class LogStore implements Store {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Spare files go back to the file system after this long without a new segment. */
  private static final int SPARE_TICKS = 30;

  /** The high water follows a new replica at once, and other changes after this long. */
  private static final int HIGH_WATER_TICKS = 10;

  private final Ports ports;
  private final Logs logs;
  private final int loop;
  private final Segments segments;
  private final Log log;
  private final Long2ObjectMap<LogReplica> replicas = new Long2ObjectLinkedOpenHashMap<>(4);
  private final Shared shared;

  private final Vouches vouches;
  private final Compactor compactor;
  private final RollCall rollCall;
  private final MarkFiles markFiles;
  private final LogWriter writer;
  private final Scrub scrub;
  private final Purge purge;
  private final List<Consumer<Replica>> damageListeners = new ArrayList<>();
  private final Set<Long> newlyDamaged = new TreeSet<>();
  private final long mostUnsyncedBytes;
  private ReplicaObserver observer = ReplicaObserver.NONE;
  private final HighWater highWater;
  private int ticksToHighWater;
  private boolean highWaterMovedInTick;
  private int ticksInSegment;
  private final boolean mayLackLastWrite;
  private boolean inDoubt;
  private boolean mayHaveLostReplicas;
  private Async<?> settled = Async.DONE;

  /** For a folder with one log. */
  public LogStore(Ports ports, WorkScheduler work, Supplier<Async<Done>> noteLoss) {
    this(ports, work, noteLoss, new Logs(1), 0);
  }

  /**
   * Recovers what the disk holds.
   *
   * @param noteLoss called if damage may have cost a replica. No frame is written until it
   *     completes, since the log then forgets that
   */
  public LogStore(
      Ports ofHost, WorkScheduler work, Supplier<Async<Done>> noteLoss, Logs logs, int loop) {
    this(ofHost, work, logs, loop);
    work.memory().keep(logs.keptBytes::get);
    Async<Done> noted = mayHaveLostReplicas ? noteLoss.get() : Async.DONE;
    writer.startAfter(settled.then(_ -> noted));
    publishUsage();
    ports.scheduler().soon(compactor::consider);
    ports.scheduler().every(TICK_NANOS, this::tick);
  }

  /** It adds nothing to the log, and so leaves all signs of damage for the next process. */
  private LogStore(Ports ofHost, WorkScheduler work, Logs logs, int loop) {
    ports = ofHost.with(logs.diskOf(loop, ofHost.disk()), ofHost.heapBytes());
    this.logs = logs;
    this.loop = loop;
    mostUnsyncedBytes = work.memory().mostUnsyncedBytes();
    markFiles = new MarkFiles(ports.disk(), "mark-");
    highWater = new HighWater(ports.disk());
    Mark mark = markFiles.recover(LogWriter.LOG);
    segments = new Segments(ports.disk(), SegmentEnds.of(mark), logs.keptBytes);
    shared = new Shared(ports.scheduler(), segments);
    log = new Log(ports, segments, new Echoes(shared.commits));
    rollCall = new RollCall(log, markFiles, shared);
    vouches = new Vouches(log, rollCall, shared.states);
    writer =
        new LogWriter(
            ports,
            log,
            markFiles,
            rollCall,
            mark == null ? 0 : mark.end(),
            segments.spares::isRoomy);
    var parts = new Parts(ports, work, log, rollCall, writer, segments, replicas.values());
    purge = new Purge(parts, markFiles);
    compactor = new Compactor(parts, purge::afterCompaction);
    scrub = new Scrub(parts);
    log.onNewSegment(
        () -> {
          ticksInSegment = 0;
          compactor.consider();
          publishUsage();
        });
    boolean marksLost = mark == null && (markFiles.areBothDamaged() || highWater.address() > 0);
    Recovery recovery = recover(mark, marksLost);
    mayLackLastWrite = !recovery.endIsProven() && !markFiles.areBothSound();
  }

  /** For reading only. It refuses a log that a host must see first, to draw the consequences. */
  static List<Replica> soundReplicas(Ports ports, WorkScheduler work, Logs logs, int loop) {
    var store = new LogStore(ports, work, logs, loop);
    // Doubt is about the replicas that it has, and a log that was never written has no marks.
    boolean doubts = (store.inDoubt || store.mayLackLastWrite) && !store.replicas().isEmpty();
    requireSound(!store.mayHaveLostReplicas && !doubts);
    return store.replicas();
  }

  static void requireSound(boolean sound) {
    if (!sound) {
      throw Redeal.refusal("its log is torn or damaged; restart it once it has been repaired");
    }
  }

  @Override
  public List<Replica> replicas() {
    return replicas.values().stream()
        .filter(LogReplica::isOnDisk)
        .map(Replica.class::cast)
        .sorted(Comparator.comparingLong(Replica::id))
        .toList();
  }

  @Override
  public boolean isPlaceOf(long id) {
    return logs.loopOf(id) == loop;
  }

  @Override
  public Replica replica(long id) {
    LogReplica replica = replicas.get(id);
    return replica != null ? replica : add(newState(id, KeyHash.random(ports.random())));
  }

  @Override
  public void sync(Runnable synced) {
    if (shared.hasNewReplica && !highWaterMovedInTick) {
      highWaterMovedInTick = true;
      moveHighWater();
    }
    vouches.write();
    writer.sync(synced);
  }

  @Override
  public void timedSync(LongConsumer synced) {
    var loggedAtNanos = new long[1];
    vouches.write();
    writer.syncUnmarked(() -> loggedAtNanos[0] = ports.scheduler().nowNanos());
    sync(() -> synced.accept(ports.scheduler().nowNanos() - loggedAtNanos[0]));
  }

  @Override
  public void seal(Runnable sealed) {
    writer.seal(sealed);
  }

  @Override
  public void purge(Runnable purged) {
    purge.begin(purged);
  }

  @Override
  public boolean inDoubt() {
    return inDoubt;
  }

  @Override
  public boolean mayLackLastWrite() {
    return mayLackLastWrite;
  }

  @Override
  public long stuckNanos() {
    return writer.stuckNanos();
  }

  @Override
  public long unsyncedBytes() {
    return log.unsyncedBytes();
  }

  @Override
  public boolean isSwamped() {
    return log.unsyncedBytes() > mostUnsyncedBytes;
  }

  @Override
  public boolean hasRoom() {
    return compactor.hasRoom();
  }

  @Override
  public boolean isOvergrown() {
    return compactor.isOvergrown();
  }

  @Override
  public long clearanceBytes() {
    return compactor.clearanceBytes() + logs.sumBeside(loop, Usage::clearanceBytes);
  }

  @Override
  public long owedBytes(long moreBytes) {
    return compactor.owedBytes(moreBytes) + logs.sumBeside(loop, Usage::owedBytes);
  }

  @Override
  public void keepFree(LongUnaryOperator wantedBytes) {
    compactor.keepFree(share -> wantedBytes.applyAsLong(share * logs.count()) / logs.count());
  }

  @Override
  public void onDamage(Consumer<Replica> listener) {
    damageListeners.add(listener);
  }

  /** What the committed records take of the log. */
  public long liveBytes() {
    return segments.liveBytes();
  }

  public void observe(ReplicaObserver next) {
    observer = next;
    replicas.values().forEach(replica -> replica.observer = next);
  }

  /** No older release will run on this disk again, so the log may use what only later ones read. */
  public void noteFloor(Release oldest) {
    if (oldest.atLeast(Release.V0_4)) {
      log.allowVouches();
    }
    if (oldest.atLeast(Release.V0_5_1)) {
      log.allowColdSegments();
    }
  }

  private Recovery recover(@Nullable Mark mark, boolean marksLost) {
    var footprint =
        new Footprint(
            logs,
            segments,
            log.replayFrom(),
            mark == null ? 0 : mark.end(),
            ports.heapBytes(),
            logs.keptBytes.get());
    var recovery =
        new Recovery(ports.probe(), footprint, rollCall.ledger, log.echoes, this::newState);
    long end = recovery.replay(segments, log.replayFrom(), mark, marksLost);
    BootMemory memory = ports.disk().bootMemory();
    if (marksLost && recovery.replicas().isEmpty()) {
      // A log that is gone cannot pass for the latest, and says nothing of the rest of the disk.
      memory.mayShrinkTo(BootMemory.Log.STORE, 0);
    }
    // Nor does damage that the marks show.
    memory.opened(BootMemory.Log.STORE, Math.max(end, mark == null ? 0 : mark.end()));
    mayHaveLostReplicas = recovery.mayHaveLostReplicas() || end < highWater.address();
    settled = log.resumeAfter(end);
    inDoubt =
        recovery.endsTorn() || segments.foundBadHeader() || (marksLost && !recovery.endIsProven());
    shared.commits.apply();
    recovery.replicas().values().forEach(this::add);
    replicas.values().stream()
        .sorted(Comparator.comparingLong(replica -> replica.state.lastFrame()))
        .forEach(replica -> rollCall.changed(replica.state));
    segments.releaseEmptyBefore(log.replayFrom());
    for (long id : recovery.givenUp()) {
      LOG.warn(
          "Replica {} may have lost a change to damage; it is dropped, to be copied again", id);
      ports.probe().count("store_replica_lost");
      // Otherwise a later roll call, which does not name it, would clear it of doubt.
      log.append(Frame.loose(Frame.Op.DROP, id, ShardEntry.getDefaultInstance()));
    }
    if (recovery.metDamage() || log.echoes.areMissing()) {
      compactor.want();
    }
    return recovery;
  }

  private ReplicaState newState(long id, KeyHash hash) {
    return new ReplicaState(
        id,
        hash,
        shared,
        () -> {
          if (newlyDamaged.add(id)) {
            ports.scheduler().soon(() -> reportDamage(id));
          }
        });
  }

  private LogReplica add(ReplicaState state) {
    long id = state.id;
    if (!isPlaceOf(id)) {
      throw new IllegalStateException("replica " + id + " does not belong to loop " + loop);
    }
    var replica =
        new LogReplica(state, log, rollCall, vouches, ports.scheduler(), () -> replicas.remove(id));
    replica.observer = observer;
    replicas.put(id, replica);
    return replica;
  }

  private void reportDamage(long id) {
    newlyDamaged.remove(id);
    LogReplica replica = replicas.get(id);
    if (replica != null && replica.state.index().hasDamage()) {
      LOG.warn("Replica {} has {} damaged records, to be rebuilt", id, replica.damaged().size());
      ports.probe().count("store_record_damaged");
      compactor.want();
      damageListeners.forEach(listener -> listener.accept(replica));
    }
  }

  private void publishUsage() {
    logs.publish(loop, new Usage(compactor.owedBytes(0), compactor.clearanceBytes()));
  }

  private void moveHighWater() {
    shared.hasNewReplica = false;
    ticksToHighWater = HIGH_WATER_TICKS;
    writer.sync(() -> highWater.moveTo(writer.markedEnd()));
  }

  private void tick() {
    highWaterMovedInTick = false;
    vouches.write();
    if (rollCall.isDue()) {
      rollCall.write();
      // So that either mark can be lost once the log has rested.
      writer.sync(() -> {});
      if (shared.hasNewReplica || --ticksToHighWater <= 0) {
        moveHighWater();
      }
      compactor.consider();
    } else {
      log.releaseBuffers();
      markFiles.releaseBuffer();
      shared.entries.shrinkIfEmpty();
      compactor.checkRoom();
    }
    if (++ticksInSegment == SPARE_TICKS) {
      segments.spares.drop();
    }
    compactor.trimSpare();
    publishUsage();
    scrub.request();
  }
}
