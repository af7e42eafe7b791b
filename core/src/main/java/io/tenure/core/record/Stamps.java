package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Release;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.FeedPosition;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HeadOrBuilder;
import io.tenure.core.wire.Preparer;
import io.tenure.core.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Notes in a head who made the change and when. A draft is stamped last of all, in the step that
 * commits it. Grants, moves and handover change no object, so they carry the stamp unread.
 */
public final class Stamps {
  private Stamps() {}

  /** Blank if the last change was made before every host ran 0.4.0. */
  public static Stamp of(HeadOrBuilder head) {
    return ServedShard.parse(head.getStamp(), Stamp.getDefaultInstance());
  }

  /** Whether the head is the tombstone of an id that has been erased. */
  public static boolean isErased(Head head) {
    return head.getKind() == Head.Kind.DELETED && of(head).getErasedMs() > 0;
  }

  /** Whether this may be what became of the name after an erasure, which has not erased it. */
  public static boolean mayFollowErasure(Head head) {
    Stamp stamp = of(head);
    return !(head.getKind() == Head.Kind.DELETED && stamp.getCause() == Stamp.Cause.ERASE)
        && (stamp.getErasedMs() > 0 || stamp.getAfterLoss() || head.getLost());
  }

  /** Notes that the draft begins its name again after a loss. */
  public static void noteLoss(SeatRecord record, Head.Builder draft) {
    if (record.configView().groupRuns(Release.V0_5)) {
      draft.setStamp(of(draft).toBuilder().setAfterLoss(true).build().toByteString());
    }
  }

  /** For a new version or a tombstone, made by the draft's session if it has one. */
  public static Head.Builder version(SeatRecord record, Head.Builder draft, Stamp.Cause cause) {
    Sessions.Session writer = sessionOf(record, draft);
    return writer == null
        ? version(record, draft, cause, "", "")
        : version(record, draft, cause, writer.label(), writer.principal());
  }

  /** Notes that the draft's session sets a part of an atomic write aside. */
  public static void notePreparer(SeatRecord record, Head.Builder draft, long ticket) {
    Sessions.Session writer = sessionOf(record, draft);
    if (writer != null) {
      var preparer =
          Preparer.newBuilder()
              .setTicket(ticket)
              .setWriter(writer.label())
              .setPrincipal(writer.principal());
      draft.setStamp(of(draft).toBuilder().setPreparer(preparer).build().toByteString());
    }
  }

  /**
   * For the version that a part makes. It has no writer if 0.4.0 or a restore put the part there.
   */
  public static Head.Builder appliedPart(SeatRecord record, Head.Builder draft, long ticket) {
    Preparer noted = of(draft).getPreparer();
    Preparer by = noted.getTicket() == ticket ? noted : Preparer.getDefaultInstance();
    return version(record, draft, Stamp.Cause.WRITE, by.getWriter(), by.getPrincipal());
  }

  private static Sessions.@Nullable Session sessionOf(SeatRecord record, Head.Builder draft) {
    return record.configView().view().sessions().live(draft.getSession());
  }

  /** For a new version that no session makes. */
  public static Head.Builder version(
      SeatRecord record, Head.Builder draft, Stamp.Cause cause, String writer, String principal) {

    Stamp before = of(draft);
    Stamp.Builder stamp = after(before, record.wallMillis(), cause, writer, principal);
    if (cause == Stamp.Cause.ERASE) {
      draft.clearErasureNoted();
    }
    Feed feed = record.served().feed();
    if (feed != null) {
      stamp.setEntry(entry(record, feed, draft, before).setTimeMs(stamp.getTimeMs()));
    }
    return draft.setStamp(stamp.build().toByteString());
  }

  /** The stamp of a write, in a class with no history. */
  public static ByteString written(ByteString last, long nowMs, Sessions.Session writer) {
    Stamp before = ServedShard.parse(last, Stamp.getDefaultInstance());
    return after(before, nowMs, Stamp.Cause.WRITE, writer.label(), writer.principal())
        .build()
        .toByteString();
  }

  private static Stamp.Builder after(
      Stamp before, long nowMs, Stamp.Cause cause, String writer, String principal) {
    long erasedMs = before.getErasedMs();
    return Stamp.newBuilder()
        .setTimeMs(nowMs)
        .setCause(cause)
        .setWriter(writer)
        .setPrincipal(principal)
        .setErasedMs(cause == Stamp.Cause.ERASE ? Math.max(nowMs, erasedMs + 1) : erasedMs)
        .setAfterLoss(before.getAfterLoss());
  }

  /** For a change to the envelope alone, which only a feed tells of. */
  public static Head.Builder step(SeatRecord record, Head.Builder draft) {
    Feed feed = record.served().feed();
    if (feed == null) {
      return draft;
    }
    Stamp before = of(draft);
    FeedEntry.Builder entry =
        entry(record, feed, draft, before).setTimeMs(record.wallMillis()).setStep(true);
    return draft.setStamp(before.toBuilder().setEntry(entry).build().toByteString());
  }

  private static FeedEntry.Builder entry(
      SeatRecord record, Feed feed, Head.Builder draft, Stamp before) {
    FeedEntry.Builder entry = FeedEntry.newBuilder().setPosition(feed.next());
    FeedPosition previous = before.getEntry().getPosition();
    if (before.hasEntry()
        && previous.getFeed() != entry.getPosition().getFeed()
        && record.configView().groupRuns(Release.V0_5)) {
      entry.setPrevious(previous);
    }
    return entry
        .setGeneration(draft.getGeneration())
        .setSequence(record.head().getSequence() + 1)
        .setDeleted(draft.getKind() != Head.Kind.HELD)
        .setSeat(ConfigView.holder(record.list()))
        .setPreviousSeat(before.getEntry().getSeat())
        .setPreviousMs(before.getEntry().getTimeMs());
  }
}
