package io.tenure.archive.files;

import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.record.ServedShard;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.wire.Stamp;
import io.tenure.host.api.BackupRoutes;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One row: an object as a change left it.
 *
 * @param kind a stamp's cause, {@link #TRANSFER} or {@link #UNCONFIRMED}; in a base, {@link #BASE}
 *     or {@link #LOST}
 * @param batch the number of the file that it first came in
 * @param serial its place in the feed; in a base, the object's generation, or zero from 0.4.0
 * @param previousCluster where the change before it was made; empty if that is in no feed
 * @param previousFeed and its place, if that is in another feed; otherwise, or before 0.5.0, zero
 * @param seat that of the cluster where it was made; zero in a base, or before 0.5.1
 */
@SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
public record Change(
    String id,
    long generation,
    long sequence,
    long version,
    String kind,
    boolean deleted,
    long timeMs,
    String writer,
    String certificate,
    String cluster,
    long batch,
    long feed,
    long serial,
    String previousCluster,
    long previousMs,
    long previousFeed,
    long previousSerial,
    long seat,
    byte[] envelope,
    byte[] state) {
  public static final String CREATE = "create";
  public static final String TRANSFER = "transfer";
  public static final String UNCONFIRMED = "unconfirmed";
  public static final String ERASE = "erase";
  public static final String RESTORE = "restore";
  public static final String BASE = "base";
  public static final String LOST = "lost";

  /** Of every file. */
  public static final Comparator<Change> ORDER =
      Comparator.comparing(Change::id)
          .thenComparingLong(Change::generation)
          .thenComparingLong(Change::sequence);

  public static Change of(FeedChange change, String cluster, List<String> seats, long batch) {
    Stamp stamp = change.getStamp();
    FeedEntry entry = stamp.getEntry();
    int previous = entry.getPreviousSeat();
    boolean step = entry.getStep();
    String kind = step ? TRANSFER : stamp.getCause().name().toLowerCase(Locale.ROOT);
    return new Change(
        change.getId(),
        entry.getGeneration(),
        entry.getSequence(),
        change.getVersion(),
        change.getUnconfirmed() ? UNCONFIRMED : kind,
        entry.getDeleted(),
        entry.getTimeMs(),
        step ? "" : stamp.getWriter(),
        step ? "" : stamp.getPrincipal(),
        cluster,
        batch,
        entry.getPosition().getFeed(),
        entry.getPosition().getSerial(),
        previous == 0 || previous > seats.size() ? "" : seats.get(previous - 1),
        entry.getPreviousMs(),
        entry.getPrevious().getFeed(),
        entry.getPrevious().getSerial(),
        entry.getSeat(),
        change.getEnvelope().toByteArray(),
        change.getState().toByteArray());
  }

  public static Change inBase(CutRecord record, String cluster, long timeMs) {
    SavedObject object = record.getObject();
    return new Change(
        object.getId(),
        0,
        0,
        object.getVersion(),
        BASE,
        false,
        timeMs,
        "",
        "",
        cluster,
        0,
        0,
        record.getGeneration(),
        "",
        0,
        0,
        0,
        0,
        object.getEnvelope().toByteArray(),
        object.getState().toByteArray());
  }

  public static Change inBase(BackupRoutes.Absent absent, long timeMs) {
    long postsAfterMs = Objects.requireNonNullElse(absent.postsAfterMs(), 0L);
    byte[] envelope = Envelope.newBuilder().setPostsAfterMs(postsAfterMs).build().toByteArray();
    return new Change(
        absent.id(),
        0,
        0,
        0,
        absent.lost() ? LOST : BASE,
        true,
        timeMs,
        "",
        "",
        "",
        0,
        0,
        0,
        "",
        0,
        0,
        0,
        0,
        envelope,
        new byte[0]);
  }

  boolean isOfSameObject(@Nullable Change other) {
    return other != null && other.id.equals(id);
  }

  public boolean isInBase() {
    return batch == 0;
  }

  /** About what it takes of the heap. */
  public int bytes() {
    return 400 + state.length + envelope.length;
  }

  public Envelope parsedEnvelope() {
    return ServedShard.parse(
        UnsafeByteOperations.unsafeWrap(envelope), Envelope.getDefaultInstance());
  }
}
