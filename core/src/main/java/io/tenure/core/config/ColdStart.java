package io.tenure.core.config;

import static io.tenure.core.wire.DiskEvidence.NO_EVIDENCE;
import static io.tenure.core.wire.DiskEvidence.PUT_BACK;
import static io.tenure.core.wire.DiskEvidence.RAN_ON;
import static io.tenure.core.wire.DiskEvidence.SAME_BOOT;
import static io.tenure.core.wire.DiskEvidence.SAME_PLACE;
import static io.tenure.core.wire.DiskEvidence.UNSTATED;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a cluster from taking its own disks' word. Disks that were put back, or copied to other
 * machines, look just like a power cut. So each new leader goes by the {@link DiskEvidence} of most
 * voters, and until that suffices its cluster serves nothing, votes on nothing and gives no
 * standing.
 *
 * <ul>
 *   <li>If they ran on, that is enough.
 *   <li>If only their processes restarted, the {@link Witnesses} first have their time to object.
 *   <li>If they rebooted where they were, and are set to {@code cold-start: witnesses}, enough
 *       witnesses must also vouch.
 *   <li>Anything less takes an {@linkplain OperatorsWord operator's word}.
 * </ul>
 *
 * <p>A leader steps down when it hears that a voter has restarted, so no verdict outlasts the
 * processes that it rests on. Hosts learn it with their leases: see {@link DiskConfirmation}.
 */
final class ColdStart {
  /** The longest that a new leader takes to say whether its cluster waits. */
  static final long VERDICT_NANOS = TimeUnit.SECONDS.toNanos(2);

  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** What one leader has found since it took office. */
  private static final class Inquiry {
    final Async<Done> settled = new Async<>();
    final Set<Long> vouching = new HashSet<>();
    boolean objectionsHeard;
    boolean witnessed;
    boolean declared;
    boolean open;
  }

  private final Parts parts;
  private final HostLease lease;
  private final Rollbacks rollbacks;
  private final List<Runnable> listeners = new ArrayList<>();
  private Inquiry inquiry = new Inquiry();
  private long leadingSinceNanos;

  ColdStart(Parts parts, HostLease lease, Rollbacks rollbacks) {
    this.parts = parts;
    this.lease = lease;
    this.rollbacks = rollbacks;
    leadingSinceNanos = parts.nowNanos();
    parts.controller().onLeadership(this::begin);
    parts.controller().electorate().onEvidence(this::review);
    // A new voter has no evidence, and would thin out that which may yet suffice.
    parts.controller().electorate().addVotersOnlyIf(this::isOpen);
  }

  /** Told when this host leads, and has found the disks to be the latest. */
  void onOpen(Runnable listener) {
    listeners.add(listener);
  }

  /** On the leader: when it took office. An earlier one may have given leases until then. */
  long leadingSinceNanos() {
    return leadingSinceNanos;
  }

  boolean isOpen() {
    return inquiry.open && parts.controller().leading();
  }

  /** On the leader: completes once it is open, or has waited long enough to say that it is not. */
  Async<Done> settled() {
    return inquiry.settled;
  }

  /** On the leader: an operator says that the disks are the latest. False if that was needless. */
  boolean declare() {
    inquiry.declared |= !inquiry.open;
    review();
    return inquiry.declared;
  }

  /** At any host: completes once it may act for its cluster. It soon says why not. */
  Async<Done> checked() {
    long patience = lease.disks().clusterWaits() ? 0 : patienceNanos() + RETRY_NANOS;
    return Delays.until(parts.scheduler(), patience, this::isChecked)
        .require(
            checked -> checked,
            () -> new Refusal(ErrorCode.UNAVAILABLE, lease.whyInactive(), 1_000))
        .map(_ -> Done.DONE);
  }

  /** A host that has been out of touch may have another leader by now, with other disks. */
  private boolean isChecked() {
    return lease.vouchesForDisks() && (parts.controller().leading() ? isOpen() : lease.isHeld());
  }

  private void begin() {
    Inquiry last = inquiry;
    var next = new Inquiry();
    inquiry = next;
    leadingSinceNanos = parts.nowNanos();
    last.settled.refuse(new Refusal(ErrorCode.UNAVAILABLE, "the leader has changed", 100));
    review();
    ask(next);
  }

  private void ask(Inquiry asking) {
    if (!asking.equals(inquiry) || asking.open || !parts.controller().leading()) {
      return;
    }
    Witnesses witnesses = Witnesses.of(parts);
    Async<Done> due = Delays.after(parts.scheduler(), patienceNanos());
    // A joined cluster of 0.4.1 is believed, as its own release believes it.
    var answered =
        witnesses.ask(rollbacks, asking.vouching, !witnesses.areSpares()).map(_ -> Done.DONE);
    Async.first(1, List.of(answered, due))
        .always(
            () -> {
              asking.objectionsHeard = true;
              asking.witnessed = witnesses.suffice(asking.vouching);
              review();
              parts.scheduler().after(RETRY_NANOS, () -> ask(asking));
            });
    // A voter's evidence may be on its way, and hosts that were told of a doubt would stop.
    due.always(() -> parts.scheduler().soon(() -> asking.settled.complete(Done.DONE)));
  }

  private long patienceNanos() {
    return Math.min(VERDICT_NANOS, parts.settings().standing().toNanos() / 2);
  }

  private void review() {
    if (!inquiry.open && parts.controller().leading() && suffices(evidence())) {
      inquiry.open = true;
      if (inquiry.witnessed && evidence() == SAME_PLACE) {
        parts.count("disks_witnessed");
      }
      listeners.forEach(Runnable::run);
      inquiry.settled.complete(Done.DONE);
    }
  }

  private boolean suffices(DiskEvidence evidence) {
    return evidence == RAN_ON
        || (inquiry.objectionsHeard
            && !rollbacks.isContradicted()
            && (inquiry.declared
                || evidence == SAME_BOOT
                || (evidence == SAME_PLACE && inquiry.witnessed)));
  }

  private DiskEvidence evidence() {
    // Voters of 0.4.1 state none. That release asks the other clusters, if there are any.
    DiskEvidence ofOlder =
        lease.vouchesForDisks()
            ? RAN_ON
            : Seats.joined(parts.held().get()).size() > 1 ? SAME_PLACE : SAME_BOOT;
    return ofMost(
        parts.controller().electorate().evidence().stream()
            .map(stated -> stated == UNSTATED ? ofOlder : stated)
            .toList());
  }

  /**
   * Half of the voters meet every majority. But two halves could each vote with copies of the
   * other, so half is enough only beside a voter that is at least in its place.
   */
  static DiskEvidence ofMost(List<DiskEvidence> voters) {
    List<DiskEvidence> falling = voters.stream().sorted(Comparator.reverseOrder()).toList();
    DiskEvidence ofMajority = falling.get(voters.size() / 2);
    return ofMajority.compareTo(SAME_PLACE) < 0 ? ofMajority : falling.get((voters.size() - 1) / 2);
  }

  /** On the leader: why the cluster waits and what ends that, as a clause; empty if it is open. */
  String doubt() {
    if (isOpen()) {
      return "";
    }
    DiskEvidence evidence = evidence();
    String why =
        evidence == PUT_BACK
            ? "have lost what they had synced, so their disks were put back or damaged"
            : evidence == NO_EVIDENCE
                ? "have rebooted or moved, and nothing shows that their disks are the latest"
                : "have rebooted, and " + Witnesses.of(parts).awaited(inquiry.vouching);
    return ("half or more of the voters of %1$s %2$s. If %1$s has the very disks that it last ran on, run `tenure"
            + " cluster recover --current` there; if they were put back, `--put-back`")
        .formatted(parts.ports().self().cluster(), why);
  }
}
