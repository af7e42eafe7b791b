package io.tenure.core.record;

import io.tenure.core.record.Fields.Role;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which a head changes, as pure functions, and what every head must satisfy. A grant's
 * and a write's are in {@link Ownership}. Each gives a draft, which a {@link SeatRecord} numbers,
 * {@linkplain #flaw checks} and commits.
 */
public final class Heads {
  private Heads() {}

  /** A new object, where there was this tombstone or blank. */
  public static Head.Builder fresh(Head before) {
    return ofName(Head.Kind.HELD, before.getGeneration() + 1, before)
        .addAllTrail(before.getTrailList())
        .setCreated(true);
  }

  /** An imported object, where there was this tombstone or blank. */
  public static Head.Builder imported(Head before, long version) {
    return ofName(Head.Kind.HELD, before.getGeneration() + 1, before).setVersion(version);
  }

  /** A record that takes nothing from an earlier one. */
  public static Head.Builder bare(Head.Kind kind, long generation) {
    return Head.newBuilder().setKind(kind).setGeneration(generation);
  }

  public static Head.Builder granted(Head head, long session, long request, boolean created) {
    return Ownership.of(head).grantedTo(session, request, created).applyTo(head.toBuilder());
  }

  public static Head released(Head head) {
    return Ownership.of(head).released().applyTo(head.toBuilder()).build();
  }

  /** It keeps the last grant, by which a repeat of the deletion is known. */
  public static Head.Builder deleted(Head.Builder last) {
    return last.setKind(Head.Kind.DELETED)
        .clearWrapping()
        .clearOwned()
        .clearCreated()
        .clearVersion();
  }

  /** What stays where the object, or its tombstone or blank, leaves for that seat. */
  public static Head.Builder departed(Head head, int seat) {
    return ofName(Head.Kind.MOVED, head.getGeneration() + 1, head)
        .setMovedTo(seat)
        .setCarrying(head.getKind() == Head.Kind.HELD ? Head.Kind.HELD : Head.Kind.DELETED)
        .setVersion(head.getVersion())
        .setWrapping(head.getWrapping())
        .setHinted(!needsHint(head));
  }

  /**
   * False if the directory leads to the record: by a hint, or as it was created where it is. Nor
   * must it hear of an inferred pointer, whose hint could outrank that of the object's own seat.
   */
  public static boolean needsHint(Head head) {
    boolean isPassedOnBlank = head.getKind() == Head.Kind.DELETED && head.getGrant() == 0;
    return !head.getHinted()
        && head.getInferredAt() != head.getGeneration()
        && head.getGeneration() > (isPassedOnBlank ? 0 : 1);
  }

  /** What such a pointer brings to the seat that it names. */
  public static Head arrived(Head pointer) {
    boolean held = pointer.getCarrying() == Head.Kind.HELD;
    return ofName(pointer.getCarrying(), pointer.getGeneration(), pointer)
        .setVersion(pointer.getVersion())
        .setWrapping(held ? pointer.getWrapping() : Head.Wrapping.BARE)
        .setLost(pointer.getLost())
        .addAllTrail(pointer.getTrailList())
        .build();
  }

  /** The object or tombstone that a name's latest head stands for, which may be in mid-move. */
  public static Head meant(Head latest) {
    return latest.getCarrying() == Head.Kind.NONE ? latest : arrived(latest);
  }

  /**
   * The same head, with the name's fields of a later one. The rest of that one's stamp stays
   * behind, as it tells of a change that this seat never had. A mark of erasure never falls.
   */
  public static Head withNameOf(Head own, Head later) {
    Stamp stamp =
        Stamps.of(own).toBuilder()
            .mergeFrom(Fields.only(Stamps.of(later), Role.NAME))
            .setErasedMs(Math.max(Stamps.of(own).getErasedMs(), Stamps.of(later).getErasedMs()))
            .build();
    return own.toBuilder()
        .mergeFrom(Fields.only(later, Role.NAME))
        .setStamp(stamp.toByteString())
        .build();
  }

  /** A later holder's record. It has no owner, and outranks every grant that it may not know of. */
  public static Head.Builder inherited(Head found) {
    Head.Builder next =
        found.toBuilder()
            .clearOwned()
            .clearSession()
            .clearRequest()
            .clearLentTo()
            .clearBorrowedFrom();
    return found.getKind() == Head.Kind.HELD
        ? next.setGeneration(found.getGeneration() + 1)
            .clearGrant()
            .clearCreated()
            .setHinted(!needsHint(found))
        : next;
  }

  /**
   * Takes the fields that are {@linkplain Role#NAME the name's} into its next object or seat. They
   * are spelt out, since every move comes this way and reflection is slow.
   */
  private static Head.Builder ofName(Head.Kind kind, long generation, Head from) {
    return bare(kind, generation)
        .setPostsAfterMs(from.getPostsAfterMs())
        .setPostsAhead(from.getPostsAhead())
        .setStamp(from.getStamp());
  }

  /** The draft as the change that follows that head, made in that list. */
  static Head numbered(Head before, Head.Builder draft, KeeperList list) {
    return draft
        .setList(list.getIndex())
        .setSequence(before.getSequence() + 1)
        .setUnconfirmed(list.getMembersCount() > 1)
        .clearReadBy()
        .clearMissed()
        .build();
  }

  /**
   * Once a standby has the change. Until all do it says so, or a primary that stopped meanwhile
   * would leave the next one no sign of it.
   */
  static Head confirmed(Head sent, boolean missed) {
    return sent.toBuilder().clearUnconfirmed().setMissed(missed).build();
  }

  /** Which invariant the next head breaks; null if none. */
  static @Nullable String flaw(Head before, Head next) {
    Head.Kind kind = next.getKind();
    if (kind == Head.Kind.NONE) {
      return "a record has no kind";
    }
    if (next.getOwned() && kind != Head.Kind.HELD) {
      return "what is no object has an owner";
    }
    if (!Ownership.of(next).mayFollow(Ownership.of(before))) {
      return "a new owner has no new epoch";
    }
    if ((kind == Head.Kind.MOVED) != (next.getMovedTo() != 0)
        || (kind != Head.Kind.MOVED && next.getCarrying() != Head.Kind.NONE)) {
      return "a pointer names no seat, or another record does";
    }
    if (next.getGeneration() < before.getGeneration()) {
      return "the generation falls";
    }
    if (next.getList() < before.getList()) {
      return "a change is made in an earlier list";
    }
    boolean unnumbered = next.getSequence() == before.getSequence();
    return unnumbered && (kind != before.getKind() || next.getVersion() != before.getVersion())
        ? "the object changes, and its standbys would not hear"
        : null;
  }
}
