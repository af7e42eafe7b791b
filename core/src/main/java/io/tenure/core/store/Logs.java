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
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder's logs, one for each shard loop. Their files' names say how many they are, and a lone
 * log's have no suffix. So two sets can lie side by side during a {@link Redeal}.
 */
public final class Logs {
  public static final int MOST = 64;

  /** Says which set is whole, if there are two. */
  private static final String COUNT = "store.loops";

  /** An empty file, made once no release that knows only one log can run on the folder. */
  private static final String MAY_REDEAL = "store.past-0.4";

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

  /** The set that the folder has. Only an empty folder gets the count that is wanted. */
  public static Logs in(Disk disk, int wanted) {
    ByteString stated = disk.load(COUNT);
    List<Integer> found =
        disk.list().stream().map(Logs::setOf).filter(count -> count > 0).distinct().toList();
    if (stated == null && found.size() > 1) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s is damaged, so it is not known which of two sets of logs is whole; move the folder away and start with an empty one"
              .formatted(COUNT));
    }
    return new Logs(
        found.size() == 1
            ? found.getFirst()
            : stated != null ? stated.byteAt(0) : disk.list().isEmpty() ? wanted : 1);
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

  Async<Done> declareWhole(Disk disk) {
    var saved = new Async<Done>();
    disk.save(
        COUNT, ByteString.copyFrom(new byte[] {(byte) count()}), () -> saved.complete(Done.DONE));
    return saved;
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
