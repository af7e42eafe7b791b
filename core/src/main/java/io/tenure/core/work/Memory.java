package io.tenure.core.work;

import com.google.protobuf.MessageLite;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one account of a host's heap. It is dealt into three parts, so that none can crowd another
 * out: what the host <em>keeps</em> (its index, and the state of its shards), the calls that are
 * open, and the large states that are passing through. The rest is the collector's.
 */
public final class Memory {
  /** Kept for each shard of the cluster, wherever it is. */
  public static final long MAPPED_SHARD_BYTES = 800;

  /** Kept for each replica on the host, with its primary, as measured. */
  public static final long REPLICA_BYTES = 1_300;

  /** Kept for each record on the host, as measured: a row with its table's slack. */
  public static final long RECORD_BYTES = 64;

  /** What an open call holds beside a large state: its messages, listeners and timers. */
  private static final int CALL_BYTES = 1 << 10;

  /** A state of up to this size counts with its call, so large ones cannot crowd it out. */
  public static final int SMALL_BYTES = 4 << 10;

  /** What a host with no data and no load needs. */
  private static final long BASE_BYTES = 16 << 20;

  private static final double KEPT_SHARE = 0.5;
  private static final double CALLS_SHARE = 0.15;
  private static final double STATES_SHARE = 0.2;

  /** More calls than this would only be late, however much room there is. */
  private static final long MOST_CALLS_BYTES = 200 << 20;

  /** A host that kept this much would soon run out of heap, whatever it refused. */
  private static final double FATAL_SHARE = 0.8;

  private static final int NOTES_PARTS = 32;
  private static final double UNSYNCED_SHARE = 0.05;

  /** Room for one write at the disk, and for what two other hosts have under way. */
  private static final long LEAST_UNSYNCED_BYTES = 32 << 20;

  /** How much a host keeps, as a share of its limit, and what it refuses from there on. */
  public enum Level {
    ROOMY(0),
    /** It takes no more replicas, and no objects that are doing well in another cluster. */
    TIGHT(0.9),
    /** It takes no new records. Those that it has can still be changed, and removed. */
    FULL(1),
    /**
     * It saves nothing. Only a substitute can come this far, as it gains a row for each record that
     * changes, and it must stop while it could still restart.
     */
    OVERDRAWN(1.3);

    private final double share;

    Level(double share) {
      this.share = share;
    }
  }

  private static final Level[] LEVELS = Level.values();

  /** What large states are held for. Each has a bound of its own, which keeps its queue short. */
  public enum Use {
    WRITING(16, "states being written"),
    AWAITING_PRIMARY(4, "states waiting for a primary"),
    GRANTING(16, "states being granted"),
    COUNTERSIGNING(16, "states whose grants wait for a standby"),
    READING(32, "states being read"),
    REQUESTS(48, "requests from other hosts"),
    MOVING(64, "import batches"),
    LEAVING(32, "states on their way to other clusters"),
    ARRIVING(32, "states that have come from other clusters"),
    PAGING(32, "pages of listings and backups"),
    REPEATING(16, "states that may have to be sent again"),
    GATHERING(48, "grants that wait for the rest of their party"),
    SHOWING(32, "states being looked at or read by their owners"),
    AWAITING_STANDBY(32, "states whose looks wait for a standby"),
    SENDING(32, "answers on their way to a connection"),
    UNREAD(128, "answers that are not yet read");

    private final long mostBytes;
    private final String what;

    Use(int mebibytes, String what) {
      mostBytes = (long) mebibytes << 20;
      this.what = what;
    }

    /** Whether callers can fill it at little cost to themselves, or keep it filled. */
    private boolean yieldsToSaves() {
      return this == GATHERING || this == SHOWING || this == AWAITING_STANDBY || this == UNREAD;
    }
  }

  private final Probe probe;
  private final long keptLimit;
  private long callsLimit;
  private long statesLimit;
  private long unsyncedLimit;
  private final List<LongSupplier> kept = new ArrayList<>();
  private final Map<Use, Long> statesByUse = new EnumMap<>(Use.class);
  private long callsBytes;
  private long statesBytes;
  private long yieldingBytes;

  public Memory(Probe probe, long heapBytes) {
    this.probe = probe;
    long usable = usable(heapBytes);
    keptLimit = (long) (usable * KEPT_SHARE);
    callsLimit = Math.min((long) (usable * CALLS_SHARE), MOST_CALLS_BYTES);
    statesLimit = (long) (usable * STATES_SHARE);
    unsyncedLimit = Math.max((long) (usable * UNSYNCED_SHARE), LEAST_UNSYNCED_BYTES);
  }

  /** Each of so many shard loops has an equal part for what passes. What is kept counts for all. */
  public void shareAmong(int loops) {
    callsLimit /= loops;
    statesLimit /= loops;
    unsyncedLimit = Math.max(unsyncedLimit / loops, LEAST_UNSYNCED_BYTES);
  }

  /** How much a host with that heap may keep before it is {@link Level#TIGHT}. */
  public static long roomyBytes(long heapBytes) {
    return (long) (usable(heapBytes) * KEPT_SHARE * Level.TIGHT.share);
  }

  /** The least heap in which a host that keeps so much is not {@link Level#TIGHT}, as an option. */
  public static String heapOptionFor(long keptBytes) {
    long heapBytes = BASE_BYTES + (long) (keptBytes / (KEPT_SHARE * Level.TIGHT.share));
    return "-Xmx" + Math.ceilDiv(heapBytes, 1 << 20) + "m";
  }

  /** Tells an operator that a host cannot start, and with what heap it could. */
  public static String tooSmall(long heapBytes, long keptBytes) {
    return "its objects and shards do not fit a heap of %d MiB; start it with TENURE_JAVA_OPTS=%s, or more"
        .formatted(heapBytes >> 20, heapOptionFor(keptBytes));
  }

  /** How much a host with that heap can keep, and still start. */
  public static long startableBytes(long heapBytes) {
    return (long) (usable(heapBytes) * FATAL_SHARE);
  }

  /**
   * How long a list of notes may grow that can be worked out again if they are dropped. The few
   * such lists come out of the collector's part.
   */
  public static long mostNotes(long heapBytes, int bytesEach) {
    return heapBytes / NOTES_PARTS / bytesEach;
  }

  private static long usable(long heapBytes) {
    return Math.max(heapBytes - BASE_BYTES, heapBytes / 4);
  }

  /** Whether {@link #hold} counts a state of this size. */
  public static boolean isLarge(int bytes) {
    return bytes > SMALL_BYTES;
  }

  /** Counts something that stays for as long as the data does. It is read often. */
  public void keep(LongSupplier bytes) {
    kept.add(bytes);
  }

  public long keptBytes() {
    long sum = 0;
    for (LongSupplier part : kept) {
      sum += part.getAsLong();
    }
    return sum;
  }

  /** How much may be kept before the host is {@link Level#FULL}. */
  public long keepableBytes() {
    return keptLimit;
  }

  /** How much may wait for the disk before other hosts must send their states again later. */
  public long mostUnsyncedBytes() {
    return unsyncedLimit;
  }

  public Level level() {
    long bytes = keptBytes();
    Level reached = Level.ROOMY;
    for (Level level : LEVELS) {
      reached = bytes >= keptLimit * level.share ? level : reached;
    }
    return reached;
  }

  /** What open calls and their states hold just now. */
  public long passingBytes() {
    return callsBytes + statesBytes;
  }

  /** The part of that which is large states. */
  public long statesBytes() {
    return statesBytes;
  }

  /**
   * Counts a call and its state until the work ends, or throws {@code OVERLOADED} without starting
   * it. Only owners may have the last third of the room, since claims can stay open for a minute.
   */
  public <T> Async<T> open(Work kind, Use use, int stateBytes, Supplier<Async<T>> work) {
    openCall(kind, use, stateBytes);
    Async<T> result = Async.attempt(work);
    result.always(() -> closeCall(use, stateBytes));
    return result;
  }

  /** The same, for a call that will {@linkplain #closeCall say} when it ends. */
  public void openCall(Work kind, Use use, int stateBytes) {
    int bytes = callBytes(stateBytes);
    if (callsBytes + bytes > (kind == Work.OWNER ? callsLimit : callsLimit / 3 * 2)) {
      throw refusal("this host has as many calls open as its memory allows");
    }
    if (isLarge(stateBytes)) {
      require(use, stateBytes, 0);
      count(use, stateBytes);
    }
    callsBytes += bytes;
  }

  public void closeCall(Use use, int stateBytes) {
    callsBytes -= callBytes(stateBytes);
    if (isLarge(stateBytes)) {
      count(use, -stateBytes);
    }
  }

  private static int callBytes(int stateBytes) {
    return CALL_BYTES + (isLarge(stateBytes) ? 0 : stateBytes);
  }

  /**
   * Holds a large state until the work ends, or throws {@code OVERLOADED} without starting it. One
   * for each use always fits, so that a small heap is slow and not stuck.
   */
  public <T> Async<T> hold(Use use, int bytes, Supplier<Async<T>> work) {
    if (!isLarge(bytes)) {
      return work.get();
    }
    require(use, bytes, 0);
    Async<T> result = work.get();
    count(use, bytes);
    result.always(() -> count(use, -bytes));
    return result;
  }

  /** For work that learns only as it goes how much it must hold. It lasts until the work ends. */
  public <T> Async<T> withPermit(Use use, Function<Permit, Async<T>> work) {
    Permit permit = permit(use);
    Async<T> result = Async.attempt(() -> work.apply(permit));
    result.always(permit::close);
    return result;
  }

  /** One that its taker must close. */
  public Permit permit(Use use) {
    return new Permit(this, use);
  }

  /**
   * Has the work keep a message for a second try, or gives it null if there is no room for that.
   * Such a message outlives the call that it was counted with, if its receiver is silent.
   */
  public <M extends MessageLite, T> Async<T> keepIfRoom(
      M message, Function<@Nullable M, Async<T>> work) {
    int bytes = message.getSerializedSize();
    return !isLarge(bytes) || fits(Use.REPEATING, bytes, 0)
        ? hold(Use.REPEATING, bytes, () -> work.apply(message))
        : work.apply(null);
  }

  /**
   * @param ownBytes what the asker holds already, which does not stand in its way
   */
  void require(Use use, int bytes, long ownBytes) {
    if (!fits(use, bytes, ownBytes)) {
      throw refusal("this host already holds as much as it can of " + use.what);
    }
  }

  private boolean fits(Use use, int bytes, long ownBytes) {
    long held = statesByUse.getOrDefault(use, 0L);
    long share = statesLimit / 3 * 2;
    // The one state that always fits each kind of look takes nothing of the saves' third.
    long limit = use.yieldsToSaves() ? share : statesLimit + Math.max(0, yieldingBytes - share);
    return held == ownBytes || (held + bytes <= use.mostBytes && statesBytes + bytes <= limit);
  }

  void count(Use use, long bytes) {
    statesByUse.merge(use, bytes, Long::sum);
    statesBytes += bytes;
    yieldingBytes += use.yieldsToSaves() ? bytes : 0;
  }

  private Refusal refusal(String reason) {
    probe.count("refused_for_memory");
    return new Refusal(ErrorCode.OVERLOADED, reason, Timings.RETRY_AFTER_MS);
  }
}
