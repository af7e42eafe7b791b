package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.move.Home.Visit;
import io.tenure.core.ownership.Announcements;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import java.util.ArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An activation that did not find its object at {@link Home}. It follows the directory and the
 * pointers to the holder, which sends the object here. A hint or a scout may overtake the step that
 * it is waiting for, but it only ever goes one way at a time.
 *
 * <p>A prefetch goes the same way, and its grant is empty. It has time, so it asks no seat on the
 * off chance: it sends no scouts and takes no detour.
 */
final class Search {
  /** Besides one for each seat, which a trail of pointers may all pass through. */
  private static final int MAX_HOPS = 32;

  /** After so many, a survey is likely to be quicker than the rest of the trail. */
  private static final int HOPS_BEFORE_SURVEY = 16;

  private final Activations parts;
  private final ServedShard served;
  private final Activate claim;
  private final int seat;
  private final EraFence fence;
  private final long beganNanos;
  private Lead hint = Lead.firstHome(0);
  private @Nullable Async<Lead> hinted;
  private @Nullable Async<Scouts.Find> scouted;
  private @Nullable Async<Done> room;
  private long furthest;
  private int hops;

  private boolean contended;

  Search(
      Activations parts,
      ServedShard served,
      Activate claim,
      int seat,
      EraFence fence,
      long beganNanos) {
    this.fence = fence;
    this.parts = parts;
    this.served = served;
    this.claim = claim;
    this.seat = seat;
    this.beganNanos = beganNanos;
  }

  /** Sets out from what the own seat had in place of the object. */
  Async<Grant.Builder> start(Visit own) {
    contended = own.waited();
    return parts
        .arrivals()
        .expecting(served, claim.getId(), () -> leave(own.head()))
        .recover(
            refusal -> {
              if (refusal.code() != ErrorCode.UNKNOWN) {
                fence.check();
              }
              throw refusal;
            });
  }

  private Async<Grant.Builder> leave(Head own) {
    if (own.getKind() == Head.Kind.NONE
        && parts.announcements().isFirstHome(served, seat, claim.getId(), fence)) {
      return follow(Lead.firstHome(seat));
    }
    var minted = parts.configView().minted(claim.getId());
    Lead known = own.getKind() == Head.Kind.MOVED ? Lead.from(seat, own) : inherited();
    // Clients repeat a refused claim every half second, and only the blocked seat can have news.
    Lead resumed = parts.detours().resumeAt(served.table(), claim.getId(), fence);
    if (resumed != null && resumed.seat() != 0) {
      return follow(resumed.orLater(known));
    }
    if (minted.isPresent()) {
      int first = Ids.seatOf(minted.get().session());
      if (parts.configView().findChain(served.table(), first) == null) {
        throw parts.configView().seatCount() < first ? Refusals.superseded() : Refusals.notFound();
      }
      return follow(Lead.firstHome(first).orLater(known));
    }
    if (known.seat() != seat && isHere(known)) {
      return follow(known);
    }
    String name = Directory.name(served.table(), claim.getId());
    if (!parts.directory().isAtHand(name)) {
      sendScouts();
    }
    if (known.seat() != 0) {
      hinted = parts.directory().hint(name).map(entry -> hint = Lead.from(entry));
      return follow(known);
    }
    // Only a first home can say that a name with no record is lost, or start it again.
    boolean needsHome =
        claim.getCreate()
            || parts.configView().losses().wasRestoredAsLost(served.table(), claim.getId());
    return await(
        parts.directory().resolve(name, needsHome ? seat : 0),
        0,
        entry ->
            entry.getFirstHome() == 0
                ? Async.refused(Refusals.notFound())
                : follow(Lead.from(entry)),
        refusal -> detour(hint, refusal));
  }

  /** The latest that the seats inherited by this cluster have on the name; saves the directory. */
  private Lead inherited() {
    Lead best = Lead.firstHome(0);
    for (ListChain chain : parts.configView().lastInherited(served.table(), seat)) {
      KeeperList list = ConfigView.current(chain);
      var key = new Key(Key.Kind.HOME, chain.getSubject(), list.getHolderSince(), claim.getId());
      Head head = served.read(key.bytes(), Head.getDefaultInstance());
      if (!head.getUnconfirmed()) {
        best = best.orLater(Lead.from(chain.getSubject(), head));
      }
      best = best.orLater(keptThroughARebuild(chain));
    }
    return best;
  }

  /**
   * While nothing can be saved, nothing is fetched from another cluster, not even a pointer back
   * here. So the search starts at a record that is yet to be handed over.
   */
  private Lead keptThroughARebuild(ListChain chain) {
    Head head = served.canSave() ? Head.getDefaultInstance() : sinceARebuild(chain.getSubject());
    return head.getKind() == Head.Kind.HELD && !head.getUnconfirmed()
        ? Lead.from(chain.getSubject(), head)
        : Lead.firstHome(0);
  }

  /** The latest record that this shard has for a seat from before a rebuild; else a blank. */
  private Head sinceARebuild(int earlier) {
    if (parts.arrivals().holdsSinceARebuild(served.table(), earlier)) {
      ListChain chain = parts.configView().chain(served.table(), earlier);
      var lists = new ArrayList<>(parts.configView().unfinished(chain));
      lists.addFirst(ConfigView.current(chain));
      for (KeeperList list : lists) {
        var key = new Key(Key.Kind.HOME, earlier, list.getHolderSince(), claim.getId());
        Head head = served.read(key.bytes(), Head.getDefaultInstance());
        if (head.getKind() != Head.Kind.NONE) {
          return head;
        }
      }
    }
    return Head.getDefaultInstance();
  }

  private boolean isHere(Lead lead) {
    return parts.arrivals().holds(served.table(), lead.seat());
  }

  private Async<Grant.Builder> follow(Lead lead) {
    if (++hops > MAX_HOPS + parts.configView().seatCount()) {
      throw keepsMoving();
    }
    if (hops == HOPS_BEFORE_SURVEY) {
      return around(lead, keepsMoving()).handle(this::follow, noLater -> follow(lead));
    }
    furthest = Math.max(furthest, lead.generation());
    if (lead.seat() == seat) {
      return visitHome(lead.generation() == 0, null).then(visit -> goOn(visit, lead));
    }
    return fetch(lead);
  }

  private static Refusal keepsMoving() {
    return Refusals.unavailable("the object keeps moving between clusters");
  }

  private Async<Grant.Builder> fetch(Lead lead) {
    // Only a state is installed unsaved. A tombstone or blank would be left between the two seats.
    Head.Kind kept = sinceARebuild(lead.seat()).getKind();
    if (kept != Head.Kind.HELD && kept != Head.Kind.MOVED) {
      parts.records().requireRoom(served, seat);
    }
    // Within a cluster, the pointer itself waits for a standby.
    return isHere(lead) ? ask(lead) : room().then(there -> ask(lead));
  }

  /** One answer serves for the whole way, but not for after a wait. */
  private Async<Done> room() {
    if (room == null) {
      room = served.whileServing(parts.records().askForRoom(served, seat, claim.getId()));
    }
    return room;
  }

  /** The holder acts on each fetch as if the claimant were waiting, so that is checked first. */
  private Async<Grant.Builder> ask(Lead lead) {
    fence.check();
    if (!Announcements.isPrefetch(claim)) {
      parts.grants().admit(claim.getSession());
      parts.grants().requireGrantable(served, claim);
    }
    var fetch =
        Fetch.newBuilder()
            .setForSeat(seat)
            .setGeneration(lead.generation())
            .setCarrier(lead.carrier())
            .setSpell(isHere(lead) ? served.primary().firstTerm() : 0)
            .setFromAnySeat(true)
            .setAsksAgain(true)
            .setMayRepeatErasure(parts.grants().mayRepeatErasure(served, claim))
            .setClaim(claimNow());
    var request = fence.request(served.table(), lead.seat(), claim.getId()).setFetch(fetch);
    return await(
        parts.rpc().askHolder(request),
        lead.seat(),
        answer -> {
          if (!answer.getAskAgain()) {
            return receive(answer.getSeat() != 0 ? answer.getSeat() : lead.seat(), answer);
          }
          contended = true;
          room = null;
          return fetch(lead);
        },
        refusal -> detour(lead, refusal));
  }

  private void sendScouts() {
    if (scouted == null && !Announcements.isPrefetch(claim)) {
      scouted = room().then(there -> parts.scouts().send(served, seat, claim.getId(), fence));
    }
  }

  /**
   * Goes on from a call's outcome, unless a scout brings the object first, or a later hint points
   * away from the seat that was {@code asked}. The call is then as good as timed out.
   */
  private <T> Async<Grant.Builder> await(
      Async<T> call,
      int asked,
      Function<T, Async<Grant.Builder>> next,
      Function<Refusal, Async<Grant.Builder>> fallback) {
    var way = new Async<Supplier<Async<Grant.Builder>>>();
    if (scouted != null) {
      scouted.whenDone(
          find -> {
            if (find.answer().getHead().getGeneration() > furthest) {
              way.complete(() -> receive(find.seat(), find.answer()));
            }
          },
          never -> {});
    }
    if (hinted != null) {
      hinted.whenDone(
          lead -> {
            if (hintIsNews() && lead.seat() != asked) {
              way.complete(() -> follow(lead));
            }
          },
          unreachable -> {});
    }
    call.always(() -> way.complete(() -> call.handle(next, fallback)));
    return served.whileServing(way).then(Supplier::get);
  }

  private Async<Grant.Builder> receive(int from, ClusterAnswer answer) {
    contended |= answer.getContended();
    Lead next = Lead.from(from, answer.getHead());
    Transfer transfer = Transfer.in(answer, from, seat);
    if (transfer == null) {
      // One stale lead may be the first of many, above all for a minted id, which has no hint.
      sendScouts();
      int carrier = answer.getCarrier() != 0 ? answer.getCarrier() : next.carrier();
      return follow(orHint(new Lead(next.seat(), next.generation(), carrier)));
    }
    furthest = Math.max(furthest, next.generation());
    boolean takenOver = answer.getTakenOver();
    parts.waiters().keepPlaces(served, seat, claim, answer.getLineList());
    // If there is no room for it, the sender still has it for the next try.
    return parts
        .rpc()
        .memory()
        .hold(Memory.Use.ARRIVING, transfer.state().size(), () -> bringHome(transfer))
        .then(visit -> goOn(visit, next))
        .map(grant -> grant.setRoamed(true).setTakenOver(takenOver));
  }

  private Async<Visit> bringHome(Transfer transfer) {
    if (transfer.head().getKind() != Head.Kind.HELD
        || !parts.arrivals().holdsSinceARebuild(served.table(), transfer.from())
        || served.canSave()) {
      return visitHome(false, transfer);
    }
    return parts
        .arrivals()
        .installUnsaved(served, seat, claim.getId(), transfer, fence)
        .then(installed -> visitHome(false, null));
  }

  private Async<Grant.Builder> goOn(Visit visit, Lead lead) {
    if (visit.grant() != null) {
      return Async.of(visit.grant().setContended(contended));
    }
    if (visit.head().getGeneration() >= lead.generation()) {
      return follow(orHint(Lead.from(seat, visit.head())));
    }
    return lead.carrier() != 0
        ? follow(new Lead(lead.carrier(), lead.generation(), 0))
        : served.refuse(Departures.nothingArrived(parts.configView(), claim.getId()));
  }

  private Lead orHint(Lead lead) {
    return hintIsNews() ? lead.orLater(hint) : lead;
  }

  /** An abandoned seat may send the search back to an earlier one, so a hint is taken only once. */
  private boolean hintIsNews() {
    return hint.generation() > furthest;
  }

  /** A seat on the way cannot be reached, but the object may have left it since. */
  private Async<Grant.Builder> detour(Lead blocked, Refusal refusal) {
    boolean unreachable =
        refusal.code() == ErrorCode.UNAVAILABLE || refusal.code() == ErrorCode.STRANDED;
    if (!unreachable || Announcements.isPrefetch(claim)) {
      throw refusal;
    }
    Lead known = hint.orLater(inherited());
    if (known.generation() > blocked.generation()) {
      return follow(known);
    }
    return around(blocked, refusal)
        .handle(
            found -> follow(found.orLater(hint)),
            reason ->
                hint.generation() > blocked.generation() ? follow(hint) : Async.refused(reason));
  }

  private Async<Lead> around(Lead blocked, Refusal refusal) {
    return parts.detours().around(served.table(), claim.getId(), fence, blocked, refusal);
  }

  private Async<Visit> visitHome(boolean firstHome, @Nullable Transfer transfer) {
    return parts
        .home()
        .visit(served, seat, claimNow(), fence, firstHome, transfer)
        .map(
            visit -> {
              contended |= visit.waited();
              return visit;
            });
  }

  private long nowNanos() {
    return parts.ports().scheduler().nowNanos();
  }

  /** The claim with what is left of its wait. A waiter has its age too, for a line that lost it. */
  private Activate claimNow() {
    if (hops == 0 || claim.getIfOwned() == IfOwned.FAIL) {
      return claim;
    }
    long spentMs = TimeUnit.NANOSECONDS.toMillis(nowNanos() - beganNanos);
    var now = claim.toBuilder().setWaitMs((int) Math.max(1, claim.getWaitMs() - spentMs));
    if (claim.getIfOwned() == IfOwned.WAIT && !Announcements.isPrefetch(claim)) {
      now.setQueuedMs(Math.clamp(claim.getQueuedMs() + spentMs, 0, Limits.WAIT_MS));
    }
    return now.build();
  }
}
