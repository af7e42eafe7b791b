package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.OwnerCalls;
import io.tenure.core.record.Access;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Patches;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An owner's calls on an object that has an envelope, or is about to get one. */
record Saves(ConfigView configView, OwnerCalls ownerCalls, Mail mail, Courier courier) {
  private static final String UNFIT_PATCH = "the patch does not fit; send the whole state";

  /**
   * @param digest of the whole transaction
   * @param decision if this write decides others
   */
  Async<Written> write(
      ServedShard served,
      Part part,
      ByteString digest,
      @Nullable DecidedWrite decision,
      EraFence fence) {
    Write write = part.getWrite();
    return enter(
        served,
        write.getHold(),
        Access.Owner.SAVE,
        draft -> {
          fence.check();
          boolean repeat = isRepeat(draft, write, digest);
          Refusal objection = OwnerCalls.objection(draft.record, write, repeat);
          if (objection != null) {
            return served.refuse(objection);
          }
          if (!repeat) {
            change(draft, part, digest, decision);
          }
          Wrapped body = draft.wrapped();
          return ownerCalls
              .save(draft.record, write, repeat, draft.head(body), body.body())
              .map(
                  written -> {
                    courier.follow(Place.of(draft.record), body.envelope(), fence);
                    written.setLetters(body.envelope().getInboxCount());
                    return (part.getConsumeCount() > 0 ? written.setInbox(inbox(draft)) : written)
                        .build();
                  });
        });
  }

  /**
   * The call with the state that its patch makes, which is then a write like any other. Its client
   * repeats it whole after any doubt, and that gets the true answer.
   */
  Async<Request> expand(ServedShard served, Request request) {
    Write write = Patches.writeIn(request);
    CallLimits.checkPatch(write);
    mail.ports().probe().count("write_patched");
    return ownerCalls.atEpoch(
        served,
        write.getHold(),
        Access.Owner.RELEASE,
        record -> {
          long behind = write.getVersion() - record.head().getVersion();
          var code = behind == 0 ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE;
          return Async.attempt(() -> Async.of(new Draft(record).state()))
              .recover(_ -> Async.of(ByteString.EMPTY))
              .map(
                  base ->
                      Patches.expand(request, base)
                          .filter(_ -> behind == 1)
                          .orElseThrow(() -> new Refusal(code, UNFIT_PATCH)));
        });
  }

  /** Whether a decider has this write already. Refuses if it could not decide it now. */
  Async<Boolean> hasDecided(ServedShard served, Part part, ByteString digest) {
    return enter(
        served,
        part.getWrite().getHold(),
        Access.Owner.RELEASE,
        draft ->
            isRepeat(draft, part.getWrite(), digest)
                ? Async.of(true)
                : ifReady(draft, part, () -> Async.of(false)));
  }

  /**
   * Completes once the other objects have applied what this one decided. It is saved by now, so any
   * failure is {@code UNKNOWN}.
   *
   * @param ticket of this attempt, which for a repeat is not the one that was decided
   */
  Async<Done> awaitApplied(ServedShard served, Hold hold, long ticket) {
    Place place = place(served, hold);
    Function<SeatRecord, Async<Done>> ifClosed =
        record -> {
          var draft = new Draft(record);
          Tickets.requireNoDecision(draft);
          return draft.isHeld() ? Async.DONE : Async.refused(OwnerCalls.stale());
        };
    return courier
        .patiently(
            place,
            () ->
                courier.isApplied(place, ticket)
                    ? Async.DONE
                    : ownerCalls.atEpoch(served, hold, Access.Owner.RELEASE, ifClosed))
        .recover(
            unsure ->
                Async.refused(
                    new Refusal(
                        ErrorCode.UNKNOWN,
                        "not every object is known to have applied the write: "
                            + unsure.reason())));
  }

  Async<Done> prepare(ServedShard served, TransferStep.Prepare step, EraFence fence) {
    Write write = step.getPart().getWrite();
    return courier.patiently(
        place(served, write.getHold()),
        () ->
            ownerCalls.atEpoch(
                served,
                write.getHold(),
                Access.Owner.SAVE,
                record -> {
                  fence.check();
                  var draft = new Draft(record);
                  Tickets.requireSettled(draft);
                  return ifReady(draft, step.getPart(), () -> setAside(draft, step, fence));
                }));
  }

  Async<Contents> read(ServedShard served, Hold hold) {
    return show(served, hold, Draft::contents);
  }

  Async<Inbox> inbox(ServedShard served, Hold hold) {
    return show(served, hold, Saves::inbox);
  }

  Async<Head> delete(ServedShard served, Hold hold) {
    Function<SeatRecord, Async<Head>> bury =
        record -> {
          var draft = new Draft(record);
          // An erasure wants neither of the states of an object that is in doubt.
          if (!(hold.getErase() && draft.envelope.getPrepared().getInDoubt())) {
            Tickets.requireSettled(draft);
          }
          Refusal bar = record.head().getOwned() ? barToDeleting(draft, hold) : null;
          if (bar != null) {
            return served.refuse(bar);
          }
          ByteString ahead = Posts.keysAhead(draft, mail.ports().scheduler().wallMillis());
          return ownerCalls.bury(record, hold, Posts.finalFence(draft).stored(), ahead);
        };
    return courier.patiently(
        place(served, hold), () -> ownerCalls.atEpoch(served, hold, Access.Owner.SAVE, bury));
  }

  /**
   * Takes the envelope off a grant's state. A prepared one is settled first; by then the grant is
   * made, so a failure is {@code UNKNOWN}, and a repeat of the claim goes on from here.
   */
  Async<Grant.Builder> unwrap(ServedShard served, Hold hold, Activate claim, Grant.Builder grant) {
    Wrapped body = Wrapped.parse(grant.getState());
    grant.clearWrapped().setState(body.state()).setLetters(body.envelope().getInboxCount());
    grant.setDueAtMs(body.envelope().getDueMs());
    if (body.wrapping() == Head.Wrapping.BUSY) {
      courier.note(place(served, hold));
    }
    if (!body.envelope().hasPrepared()) {
      return Async.of(grant);
    }
    boolean acceptsLoss = claim.getAcceptLoss() && !claim.getWithdraw();
    return (acceptsLoss ? acceptLoss(served, hold) : Async.DONE)
        .then(
            _ ->
                show(
                    served,
                    hold,
                    draft ->
                        Grants.withContents(grant, draft.record.head(), draft.state())
                            .setLetters(draft.envelope.getInboxCount())
                            .setDueAtMs(draft.envelope.getDueMs())))
        .recover(
            refusal ->
                (refusal.code() == ErrorCode.LOST && !acceptsLoss
                        ? ownerCalls.release(served, hold)
                        : Async.<Done>refused(refusal))
                    .handle(
                        released -> Async.refused(refusal),
                        unsure -> Async.refused(new Refusal(ErrorCode.UNKNOWN, unsure.reason()))));
  }

  private Async<Done> acceptLoss(ServedShard served, Hold hold) {
    return ownerCalls.atEpoch(
        served,
        hold,
        Access.Owner.SAVE,
        record -> {
          var draft = new Draft(record);
          if (!record.head().getOwned() || !draft.envelope.getPrepared().getInDoubt()) {
            return Async.DONE;
          }
          Tickets.acceptLoss(draft);
          return draft.commit();
        });
  }

  private static boolean isRepeat(Draft draft, Write write, ByteString digest) {
    return write.getVersion() == draft.record.head().getVersion()
        && digest.equals(draft.envelope.getLastWrite())
        && write.getState().equals(draft.state());
  }

  private void change(Draft draft, Part part, ByteString digest, @Nullable DecidedWrite decision) {
    if (decision != null || part.getSendCount() > 0) {
      Tickets.requireNoDecision(draft);
    }
    Mail.requireConsumable(draft, part.getConsumeList());
    Mail.consume(draft, part.getConsumeList());
    mail.send(draft, part.getSendList());
    draft.write(part.getWrite().getState());
    draft.envelope.setLastWrite(digest);
    if (part.hasDueAtMs()) {
      draft.envelope.setDueMs(part.getDueAtMs());
    }
    if (decision != null) {
      draft.envelope.setDecided(decision).setAtomicEpoch(part.getWrite().getHold().getEpoch());
    }
  }

  /** Goes on if the object can take its part in an atomic write. */
  private static <T> Async<T> ifReady(Draft draft, Part part, Supplier<Async<T>> next) {
    Refusal objection = OwnerCalls.objection(draft.record, part.getWrite(), false);
    if (objection != null) {
      return draft.record.served().refuse(objection);
    }
    Tickets.requireNoDecision(draft);
    Mail.requireConsumable(draft, part.getConsumeList());
    return next.get();
  }

  private Async<Done> setAside(Draft draft, TransferStep.Prepare step, EraFence fence) {
    Write write = step.getPart().getWrite();
    if (draft.state().size() + write.getState().size() > Limits.STATE_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "in an atomic write, only the first object may have more than 4 MiB of old and new state"
              + " together; put the largest first");
    }
    var part =
        PreparedWrite.newBuilder()
            .setTicket(step.getTicket())
            .setDecider(step.getDecider())
            .setState(write.getState())
            .addAllConsume(step.getPart().getConsumeList())
            .setEpoch(write.getHold().getEpoch())
            .setAwaited(true);
    if (step.getPart().hasDueAtMs()) {
      part.setDueMs(step.getPart().getDueAtMs());
    }
    draft.prepare(step.hasSiblings() ? part.setSiblings(step.getSiblings()) : part);
    return draft
        .commit()
        .map(
            done -> {
              courier.follow(Place.of(draft.record), draft.envelope.build(), fence);
              return done;
            });
  }

  private @Nullable Refusal barToDeleting(Draft draft, Hold hold) {
    Envelope.Builder envelope = draft.envelope;
    long version = draft.record.head().getVersion();
    if (hold.hasVersion()
        ? hold.getVersion() != version
        : envelope.getAtomicEpoch() == hold.getEpoch()) {
      return new Refusal(
          ErrorCode.WRONG_VERSION,
          "the object is at version %d, which the delete must name; an atomic write may have put something in it"
              .formatted(version));
    }
    if (envelope.getInboxCount() > 0 && !hold.getDiscard()) {
      return new Refusal(
          ErrorCode.NOT_EMPTY,
          "the object's inbox has letters; consume them, or delete it with discard");
    }
    Tickets.requireNoDecision(draft);
    if (envelope.getOutboxCount() > 0 || (envelope.getBookingsCount() > 0 && !hold.getDiscard())) {
      if (hold.getErase() && hold.getDiscard()) {
        courier.returnWhatFindsNoRoom(Place.of(draft.record), envelope.getOutboxList());
      }
      throw Tickets.LETTERS_UNDER_WAY;
    }
    return null;
  }

  private <T> Async<T> show(ServedShard served, Hold hold, Function<Draft, T> view) {
    return enter(
        served,
        hold,
        Access.Owner.READ,
        draft ->
            draft.record.head().getOwned()
                ? draft.record.confirm().map(_ -> view.apply(draft))
                : served.refuse(OwnerCalls.stale()));
  }

  private static Inbox inbox(Draft draft) {
    return Inbox.newBuilder().addAllLetters(draft.envelope.getInboxList()).build();
  }

  private <T> Async<T> enter(
      ServedShard served, Hold hold, Access.Owner access, Function<Draft, Async<T>> work) {
    Function<SeatRecord, Async<T>> ifSettled =
        record -> {
          var draft = new Draft(record);
          Tickets.requireSettled(draft);
          return work.apply(draft);
        };
    return courier.patiently(
        place(served, hold), () -> ownerCalls.atEpoch(served, hold, access, ifSettled));
  }

  private static Place place(ServedShard served, Hold hold) {
    return new Place(served, Ids.seatOf(hold.getSession()), hold.getId());
  }
}
