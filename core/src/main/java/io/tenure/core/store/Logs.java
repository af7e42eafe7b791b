package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Address;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A folder's logs, one for each shard loop. Their files' names say how many they are, and a lone
 * log's have no suffix. So two sets can lie side by side during a {@link Redeal}.
 */
public final class Logs {
  public static final int MOST = 64;

  /** Says which set is whole. A folder that has only ever had one log lacks it. */
  private static final String COUNT = "store.loops";

  /**
   * Each log has this file until a redeal has filled them all, so that the set speaks for itself if
   * {@link #COUNT} is lost. It is named like a mark, which 0.5.0 also deletes with its set.
   */
  private static final String DEALING = "mark-dealing";

  /** An empty file, made once no release that knows only one log can run on the folder. */
  private static final String MAY_REDEAL = "store.past-0.4";

  private static final String LOGS_GONE =
      "its whole logs are gone, and those that a change of --loops has left may lack objects;"
          + " put the deleted files back, or move the folder away and start with an empty one";

  private static final Pattern FILE =
      Pattern.compile("(?:log|mark|store\\.reached)-\\w+(?:\\.loop\\d+of(\\d{1,2}))?");

  /** What one log takes of the disk, as of a moment ago. */
  record Usage(long owedBytes, long clearanceBytes) {}

  /** What all the logs keep in the heap. */
  final AtomicLong keptBytes = new AtomicLong();

  private final AtomicReferenceArray<Usage> usages;

  public Logs(int count) {
    usages = new AtomicReferenceArray<>(count);
  }

  /**
   * The set that the folder has. Only an empty folder gets the count that is wanted. A set is not
   * whole for being the only one, and is not dropped either, as it may be the last copy.
   */
  public static Logs in(Disk disk, int wanted) {
    ByteString stated = disk.load(COUNT);
    List<String> files = disk.list();
    List<Integer> found =
        files.stream().map(Logs::setOf).filter(count -> count > 0).distinct().toList();
    if (stated == null && found.size() > 1) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s is damaged, so it is not known which of two sets of logs is whole; move the folder away and start with an empty one"
              .formatted(COUNT));
    }
    var logs =
        new Logs(
            stated != null
                ? stated.byteAt(0)
                : !found.isEmpty() ? found.getFirst() : files.isEmpty() ? wanted : 1);
    if (files.stream().anyMatch(name -> name.startsWith(DEALING) && logs.has(name))) {
      throw new Refusal(ErrorCode.INVALID, LOGS_GONE);
    }
    // Release 0.5.0 left such a folder too when it had no replica to deal, and then ran on it.
    if (!found.isEmpty() && !found.contains(logs.count())) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s. Only if nobody has deleted a file, and 0.5.0 changed this host's loops while it held nothing, delete files/%s instead"
              .formatted(LOGS_GONE, COUNT));
    }
    return logs;
  }

  public int count() {
    return usages.length();
  }

  /** Before the logs open: deletes what a redeal has left of any other set. */
  public void tidy(Disk disk) {
    disk.list().stream().filter(name -> setOf(name) > 0 && !has(name)).forEach(disk::delete);
    if (count() > 1) {
      new Logs(1).retire(disk);
      var _ = disk.load(COUNT) == null ? declareWhole(disk) : Async.DONE;
    }
  }

  /** The cluster has no host of 0.4 left. */
  public static void allowRedeal(Disk disk) {
    disk.open(MAY_REDEAL);
  }

  public static boolean mayRedeal(Disk disk) {
    return disk.list().contains(MAY_REDEAL);
  }

  /** Before anything is written to these logs. One that gets no replica must have a file too. */
  Async<?> beginDeal(Disk disk) {
    return Async.each(
        IntStream.range(0, count()).mapToObj(loop -> diskOf(loop, disk)).toList(),
        log -> saveEmpty(log, DEALING).then(_ -> saveEmpty(log, HighWater.PREFIX + 0)));
  }

  private static Async<Done> saveEmpty(Disk disk, String name) {
    return synced(done -> disk.save(name, ByteString.EMPTY, done));
  }

  /** Once all that they are to hold has synced. */
  Async<Done> endDeal(Disk disk) {
    IntStream.range(0, count()).forEach(loop -> diskOf(loop, disk).delete(DEALING));
    return synced(disk::syncDeletions).then(_ -> declareWhole(disk));
  }

  static Async<Done> synced(Consumer<Runnable> write) {
    var synced = new Async<Done>();
    write.accept(() -> synced.complete(Done.DONE));
    return synced;
  }

  Async<Done> declareWhole(Disk disk) {
    return synced(done -> disk.save(COUNT, ByteString.copyFrom(new byte[] {(byte) count()}), done));
  }

  /** If these logs are ever opened again in this boot, the folder was put back. */
  void retire(Disk disk) {
    for (int loop = 0; loop < count(); loop++) {
      diskOf(loop, disk).bootMemory().synced(BootMemory.Log.STORE, Long.MAX_VALUE);
    }
  }

  /** The loop's files, and its part of what is free. */
  public Disk diskOf(int loop, Disk disk) {
    return count() == 1
        ? disk
        : new LoopDisk(
            disk,
            ".loop%dof%d".formatted(loop, count()),
            count(),
            disk.bootMemory().ofAnotherLog(count() * MOST + loop));
  }

  /** A replica's id ends in its shard's index. */
  int loopOf(long replica) {
    return Address.loopOf((int) replica, count());
  }

  void publish(int loop, Usage usage) {
    usages.set(loop, usage);
  }

  /** From any thread. */
  long sumBeside(int loop, ToLongFunction<Usage> part) {
    long sum = 0;
    for (int other = 0; other < count(); other++) {
      Usage usage = other == loop ? null : usages.get(other);
      sum += usage == null ? 0 : part.applyAsLong(usage);
    }
    return sum;
  }

  private boolean has(String file) {
    return setOf(file) == count();
  }

  /** Zero for a file that is no log's. */
  private static int setOf(String file) {
    Matcher name = FILE.matcher(file);
    return !name.matches() ? 0 : name.group(1) == null ? 1 : Integer.parseInt(name.group(1));
  }
}
