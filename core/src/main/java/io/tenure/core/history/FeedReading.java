package io.tenure.core.history;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Access;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.store.Store;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedPage;
import io.tenure.core.wire.FeedPosition;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Permit;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.List;

/** Fills the pages of one shard's feed, as background work. */
final class FeedReading {
  private static final int KEYS_PER_STEP = 32;

  /** About what a key costs in time, as so many bytes of state. */
  private static final int KEY_BYTES = 256;

  /** After so long, a change that no standby has is taken to have been cut short. */
  private static final long CUT_SHORT_NANOS = Duration.ofSeconds(4).toNanos();

  /** What the pages of one answer may still take. */
  static final class Room {
    long bytes;

    Room(long heapBytes) {
      bytes = Math.min(16 << 20, heapBytes / 128);
    }
  }

  final ShardFeed feed;
  private final ServedShard served;
  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final SeatRecords records;
  private Async<Done> scanning = Async.DONE;
  private Async<Done> settling = Async.DONE;
  private long awaited;
  private long awaitedSinceNanos;
  private long caughtUpNanos;

  FeedReading(
      Scheduler scheduler,
      WorkScheduler work,
      ConfigView configView,
      SeatRecords records,
      ShardFeed feed) {
    this.scheduler = scheduler;
    this.work = work;
    this.configView = configView;
    this.records = records;
    this.feed = feed;
    served = feed.served;
    caughtUpNanos = scheduler.nowNanos();
  }

  /** Since an archiver last had all that there was, or since the shard came here. */
  long lagNanos() {
    return scheduler.nowNanos() - caughtUpNanos;
  }

  Async<FeedPage> page(FeedPull.Cursor cursor, Room room) {
    FeedPosition last = feed.position();
    boolean isOurs = cursor.getFeed() == last.getFeed() && cursor.getRead() <= last.getSerial();
    long after = Math.max(feed.stored(), isOurs ? cursor.getRead() : 0);
    var page = FeedPage.newBuilder().setShard(served.index()).setRead(feed.at(after));
    page.setEnd(last.getSerial());
    if (feed.mark().hasNoted()) {
      page.setNoted(feed.mark().getNoted());
    }
    if (feed.mark().getLapsed()) {
      throw Refusals.unavailable("a member of the shard is short of room");
    }
    if (scanning.isDone() && feed.unarchived.limit() <= feed.stored()) {
      // A scan meets only what has committed, and the list takes only what begins after it.
      scanning = feed.commitMark().then(_ -> scan(served.primary().scan()));
      feed.unarchived.beginScan();
      scanning.whenDone(_ -> {}, _ -> feed.unarchived.forget());
    }
    long nowMs = scheduler.wallMillis();
    // Only a primary that has not been replaced can say that there is no other change.
    return served.confirm().then(_ -> fill(page, room, last.getSerial(), nowMs));
  }

  private Async<Done> scan(PrimaryHandle.Scan scan) {
    return scan.fetch()
        .then(_ -> work.run(Work.FEED, () -> Async.of(scanSome(scan))))
        .then(ended -> ended ? Async.DONE : scan(scan));
  }

  private boolean scanSome(PrimaryHandle.Scan scan) {
    List<Store.Front> fronts;
    do {
      fronts = feed.equals(served.feed()) ? scan.fronts(KEYS_PER_STEP) : List.of();
      fronts.forEach(this::meet);
    } while (!fronts.isEmpty()
        && work.moved((long) KEY_BYTES * fronts.size())
        && scan.fetch().isDone());
    return fronts.isEmpty();
  }

  private void meet(Store.Front front) {
    byte kind = front.key().byteAt(0);
    if (kind == Key.Kind.HOME.code()
        || (kind == Key.Kind.KEPT.code() && feed.needs(Key.parse(front.key())))) {
      long serial = feed.serialOf(front.head());
      if (serial > feed.stored()) {
        feed.unarchived.add(serial, front.key());
      }
    }
  }

  private Async<FeedPage> fill(FeedPage.Builder page, Room room, long last, long lastMs) {
    return work.run(Work.FEED, () -> Async.of(fillSome(page, room, last, lastMs)))
        .then(full -> full ? Async.of(withGap(page)) : fill(page, room, last, lastMs));
  }

  private FeedPage withGap(FeedPage.Builder page) {
    long gapMs = feed.mark().getGapThroughMs();
    return page.setGapThroughMs(gapMs)
        .setGapIsBlankStart(gapMs != 0 && gapMs == feed.mark().getBlankStartMs())
        .build();
  }

  /** True once the page is whole. */
  private boolean fillSome(FeedPage.Builder page, Room room, long last, long lastMs) {
    if (!scanning.isDone()) {
      return true;
    }
    for (var listed : feed.unarchived.after(page.getRead().getSerial())) {
      long serial = listed.getLongKey();
      if (serial > last) {
        break;
      }
      if (room.bytes <= 0) {
        page.setMore(true);
        return true;
      }
      long before = room.bytes;
      if (!add(serial, listed.getValue(), page, room)) {
        return true;
      }
      page.getReadBuilder().setSerial(serial);
      if (!work.moved(before - room.bytes)) {
        return false;
      }
    }
    long limit = feed.unarchived.limit();
    if (limit >= last) {
      page.setThroughMs(lastMs).setEnd(page.getRead().getSerial());
      caughtUpNanos = scheduler.nowNanos();
    } else if (limit > page.getRead().getSerial()) {
      page.getReadBuilder().setSerial(limit); // Once that is stored, a scan lists the next.
    }
    return true;
  }

  /** False if the change cannot be shown yet, and so no later one. */
  private boolean add(long serial, ByteString listed, FeedPage.Builder page, Room room) {
    room.bytes -= KEY_BYTES;
    ByteString place = listed;
    Head head = ShardFeed.parse(served.primary().head(place));
    Stamp stamp = Stamps.of(head);
    ByteString kept = feed.kept.keyOf(serial);
    if (kept != null && feed.serialOf(head, stamp.getEntry()) != serial) {
      place = kept;
      head = ShardFeed.parse(served.primary().head(place));
      stamp = Stamps.of(head);
    }
    if (feed.serialOf(head, stamp.getEntry()) != serial) {
      return wasRefused(serial, page);
    }
    Key key = Key.parse(place);
    boolean unconfirmed = ShardFeed.awaitsStandby(head);
    if (key.kind() == Key.Kind.HOME && unconfirmed && mayBeSettled(serial, key)) {
      return false;
    }
    var body = Wrapped.of(head.getWrapping(), served.primary().body(place, Permit.WITHIN_STEP));
    FeedChange change =
        FeedChange.newBuilder()
            .setId(KeptChanges.idIn(key))
            .setVersion(head.getVersion())
            .setStamp(stamp)
            .setUnconfirmed(unconfirmed)
            .setState(body.state())
            .setEnvelope(body.exported(head))
            .build();
    page.addChanges(change).setThroughMs(stamp.getEntry().getTimeMs());
    room.bytes -= change.getSerializedSize();
    return true;
  }

  private boolean wasRefused(long serial, FeedPage.Builder page) {
    if (!feed.mayStillCommit(serial)) {
      return true;
    }
    caughtUpNanos = scheduler.nowNanos();
    if (page.getChangesCount() == 0) {
      feed.commitMark(); // Otherwise the word that this page is stored brings one.
    }
    return false;
  }

  /** A retired holder never learns whether its heir has the change, so that is named as a gap. */
  private boolean mayBeSettled(long serial, Key key) {
    if (awaited != serial) {
      awaited = serial;
      awaitedSinceNanos = scheduler.nowNanos();
      caughtUpNanos = awaitedSinceNanos;
    }
    if (scheduler.nowNanos() - awaitedSinceNanos < CUT_SHORT_NANOS || !settling.isDone()) {
      return true;
    }
    KeeperList list = ConfigView.current(configView.chain(served.table(), key.subject()));
    if (list.getHolderSince() != key.list()) {
      feed.noteGap();
      return false;
    }
    settling =
        Async.attempt(
            () ->
                records.enter(
                    served, key.subject(), key.id(), Access.Sweep.ORDINARY, _ -> Async.DONE));
    return true;
  }
}
