package io.tenure.core.history;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Feed;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.FeedMark;
import io.tenure.core.wire.FeedMarkOrBuilder;
import io.tenure.core.wire.FeedPosition;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One primary's part of a shard's feed. Every change after the mark's {@code stored} is in its own
 * record or {@linkplain KeptChanges kept}, or else the mark tells of a gap. The mark goes into the
 * log ahead of whatever rests on it, so no save waits for it.
 */
final class ShardFeed implements Feed {
  static final ByteString MARK = new Key(Key.Kind.MARK, 0, 2, "").bytes();

  /** A serial is an era, a spell and a count. A rebuild may forget spells, but begins an era. */
  private static final int COUNT_BITS = 32;

  private static final int ERA_SHIFT = 54;

  final ServedShard served;
  final Unarchived unarchived;
  final KeptChanges kept;
  private final Ports ports;
  private final ConfigView configView;
  private final FeedMark.Builder mark;
  private final long id;
  private boolean markIsDue = true;
  private long last;

  /** Every change up to here has committed, or never will. */
  private long resolved;

  ShardFeed(
      Ports ports, ConfigView configView, Allowance allowance, ServedShard served, FeedMark found) {
    this.ports = ports;
    this.configView = configView;
    this.served = served;
    mark = found.toBuilder();
    if (!found.hasStored()) {
      mark.setVersion(configView.version())
          .getStoredBuilder()
          .setFeed(ports.random().nextLong(1, 1L << 53));
      noteGap();
    }
    id = mark.getStored().getFeed();
    last = (found.getSpell() + 1L) << COUNT_BITS;
    resolved = last;
    unarchived = new Unarchived(allowance);
    kept = new KeptChanges(served, allowance, id);
  }

  @Override
  public FeedPosition next() {
    last = Math.max(last, (long) configView.group().configuration().getEra() << ERA_SHIFT) + 1;
    markIsDue |= last >>> COUNT_BITS != mark.getSpell();
    return position();
  }

  @Override
  public FeedPosition position() {
    return at(last);
  }

  FeedPosition at(long serial) {
    return FeedPosition.newBuilder().setFeed(id).setSerial(serial).build();
  }

  long stored() {
    return mark.getStoredOrBuilder().getSerial();
  }

  boolean mayStillCommit(long serial) {
    return serial > resolved;
  }

  FeedMarkOrBuilder mark() {
    return mark;
  }

  @Override
  public void beforeChange(Change.Single change) {
    if (change.key().byteAt(0) != Key.Kind.HOME.code()) {
      return;
    }
    if (!mark.getLapsed()) {
      long coming = serialOf(change.head());
      ByteString before = headToKeep(change.key());
      long going = serialOf(before);
      if (going > stored() && going != coming) {
        keep(going, change, before);
      }
      if (coming > stored()) {
        unarchived.add(coming, change.key());
      }
    }
    commitMarkIfDue();
  }

  private ByteString headToKeep(ByteString key) {
    try {
      return Objects.requireNonNullElse(served.primary().head(key), ByteString.EMPTY);
    } catch (Refusal damaged) {
      noteGap();
      return ByteString.EMPTY;
    }
  }

  private void keep(long serial, Change.Single change, ByteString head) {
    try {
      kept.keep(serial, change.key(), asKept(head, change));
      unarchived.add(serial, change.key()); // A scan that is under way may meet neither record.
      ports.probe().count("history_change_kept");
    } catch (Refusal refusal) {
      if (refusal.code() == ErrorCode.OVERLOADED || !served.serving()) {
        throw refusal; // The change itself would fare no better.
      }
      lapse();
    }
  }

  /** Any change but a restore's first settles the one before, though its head may not say so. */
  private ByteString asKept(ByteString head, Change.Single change) {
    Head parsed = parse(head);
    if (!awaitsStandby(parsed)) {
      return head;
    }
    if (change instanceof Change.Remove || configView.group().configuration().hasRestore()) {
      noteGap();
      return head;
    }
    return parsed.toBuilder().clearUnconfirmed().build().toByteString();
  }

  /** Zero unless the record has all of a change that was made in this feed. */
  long serialOf(ByteString head) {
    Head parsed = parse(head);
    return serialOf(parsed, Stamps.of(parsed).getEntry());
  }

  long serialOf(Head head, FeedEntry entry) {
    boolean hasState = head.getKind() == Head.Kind.HELD || head.getCarrying() == Head.Kind.HELD;
    return entry.getPosition().getFeed() == id && (hasState || entry.getDeleted())
        ? entry.getPosition().getSerial()
        : 0;
  }

  static Head parse(@Nullable ByteString head) {
    return ServedShard.parse(head, Head.getDefaultInstance());
  }

  /** Whether an heir might go on without the record's change. A departure follows a settled one. */
  static boolean awaitsStandby(Head head) {
    return head.getUnconfirmed() && head.getKind() != Head.Kind.MOVED;
  }

  @Override
  public boolean needs(Key key) {
    long serial = kept.serialIn(key);
    if (serial > stored()) {
      kept.note(serial, key.bytes(), served.primary().bodyBytes(key.bytes()));
    }
    return serial > stored();
  }

  /** Takes an archiver's word for what it has stored, and keeps changes for it from now on. */
  void confirm(FeedPull pull, FeedPull.Cursor cursor) {
    if (mark.getArchive() != pull.getArchive()) {
      if (mark.getArchive() != 0) {
        if (!pull.getTakeOver()) {
          throw new Refusal(
              ErrorCode.CONFLICT,
              "the changes of class %s go to another archive. Name that one, or stop its archivers and give --take-over"
                  .formatted(pull.getClassName()));
        }
        noteGap();
      }
      mark.setArchive(pull.getArchive());
      markIsDue = true;
    }
    if (mark.getLapsed()) {
      mark.clearLapsed();
      noteGap();
    }
    if (cursor.getFeed() == id) {
      if (cursor.getStored() > stored() && cursor.getStored() <= last) {
        mark.getStoredBuilder().setSerial(cursor.getStored());
        unarchived.removeThrough(stored());
        markIsDue = true;
      }
      if (cursor.getNoted()
          && cursor.getStored() == stored()
          && !mark.getNoted().equals(mark.getStored())) {
        mark.setNoted(mark.getStored());
        markIsDue = true;
      }
      if (mark.getGapThroughMs() != 0 && cursor.getGapStoredMs() == mark.getGapThroughMs()) {
        mark.clearGapThroughMs();
        markIsDue = true;
      }
    }
    tidy();
  }

  /** For a feed that has just begun, in a log that has never had an entry. */
  void noteBlankStart() {
    mark.setBlankStartMs(mark.getGapThroughMs());
  }

  /** Gives way to the game if a member is short of room, and removes what is no longer needed. */
  void tidy() {
    if (!kept.isEmpty() && !mark.getLapsed() && !served.primary().hasRoomToSpare()) {
      lapse();
    }
    commitMarkIfDue();
    kept.removeThrough(mark.getLapsed() ? last : stored());
  }

  /** Each record's last change is still found afterwards, by a scan. */
  private void lapse() {
    ports.probe().count("history_lapsed");
    mark.setLapsed(true);
    markIsDue = true;
    unarchived.forget();
  }

  void noteGap() {
    mark.setGapThroughMs(Math.max(mark.getGapThroughMs() + 1, ports.scheduler().wallMillis()));
    markIsDue = true;
  }

  void commitMarkIfDue() {
    if (markIsDue) {
      commitMark();
    }
  }

  /** Changes commit in order, so this also resolves all that were begun before it. */
  Async<Done> commitMark() {
    long begun = last;
    mark.setSpell((int) (begun >>> COUNT_BITS));
    Async<Done> committed =
        served.primary().commit(new Change.Mark(MARK, mark.build().toByteString()));
    Refusal refusal = committed.refusal();
    if (refusal != null) {
      throw refusal;
    }
    markIsDue = false;
    committed.whenDone(_ -> resolved = begun, handleEnded -> {});
    return committed;
  }

  void end() {
    served.feed(null);
    unarchived.forget();
    kept.forget();
  }
}
