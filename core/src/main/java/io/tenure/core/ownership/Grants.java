package io.tenure.core.ownership;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Closing;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Ownership;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HeadOrBuilder;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import org.jspecify.annotations.Nullable;

/** Makes a session the owner of an object at this cluster's own seat. */
public record Grants(
    ConfigView configView,
    ClosableSessions sessions,
    SeatRecords records,
    Owners owners,
    EndedActivations endedActivations) {

  /** Why a claim may not start an object afresh at this tombstone or blank, or null if it may. */
  public @Nullable Refusal barToCreating(Head tombstone, Activate claim) {
    if (isLost(tombstone, claim)) {
      return claim.getAcceptLoss() ? null : Refusals.lost();
    }
    // A minted id is never made again, but its erasure may have to be repeated.
    return (claim.getCreate() && configView.minted(claim.getId()).isEmpty())
            || (claim.getErase() && Stamps.isErased(tombstone))
        ? null
        : Refusals.notFound();
  }

  /** Whether this tombstone or blank, at the claimed object's home, stands for a lost one. */
  public boolean isLost(Head tombstone, Activate claim) {
    return tombstone.getKind() == Head.Kind.NONE
        ? configView
            .losses()
            .wasRestoredAsLost(
                configView.objectClass(claim.getClassName()).getTable(), claim.getId())
        : tombstone.getLost();
  }

  /** Checks a claim against the configuration, and returns the seat under which it is made. */
  public int admit(long session) {
    int seat = configView.ownSeat();
    if (sessions.live(session) == null) {
      throw Refusals.sessionExpired();
    }
    if (Ids.seatOf(session) != seat) {
      throw Refusals.superseded();
    }
    if (!configView.active()) {
      throw Refusals.unavailable(
          "this host may not grant: " + configView.group().whyInactive(configView.nowNanos()));
    }
    return seat;
  }

  /** Refuses a late copy of an activation that is known to be over. */
  public void requireOpen(ServedShard served, Activate claim) {
    if (endedActivations.contains(served, claim.getId(), Claimant.of(claim))) {
      throw ended();
    }
  }

  /** Whether the claim is an erasure that only the record can show to be no repeat. */
  public boolean mayRepeatErasure(ServedShard served, Activate claim) {
    return endedActivations.mayHaveErased(served, claim);
  }

  /** Refuses such an erasure if the head may be of an object that was made after its first try. */
  public static void spareLaterObject(Head head) {
    if (Stamps.mayFollowErasure(head)) {
      throw new Refusal(
          ErrorCode.STALE_EPOCH,
          "the name has been erased or lost before, so this call may have succeeded already; to"
              + " erase what the name has now, call from a new session, or activate it and delete it"
              + " with erase");
    }
  }

  /**
   * Refuses an erasure that says which object it means, if the head may be of a later one. A
   * generation rises with each creation, and with each move.
   *
   * @param arriving the head is that of a move which has yet to end
   */
  public static void spareUnseenObject(Head head, Activate claim, boolean arriving) {
    if (claim.getErase()
        && claim.getSeenEpoch() != 0
        && head.getKind() != Head.Kind.NONE
        && !(head.getKind() == Head.Kind.DELETED && Stamps.of(head).getCause() == Stamp.Cause.ERASE)
        && head.getGeneration() != Epochs.generationOf(claim.getSeenEpoch()) + (arriving ? 1 : 0)) {
      throw new Refusal(
          ErrorCode.STALE_EPOCH,
          "the name may have another object than the tag's; look again, and if that one is meant, erase it with the new tag");
    }
  }

  /** Refuses a claim that is over, or whose class has closed meanwhile. */
  public void requireGrantable(ServedShard served, Activate claim) {
    if (!claim.getErase()) {
      Closing.requireOpen(configView.objectClass(served.table()));
    }
    requireOpen(served, claim);
  }

  /** Refuses a claim that may not replace this head. */
  private void requireOpen(SeatRecord record, Head replaced, Activate claim) {
    requireGrantable(record.served(), claim);
    if (mayRepeatErasure(record.served(), claim)) {
      spareLaterObject(replaced);
    }
    spareUnseenObject(replaced, claim, replaced.getGeneration() > record.head().getGeneration());
  }

  /** The record is about to forget its last activation, of which a copy may still be on its way. */
  public void rememberLast(SeatRecord record) {
    if (!record.head().getReserved()) {
      endedActivations.rememberLast(record.served(), record.id(), Ownership.of(record.head()));
    }
  }

  /** Ends an activation that its client has given up. Shows the grant, if it already has one. */
  public Async<Grant.Builder> withdraw(ServedShard served, Activate claim) {
    return withdraw(served, admit(claim.getSession()), Access.CURRENT, claim);
  }

  /** The same, where nothing is granted any more but owners may still let go. */
  public Async<Grant.Builder> withdrawAtRetiredSeat(ServedShard served, Activate claim) {
    return withdraw(served, Ids.seatOf(claim.getSession()), Access.Owner.RELEASE, claim);
  }

  private Async<Grant.Builder> withdraw(
      ServedShard served, int seat, Access access, Activate claim) {
    // First, so that it holds even if the record cannot be read.
    endedActivations.add(served, claim.getId(), Claimant.of(claim));
    return records.enter(
        served,
        seat,
        claim.getId(),
        access,
        record -> {
          records.countersign(record, ErrorCode.UNAVAILABLE);
          return repeat(record, claim);
        });
  }

  /** Grants a held object, unless it has an owner. */
  public Async<Grant.Builder> grant(SeatRecord record, Activate claim, IfOwned ifOwned) {
    if (isRepeat(record.head(), claim)) {
      return grantAgain(record, claim);
    }
    requireOpen(record, record.head(), claim);
    if (mayReplace(record.head(), claim)) {
      return follows(record.head(), claim) ? replace(record, claim) : Async.refused(ended());
    }
    return owners.ifFree(record, claim, ifOwned, () -> grantFree(record, claim));
  }

  /** Gives the grant that this very claim already has, and makes no other. */
  public Async<Grant.Builder> repeatOr(Refusal otherwise, ServedShard served, Activate claim) {
    requireOpen(served, claim);
    return records.enter(
        served,
        admit(claim.getSession()),
        claim.getId(),
        Access.CURRENT,
        record -> {
          admit(claim.getSession());
          records.countersign(record, ErrorCode.UNKNOWN);
          return isRepeat(record.head(), claim)
              ? grantAgain(record, claim)
              : served.refuse(otherwise);
        });
  }

  private Async<Grant.Builder> grantAgain(SeatRecord record, Activate claim) {
    record.countersignAtStandby();
    return repeat(record, claim).then(grant -> secured(record, grant));
  }

  /** Whether the object's grant is one that the claim's own session says it does not use. */
  public static boolean isStrayOf(Head head, Activate claim) {
    return head.getOwned() && mayReplace(head, claim) && follows(head, claim);
  }

  /** Whatever may refuse the claim comes before the grant. */
  private Async<Grant.Builder> replace(SeatRecord record, Activate claim) {
    if (!inheritsCreation(record.head(), claim)) {
      return grantFree(record, claim);
    }
    return Custody.secureCreation(record)
        .then(
            secure -> {
              admit(claim.getSession());
              return grantFree(record, claim);
            });
  }

  /** Nobody was told that a stray grant created the object, so the one that replaces it says so. */
  private static boolean inheritsCreation(Head head, Activate claim) {
    return head.getOwned()
        && mayReplace(head, claim)
        && claim.getCreate()
        && head.getCreated()
        && head.getVersion() == 0;
  }

  private Async<Grant.Builder> grantFree(SeatRecord record, Activate claim) {
    Head head = record.head();
    // First, so that a state which waits for one takes no room from other grants.
    record.countersignAtStandby();
    ByteString state = record.body(Memory.Use.GRANTING);
    boolean stray = head.getOwned() && mayReplace(head, claim);
    Head.Builder next = granted(head, claim, inheritsCreation(head, claim));
    rememberLast(record);
    Async<Done> commit =
        next.getGeneration() == head.getGeneration()
            ? record.grant(next.build())
            : record.changeHead(next);
    Grant.Builder grant = describe(next, state).setTakenOver(head.getOwned() && !stray);
    return commit.map(_ -> grant);
  }

  /** Installs an object that has just arrived and grants it, in one commit. */
  public Async<Grant.Builder> install(
      SeatRecord record, Head arrived, ByteString state, Activate claim) {
    requireOpen(record, arrived, claim);
    rememberLast(record);
    Head.Builder next = granted(arrived, claim, arrived.getCreated());
    return record
        .change(
            arrived.getCreated() ? Stamps.version(record, next, Stamp.Cause.CREATE) : next, state)
        .map(done -> describe(record.head(), state));
  }

  /**
   * Starts an object afresh, at a tombstone or at its first home, if the claim allows. A claim that
   * erases leaves only a tombstone, and is given the epoch of that.
   */
  public Async<Grant.Builder> create(SeatRecord record, Head tombstone, Activate claim) {
    if (claim.getErase() && isRepeat(tombstone, claim)) {
      return Async.of(describe(tombstone, ByteString.EMPTY));
    }
    if (isRepeat(tombstone, claim)
        || (mayReplace(tombstone, claim) && !follows(tombstone, claim))) {
      return record.served().refuse(ended());
    }
    Refusal bar = barToCreating(tombstone, claim);
    if (bar != null) {
      return record.refuse(bar);
    }
    Head.Builder fresh = Heads.fresh(tombstone);
    if (isLost(tombstone, claim)) {
      // The keys of its posts were lost with it, and it may have passed on what they brought.
      fresh.setPostsAfterMs(PostFence.afterALoss(configView.group().configuration()).stored());
      Stamps.noteLoss(record, fresh);
    }
    if (!claim.getErase()) {
      return install(record, fresh.build(), ByteString.EMPTY, claim);
    }
    requireOpen(record, tombstone, claim);
    rememberLast(record);
    return OwnerCalls.commitTombstone(record, granted(fresh.build(), claim, true), true)
        .map(_ -> describe(record.head(), ByteString.EMPTY));
  }

  /** The grant that this very claim already has. */
  Async<Grant.Builder> repeat(SeatRecord record, Activate claim) {
    if (!isRepeat(record.head(), claim) || owners.of(record) == null) {
      return record.served().refuse(ended());
    }
    Grant.Builder same = describe(record.head(), record.body(Memory.Use.GRANTING));
    return record.served().confirm().map(confirmed -> same);
  }

  /** A creation whose outcome was unknown may have reached too few replicas to be told of. */
  static Async<Grant.Builder> secured(SeatRecord record, Grant.Builder grant) {
    return grant.getCreated() ? Custody.secureCreation(record).map(_ -> grant) : Async.of(grant);
  }

  private static boolean isRepeat(Head head, Activate claim) {
    return head.getSession() == claim.getSession() && head.getRequest() == claim.getRequest();
  }

  private static boolean mayReplace(Head head, Activate claim) {
    return claim.getReplaceOwn() && head.getSession() == claim.getSession();
  }

  private static boolean follows(Head head, Activate claim) {
    return follows(head.getRequest(), claim);
  }

  static boolean follows(long request, Activate claim) {
    return Long.compareUnsigned(claim.getRequest(), request) > 0;
  }

  static Refusal ended() {
    return new Refusal(
        ErrorCode.STALE_EPOCH,
        "the activation with this request number has ended; use a new number to activate again");
  }

  private static Head.Builder granted(Head head, Activate claim, boolean created) {
    return Heads.granted(head, claim.getSession(), claim.getRequest(), created);
  }

  private static Grant.Builder describe(HeadOrBuilder head, ByteString state) {
    return withContents(Grant.newBuilder(), head, state)
        .setEpoch(Epochs.of(head))
        .setWrapped(head.getWrapping() != Head.Wrapping.BARE);
  }

  /** Sets all that a grant says of the object's version. */
  public static Grant.Builder withContents(
      Grant.Builder grant, HeadOrBuilder head, ByteString state) {
    return grant.setVersion(head.getVersion()).setState(state).setCreated(head.getCreated());
  }
}
