package io.tenure.sim.run;

import static java.util.stream.Collectors.toSet;

import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.check.OlderCopies;
import io.tenure.core.wire.ClassHeir;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says which answers the losses of a run excuse. It goes by what faults destroyed, which disks had
 * synced each state, and what operators agreed to. It uses none of the hosts' reasoning about
 * rebuilds, since that is what is on trial.
 *
 * <p>An older state needs a fault that destroyed a copy of the latest, and then {@code
 * --keep-older}, and no later one may be left in a snapshot or at a standby. A gathering or a
 * rebuild from one rack destroys no write, and so excuses nothing.
 */
final class LossLedger implements OlderCopies {
  private static final long NEVER = Long.MAX_VALUE;
  private static final Comparator<Call> BY_VERSION =
      Comparator.comparingLong(Call::epoch)
          .thenComparing(call -> call.op() == Op.DELETE)
          .thenComparingLong(Call::version);

  /** A cluster has lost what it synced from one time to another. */
  private static final class Destruction {
    private final String cluster;
    private final long fromUs;
    private final long untilUs;

    /** The latest configuration as it struck. */
    private final long version;

    private long agreedUs = NEVER;

    Destruction(String cluster, long fromUs, long untilUs, long version) {
      this.version = version;
      this.cluster = cluster;
      this.fromUs = fromUs;
      this.untilUs = untilUs;
    }
  }

  /** A cluster was told to take over records of a seat. */
  private record Offer(int seat, String heir) {}

  private final SimGroup group;
  private final CopyWatch copies;
  private final List<Destruction> destructions = new ArrayList<>();
  private final Map<String, NavigableSet<Long>> struckUs = new HashMap<>();
  private final List<Long> keptOlderUs = new ArrayList<>();
  private final Map<Offer, NavigableSet<Long>> offeredUs = new HashMap<>();
  private long firstWriteOffUs = NEVER;
  private boolean hadPutBack;

  LossLedger(SimGroup group, CopyWatch copies) {
    this.group = group;
    this.copies = copies;
    group.world().network().watch(this::noteOffer);
  }

  private void noteOffer(SimNetwork.Flight flight) {
    if (flight.body() instanceof ClusterRequest request
        && request.hasAdopt()
        && !flight.from().cluster().equals(flight.to().cluster())) {
      var offer = new Offer(request.getSubject(), flight.to().cluster());
      offeredUs.computeIfAbsent(offer, _ -> new TreeSet<>()).add(nowUs());
    }
  }

  /** The cluster has lost disks, but one rack has every write. */
  void shaken(String cluster) {
    struckUs.computeIfAbsent(cluster, _ -> new TreeSet<>()).add(nowUs());
  }

  /** The cluster has lost all that it has synced since then. */
  void destroyed(String cluster, long sinceUs) {
    shaken(cluster);
    destructions.add(
        new Destruction(cluster, sinceUs, nowUs(), group.configurations().latest().getVersion()));
  }

  void putBack(String cluster, long toUs) {
    hadPutBack = true;
    destroyed(cluster, toUs);
  }

  boolean wasStruck(String cluster) {
    return struckUs.containsKey(cluster);
  }

  boolean wasAnyStruck() {
    return !struckUs.isEmpty();
  }

  void askedToAbandon(String cluster) {
    destroyed(cluster, 0);
    askedToGiveUp(cluster);
  }

  void askedToGiveUp(String cluster) {
    firstWriteOffUs = Math.min(firstWriteOffUs, nowUs());
    destructions.stream()
        .filter(each -> each.cluster.equals(cluster) && each.agreedUs == NEVER)
        .forEach(each -> each.agreedUs = nowUs());
  }

  void askedToKeepOlder(String cluster) {
    askedToGiveUp(cluster);
    keptOlderUs.add(nowUs());
  }

  @Override
  public boolean followPutBacks() {
    return hadPutBack;
  }

  @Override
  public boolean mayUndo(Call kept, Call undone, Call answer) {
    List<Call> latest = latestBefore(answer);
    long wordUs =
        keptOlderUs.stream().filter(us -> us <= answer.endUs()).reduce(Long.MIN_VALUE, Math::max);
    return !isLeft(undone, answer)
        && isExcused(
            latest,
            answer,
            wordUs,
            loss ->
                latest.stream().anyMatch(call -> tookACopy(loss, call) || wasOffered(loss, call)));
  }

  /** Checks every answer of {@code LOST}. */
  void check() {
    for (Call answer : group.history()) {
      if (answer.outcome().equals("LOST") && !mayBeLost(answer)) {
        throw new BrokenInvariant(
            "ONLY_THE_ABANDONED_ARE_LOST", answer + " though it was last " + latestBefore(answer));
      }
    }
  }

  boolean mayBeLost(Call answer) {
    List<Call> latest = latestBefore(answer);
    if (latest.isEmpty() || latest.stream().anyMatch(call -> call.op() == Op.DELETE)) {
      // Nothing tells an unused or deleted name from one that lost disks had.
      long sinceUs = latest.isEmpty() ? 0 : latest.getFirst().startUs();
      return firstWriteOffUs <= answer.endUs()
          && struckUs.keySet().stream().anyMatch(each -> wasStruck(each, sinceUs, answer.endUs()));
    }
    // A cluster that asked for the object may have saved it, for all that the others know.
    List<Call> claims = claimsSince(latest.getFirst(), answer).toList();
    return isExcused(
        latest,
        answer,
        answer.endUs(),
        loss ->
            latest.stream().anyMatch(call -> tookACopy(loss, call))
                || Stream.concat(latest.stream(), claims.stream())
                    .anyMatch(call -> mayHaveHeld(loss, call)));
  }

  /** Whether such a loss came after the object was last seen, and was agreed to by that time. */
  private boolean isExcused(
      List<Call> latest, Call answer, long byUs, Predicate<Destruction> concerns) {
    if (latest.isEmpty()) {
      return false;
    }
    Call seen = latest.getFirst();
    return (!isProtected(seen) || hasLostTwoKeepers(seen, answer))
        && destructions.stream()
            .filter(loss -> loss.untilUs >= seen.startUs() && loss.agreedUs <= byUs)
            .anyMatch(concerns);
  }

  /** A protected object outlives one of its three clusters, wherever it may have been. */
  private boolean hasLostTwoKeepers(Call seen, Call answer) {
    return Stream.concat(Stream.of(seen), claimsSince(seen, answer))
        .anyMatch(
            call ->
                listsOf(call)
                        .flatMap(Set::stream)
                        .distinct()
                        .filter(cluster -> wasStruck(cluster, 0, answer.endUs()))
                        .count()
                    > 1);
  }

  /**
   * Whether some disk that counts still had that write's state as the object's, after all losses.
   */
  private boolean isLeft(Call write, Call answer) {
    if (!write.ok(Op.WRITE)) {
      return false;
    }
    List<Destruction> before =
        destructions.stream().filter(loss -> loss.untilUs <= answer.endUs()).toList();
    long lastUs = before.stream().mapToLong(loss -> loss.untilUs).max().orElse(0);
    return before.stream().anyMatch(loss -> isInSnapshot(write, answer, loss, before))
        || (isProtected(write) && restedUntil(lastUs, write, answer) && isAtAnIntactStandby(write));
  }

  /**
   * It was the object as the snapshot was taken, and no other loss has come near it. One after the
   * operator's word may have taken a later state, for which this one was rightly dropped.
   */
  private boolean isInSnapshot(
      Call write, Call answer, Destruction putBack, List<Destruction> all) {
    Seat seat = group.configurations().latest().getSeats(Ids.seatOf(write.session()) - 1);
    return seat.getCluster().equals(putBack.cluster)
        && write.endUs() < putBack.fromUs
        && (seat.getRemovedVersion() == 0 || seat.getRemovedVersion() > putBack.version)
        && restedUntil(putBack.fromUs, write, answer)
        && all.stream().allMatch(other -> other.untilUs <= putBack.agreedUs)
        && all.stream().noneMatch(other -> other != putBack && mayHaveHeld(other, write));
  }

  private boolean isAtAnIntactStandby(Call write) {
    return group.clusters().stream()
        .filter(cluster -> !wasStruck(cluster))
        .filter(cluster -> listsOf(write).allMatch(list -> list.contains(cluster)))
        .anyMatch(cluster -> copies.wasSynced(write.state(), cluster, 0, write.endUs()));
  }

  /** Whether no call can have changed or moved the object from that write until then. */
  private boolean restedUntil(long untilUs, Call write, Call answer) {
    int seat = Ids.seatOf(write.session());
    return callsBeside(answer)
        .filter(call -> call.startUs() <= untilUs)
        .noneMatch(
            call ->
                call.op() == Op.ACTIVATE
                    ? Ids.seatOf(call.session()) != seat
                        && call.endUs() >= write.startUs() - Travellers.LINGERING_US
                        && !(call.ok(Op.ACTIVATE) && call.epoch() < write.epoch())
                    : (call.saves() || call.op() == Op.DELETE)
                        && BY_VERSION.compare(call, write) > 0);
  }

  /** The clusters of each list that the call's seat has ever had for its class. */
  private Stream<Set<String>> listsOf(Call call) {
    int seat = Ids.seatOf(call.session());
    Configuration last = group.configurations().latest();
    int table =
        last.getClassesList().stream()
            .filter(type -> call.object().startsWith(type.getName() + "/"))
            .findAny()
            .orElseThrow()
            .getTable();
    return group.configurations().decided().stream()
        .flatMap(each -> each.getChainsList().stream())
        .filter(chain -> chain.getTable() == table && chain.getSubject() == seat)
        .flatMap(chain -> chain.getListsList().stream())
        .map(
            list ->
                list.getMembersList().stream()
                    .map(member -> last.getSeats(member - 1).getCluster())
                    .collect(toSet()));
  }

  private boolean wasStruck(String cluster, long fromUs, long untilUs) {
    var times = struckUs.get(cluster);
    return times != null && !times.subSet(fromUs, true, untilUs, true).isEmpty();
  }

  private static boolean isProtected(Call call) {
    return call.object().startsWith(SimGroup.ESCROW.name() + "/");
  }

  private Stream<Call> claimsSince(Call seen, Call answer) {
    return callsBeside(answer)
        .filter(call -> call.op() == Op.ACTIVATE && call.session() != 0)
        .filter(call -> call.endUs() >= seen.startUs());
  }

  /** The last change or state that was confirmed, and then those that may have followed it. */
  private List<Call> latestBefore(Call answer) {
    Predicate<Call> precedes =
        call ->
            answer.ok(Op.ACTIVATE)
                ? call.epoch() < answer.epoch()
                : call.endUs() < answer.startUs();
    Optional<Call> confirmed =
        callsBeside(answer)
            .filter(call -> call.ok(Op.ACTIVATE) || call.ok(Op.WRITE) || call.ok(Op.DELETE))
            .filter(precedes)
            .max(BY_VERSION);
    return confirmed.stream()
        .flatMap(
            last ->
                Stream.concat(
                    Stream.of(last),
                    callsBeside(answer)
                        .filter(call -> call.saves() || call.op() == Op.DELETE)
                        .filter(
                            call -> call.mayHaveHappened() && BY_VERSION.compare(call, last) > 0)))
        .toList();
  }

  private Stream<Call> callsBeside(Call answer) {
    return group.history().stream()
        .filter(call -> call.object().equals(answer.object()) && call.startUs() <= answer.endUs());
  }

  /** A tombstone or an empty state has no stamp to look for on the disks. */
  private boolean tookACopy(Destruction loss, Call call) {
    if (call.op() == Op.DELETE && call.minted()) {
      // Its tombstones are dropped. All that is left of the deletion is a gap in its first home.
      return callsBeside(call).findFirst().filter(mint -> mayHaveHeld(loss, mint)).isPresent()
          || mayHaveHeld(loss, call);
    }
    return call.state() == 0
        ? mayHaveHeld(loss, call)
        : copies.wasSynced(call.state(), loss.cluster, loss.fromUs, loss.untilUs);
  }

  /** An heir that has asked for an object may have saved it, for all that its sender knows. */
  private boolean wasOffered(Destruction loss, Call call) {
    var times = offeredUs.get(new Offer(Ids.seatOf(call.session()), loss.cluster));
    Long first = times == null ? null : times.ceiling(Math.max(loss.fromUs, call.startUs()));
    return first != null && first <= loss.agreedUs;
  }

  /** Whether the loss was in the call's own cluster, or in any heir of its seat. */
  private boolean mayHaveHeld(Destruction loss, Call call) {
    Configuration last = group.configurations().latest();
    return call.startUs() <= loss.untilUs
        && heirs(last, Ids.seatOf(call.session()))
            .anyMatch(seat -> seat.getCluster().equals(loss.cluster));
  }

  private static Stream<Seat> heirs(Configuration last, int id) {
    if (id == 0) {
      return Stream.empty();
    }
    Seat seat = last.getSeats(id - 1);
    Stream<Integer> next =
        Stream.concat(
            Stream.of(seat.getHeir()), seat.getClassHeirsList().stream().map(ClassHeir::getHeir));
    return Stream.concat(Stream.of(seat), next.distinct().flatMap(heir -> heirs(last, heir)));
  }

  private long nowUs() {
    return group.world().nowNanos() / 1000;
  }
}
