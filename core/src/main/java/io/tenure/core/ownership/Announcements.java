package io.tenure.core.ownership;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Activate;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The names that prefetches have found or put at this host's shards, and whose claimants have yet
 * to come. Forgetting one costs a trip to another cluster and nothing else, so memory is enough.
 */
public final class Announcements {
  /**
   * For so long, no other cluster's prefetch takes the object. It is long enough for the claimant
   * to come, and short enough that a wrong announcement does not block the right one.
   */
  private static final long STAY_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long KEPT_NANOS = Duration.ofMinutes(5).toNanos();
  private static final int MAX_NAMES = 20_000;

  private final Scheduler scheduler;
  private final LinkedHashMap<Name, Note> notes = new LinkedHashMap<>();

  private record Name(int table, int seat, String id) {}

  /** {@code blank} if there was no record, because the name is new and this is its first home. */
  private record Note(long epoch, boolean blank, int era, long atNanos) {}

  public Announcements(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** A prefetch travels as a claim that has no session to be granted to. */
  public static boolean isPrefetch(Activate claim) {
    return claim.getSession() == 0;
  }

  /** A prefetch has ended at this record. */
  public void note(SeatRecord record, EraFence fence) {
    long now = scheduler.nowNanos();
    Head head = record.head();
    notes.putLast(
        name(record),
        new Note(Epochs.of(head), head.getKind() == Head.Kind.NONE, fence.era(), now));
    while (notes.size() > MAX_NAMES || now - notes.firstEntry().getValue().atNanos() > KEPT_NANOS) {
      notes.pollFirstEntry();
    }
  }

  /** Whether the object was announced here lately, and has not been granted since. */
  public boolean awaitsClaimant(SeatRecord record) {
    Note note = notes.get(name(record));
    return note != null
        && note.epoch() == Epochs.of(record.head())
        && scheduler.nowNanos() - note.atNanos() < STAY_NANOS;
  }

  /** Whether the directory is known to have made the seat the name's first home, in this era. */
  public boolean isFirstHome(ServedShard served, int seat, String id, EraFence fence) {
    Note note = notes.get(new Name(served.table(), seat, id));
    return note != null && note.blank() && note.era() == fence.era();
  }

  private static Name name(SeatRecord record) {
    return new Name(record.served().table(), record.seat(), record.id());
  }
}
