package io.tenure.core.transfer;

import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Debt;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Booking;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.core.wire.StepAnswer;
import io.tenure.core.wire.TransferStep;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes the tickets of the objects that this host serves, with no help from game servers. It goes
 * by the envelope alone, holds no lock while it asks, and may repeat any step.
 *
 * <p>It has room for only so many records. Those that make no progress may keep half of it, and
 * those that come back may fill it to three quarters, so the rest is there for new work. What it
 * drops is a {@link Debt}.
 */
final class Courier {
  private static final long FIRST_REVIEW_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LAST_REVIEW_NANOS = Duration.ofSeconds(16).toNanos();

  /** A step that is under way is usually made by then. */
  private static final long HURRY_NANOS = Duration.ofMillis(250).toNanos();

  /** Well within the time that a cluster request has. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int ROUND_BYTES = 2_000;
  private static final int MOST_WAITING_FOR_ROOM = 32;

  private final Ports ports;
  private final ConfigView configView;
  private final Steps steps;
  private final Finder finder;
  private final Map<Place, Round> rounds = new HashMap<>();
  private final Debt openTickets;

  private enum Kind {
    TELL_SURE,
    TELL_APPLY,
    ASK_VERDICT,
    BOOK,
    DELIVER,
    CHECK_BOOKING
  }

  private record Task(Kind kind, long number) {}

  Courier(Ports ports, ConfigView configView, Steps steps, Finder finder, OwedWork owed) {
    this.ports = ports;
    this.configView = configView;
    this.steps = steps;
    this.finder = finder;
    openTickets =
        owed.open(
            Debt.Stake.AWAITED,
            MOST_WAITING_FOR_ROOM,
            (_, head) -> hasWork(head) ? 0 : Debt.NEVER,
            (served, key) -> admit(new Place(served, key.subject(), key.id())));
  }

  static boolean hasWork(Head head) {
    return head.getKind() == Head.Kind.HELD
        && (head.getWrapping() == Head.Wrapping.BUSY
            || head.getWrapping() == Head.Wrapping.PREPARED);
  }

  /** For a record that came with tickets open. */
  void note(Place place) {
    if (rounds.containsKey(place)) {
      return;
    }
    if (rounds.size() < mostRounds()) {
      round(place).reviewIn(0);
    } else {
      putOff(place);
    }
  }

  /** The same, once there is room, so that every record has its turn. */
  private Async<Done> admit(Place place) {
    var admitted = new Async<Done>();
    admit(place, admitted);
    return admitted;
  }

  private void admit(Place place, Async<Done> admitted) {
    if (!place.served().serving()) {
      admitted.refuse(Refusals.superseded());
    } else if (rounds.containsKey(place) || rounds.size() < mostRounds() * 3 / 4) {
      note(place);
      admitted.complete(Done.DONE);
    } else {
      ports.scheduler().after(HURRY_NANOS, () -> admit(place, admitted));
    }
  }

  /** Starts what an envelope calls for. It has been committed or confirmed under that fence. */
  void follow(Place place, Envelope envelope, EraFence fence) {
    boolean open =
        envelope.hasDecided()
            || envelope.getOutboxCount() + envelope.getBookingsCount() > 0
            || (envelope.hasPrepared() && !envelope.getPrepared().getInDoubt());
    Round known = rounds.get(place);
    if (open && (known != null || rounds.size() < mostRounds())) {
      round(place).follow(envelope, fence);
    } else if (open) {
      putOff(place);
    } else if (known != null) {
      known.end();
    }
  }

  /** Whether the other objects have applied a decision that the envelope may still list. */
  boolean isApplied(Place place, long ticket) {
    Round round = rounds.get(place);
    return round != null && round.appliedTicket == ticket;
  }

  /** For an erasure, which cannot wait as long as a letter may. */
  void returnWhatFindsNoRoom(Place place, List<Outbound> letters) {
    Round round = round(place);
    round.impatient = letters.stream().map(Outbound::getId).toList();
    round.reviewIn(HURRY_NANOS);
  }

  /** Makes a call, and again for a while if an open ticket holds it up. */
  <T> Async<T> patiently(Place place, Supplier<Async<T>> call) {
    return until(ports.scheduler().nowNanos() + PATIENCE_NANOS, true, place, call);
  }

  private <T> Async<T> until(long endNanos, boolean first, Place place, Supplier<Async<T>> call) {
    return Async.attempt(call)
        .recover(
            refusal ->
                Tickets.isOpen(refusal) && endNanos - ports.scheduler().nowNanos() > 0
                    ? progress(place, first).then(_ -> until(endNanos, false, place, call))
                    : Async.refused(refusal));
  }

  /** Completes when it is worth trying again. */
  private Async<Done> progress(Place place, boolean first) {
    boolean known = rounds.containsKey(place);
    Round round = round(place);
    round.hurried |= !known;
    // A round that can do nothing ends at its first review, and the call must not spin on that.
    round.reviewIn(first && !known ? 0 : HURRY_NANOS);
    var next = new Async<Done>();
    round.waiting.add(next);
    return next;
  }

  private long mostRounds() {
    return Memory.mostNotes(ports.heapBytes(), ROUND_BYTES);
  }

  private void putOff(Place place) {
    ports.probe().count("transfer_put_off");
    hintAtTickets(place.served());
    ListChain chain = configView.chain(place.served().table(), place.seat());
    var key =
        new Key(
            Key.Kind.HOME, place.seat(), ConfigView.current(chain).getHolderSince(), place.id());
    openTickets.owe(place.served(), key, LAST_REVIEW_NANOS / 2);
  }

  /**
   * For the next primary. Nothing waits for it, and if it is refused, the next round tries again.
   */
  static void hintAtTickets(ServedShard served) {
    var _ =
        Async.attempt(() -> served.raise(ServedShard.SHARD_MARK, mark -> mark.setHadTickets(true)));
  }

  private Round round(Place place) {
    return rounds.computeIfAbsent(place, Round::new);
  }

  /** The work on one record. Each task is tried once between two reviews. */
  private final class Round {
    private final Place place;
    private final Map<Task, Async<?>> started = new HashMap<>();
    private final List<Async<Done>> waiting = new ArrayList<>(0);

    /** The tickets that the last review met. The other side closes most before the next. */
    private Set<Long> met = Set.of();

    private long appliedTicket;
    private int envelopeBytes;
    private long delayNanos = FIRST_REVIEW_NANOS;
    private Scheduler.@Nullable Timer timer;
    private long dueNanos;
    private boolean hurried;
    private List<Long> impatient = List.of();
    private boolean ended;

    Round(Place place) {
      this.place = place;
      hintAtTickets(place.served());
    }

    void follow(Envelope envelope, EraFence fence) {
      if (envelope.getSerializedSize() != envelopeBytes) {
        envelopeBytes = envelope.getSerializedSize();
        delayNanos = FIRST_REVIEW_NANOS;
        wake();
      }
      reviewIn(delayNanos);
      if (envelope.hasDecided()) {
        DecidedWrite decided = envelope.getDecided();
        Kind kind = decided.getAllSure() ? Kind.TELL_APPLY : Kind.TELL_SURE;
        start(kind, decided.getTicket(), () -> tell(decided, fence));
      }
      for (Outbound letter : envelope.getOutboxList()) {
        if (letter.getTicket() == 0) {
          start(Kind.BOOK, letter.getId(), () -> book(letter, fence));
        } else {
          start(Kind.DELIVER, letter.getId(), () -> deliver(letter, fence));
        }
      }
    }

    void reviewIn(long nanos) {
      long due = ports.scheduler().nowNanos() + nanos;
      if (!ended && (timer == null || due - dueNanos < 0)) {
        cancelTimer();
        dueNanos = due;
        timer = ports.scheduler().after(nanos, this::review);
      }
    }

    void end() {
      ended = true;
      rounds.remove(place, this);
      cancelTimer();
      wake();
    }

    private void review() {
      timer = null;
      if (!place.served().serving() || !steps.mayServe(place)) {
        end();
        return;
      }
      started.values().removeIf(Async::isDone);
      if (isStalled() && rounds.size() > mostRounds() / 2) {
        end();
        putOff(place);
        return;
      }
      delayNanos = Math.min(2 * delayNanos, LAST_REVIEW_NANOS);
      hurried |= !waiting.isEmpty();
      wake();
      Async.attempt(
              () -> {
                var fence = EraFence.begin(configView);
                return steps
                    .make(place, fence, draft -> draft.envelope.build())
                    .map(envelope -> askAboutOverdue(envelope, fence));
              })
          .always(() -> reviewIn(delayNanos));
    }

    /** All that the last review began has ended with no change, and no call waits. */
    private boolean isStalled() {
      return delayNanos > FIRST_REVIEW_NANOS && started.isEmpty() && waiting.isEmpty();
    }

    private Done askAboutOverdue(Envelope envelope, EraFence fence) {
      var now = new HashSet<Long>();
      PreparedWrite part = envelope.getPrepared();
      if (envelope.hasPrepared() && !part.getInDoubt() && isOverdue(part.getTicket(), now)) {
        start(Kind.ASK_VERDICT, part.getTicket(), () -> askVerdict(part, fence));
      }
      for (Booking booking : envelope.getBookingsList()) {
        if (isOverdue(booking.getTicket(), now)) {
          start(Kind.CHECK_BOOKING, booking.getTicket(), () -> check(booking, fence));
        }
      }
      met = now;
      hurried = false;
      return Done.DONE;
    }

    private boolean isOverdue(long ticket, Set<Long> now) {
      now.add(ticket);
      return hurried || met.contains(ticket);
    }

    private void start(Kind kind, long number, Supplier<Async<?>> work) {
      var task = new Task(kind, number);
      if (!ended && !started.containsKey(task)) {
        var outcome = new Async<Done>();
        started.put(task, outcome);
        Async.attempt(() -> work.get().map(_ -> Done.DONE)).forwardTo(outcome);
      }
    }

    private Async<?> tell(DecidedWrite decided, EraFence fence) {
      var step = TransferStep.newBuilder().setDecided(decided.toBuilder().clearOthers());
      return askAll(decided.getOthersList(), step, fence)
          .then(
              _ -> {
                if (decided.getAllSure()) {
                  appliedTicket = decided.getTicket();
                  wake();
                }
                return change(fence, draft -> Tickets.noteHeard(draft, decided));
              });
    }

    private Async<?> askVerdict(PreparedWrite part, EraFence fence) {
      long ticket = part.getTicket();
      ports.probe().count("transfer_verdict_asked");
      return askIfThere(part.getDecider(), TransferStep.newBuilder().setVerdict(ticket), fence)
          .then(
              verdict -> {
                if (verdict.getYes()) {
                  return change(fence, draft -> Tickets.hear(draft, ticket, true));
                }
                return part.hasSiblings() && part.getSiblings().getEra() != fence.era()
                    ? settleWithSiblings(part, verdict, fence)
                    : drop(part, fence);
              });
    }

    /**
     * After a loss, a decider may lack the ticket of a write that it did decide. Then a part that
     * is sure makes all others sure before it applies the write. So if none is sure, none ever will
     * be, and all drop it.
     */
    private Async<Done> settleWithSiblings(PreparedWrite part, StepAnswer decider, EraFence fence) {
      long ticket = part.getTicket();
      List<ObjectRef> siblings = part.getSiblings().getObjectsList();
      if (!part.getSure()) {
        return askAll(siblings, TransferStep.newBuilder().setIsSure(ticket), fence)
            .then(
                answers ->
                    answers.stream().anyMatch(StepAnswer::getYes)
                        ? change(fence, draft -> Tickets.hear(draft, ticket, false))
                        : drop(part, fence));
      }
      // It may have its items of before the write, which the parts would duplicate.
      if (decider.hasVersion() && decider.getVersion() < part.getSiblings().getDeciderVersion()) {
        return drop(part, fence);
      }
      ports.probe().count("transfer_settled_by_siblings");
      var sure = TransferStep.newBuilder().setDecided(DecidedWrite.newBuilder().setTicket(ticket));
      return askAll(siblings, sure, fence)
          .then(_ -> change(fence, draft -> Tickets.hear(draft, ticket, true)));
    }

    /** No later primary may hear from a decider that was lost, and does not know it. */
    private Async<Done> drop(PreparedWrite part, EraFence fence) {
      ports.probe().count("transfer_part_dropped");
      return place
          .served()
          .pin(configView.version())
          .then(_ -> change(fence, draft -> Tickets.drop(draft, part)));
    }

    private Async<?> book(Outbound letter, EraFence fence) {
      var wanted =
          Booking.newBuilder()
              .setFrom(place.name(configView))
              .setLetter(letter.getId())
              .setBodyBytes(letter.getBody().size());
      return ask(letter.getTo(), TransferStep.newBuilder().setBook(wanted), fence)
          .handle(
              booked -> {
                ports.probe().count("transfer_letter_booked");
                return change(fence, draft -> Mail.noteTicket(draft, letter, booked.getTicket()));
              },
              refusal -> {
                if (waits(letter, refusal.code())) {
                  throw refusal;
                }
                ports.probe().count("transfer_letter_returned");
                return change(fence, draft -> Mail.giveBack(draft, letter, refusal.code()));
              });
    }

    private boolean waits(Outbound letter, ErrorCode refused) {
      long nowMs = ports.scheduler().wallMillis();
      boolean patient = !impatient.contains(letter.getId());
      return switch (refused) {
        case LOST, INVALID -> false;
        case NOT_FOUND -> patient && nowMs < letter.getAwaitsImportMs();
        case FULL -> patient && nowMs < letter.getReturnAtMs();
        default -> nowMs < letter.getReturnAtMs();
      };
    }

    /** The receiver may have had it and passed it on, so it is not returned if that one is gone. */
    private Async<?> deliver(Outbound letter, EraFence fence) {
      var delivered =
          Letter.newBuilder()
              .setId(letter.getTicket())
              .setFrom(place.name(configView))
              .setBody(letter.getBody());
      return askIfThere(letter.getTo(), TransferStep.newBuilder().setDeliver(delivered), fence)
          .then(_ -> change(fence, draft -> Mail.forget(draft, letter)));
    }

    private Async<?> check(Booking booking, EraFence fence) {
      return askIfThere(booking.getFrom(), TransferStep.newBuilder().setCheck(booking), fence)
          .then(
              wanted ->
                  wanted.getYes()
                      ? Async.DONE
                      : change(fence, draft -> Mail.dropBooking(draft, booking.getTicket())));
    }

    private Async<List<StepAnswer>> askAll(
        List<ObjectRef> objects, TransferStep.Builder step, EraFence fence) {
      return Async.all(objects.stream().map(to -> askIfThere(to, step, fence)).toList());
    }

    /** An object that is gone knows no ticket, and has nothing left to do. */
    private Async<StepAnswer> askIfThere(ObjectRef to, TransferStep.Builder step, EraFence fence) {
      return ask(to, step, fence)
          .recover(
              refusal ->
                  Finder.isGone(refusal)
                      ? Async.of(StepAnswer.getDefaultInstance())
                      : Async.refused(refusal));
    }

    /** An envelope that was restored into another group may name a class that this one lacks. */
    private Async<StepAnswer> ask(ObjectRef to, TransferStep.Builder step, EraFence fence) {
      return finder
          .ask(to, place.seat(), step, fence)
          .recover(
              refusal -> {
                var sure = new Async<StepAnswer>();
                configView
                    .control()
                    .confirm(
                        refusal,
                        confirmed ->
                            sure.refuse(
                                confirmed.code() == ErrorCode.INVALID
                                        && refusal.restsOn().isPresent()
                                    ? Refusals.notFound()
                                    : confirmed));
                return sure;
              });
    }

    private Async<Done> change(EraFence fence, Consumer<Draft> step) {
      return steps.make(
          place,
          fence,
          draft -> {
            step.accept(draft);
            return Done.DONE;
          });
    }

    private void wake() {
      List<Async<Done>> woken = List.copyOf(waiting);
      waiting.clear();
      woken.forEach(each -> ports.scheduler().soon(() -> each.complete(Done.DONE)));
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }
}
