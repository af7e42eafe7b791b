package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks that only what may have lived in an abandoned cluster, or a shard that was given up, is
 * lost. A history alone cannot show that, since it says nothing of heirs.
 */
final class LossWatch {
  /** For a request's last hop and its turn at the record. No wait for an owner is excused. */
  private static final long UNDER_WAY_US = 3_000_000;

  /**
   * A request to move an object. Its claimant may have died, and so be missing from the history.
   */
  private record Request(int table, String id, int forSeat, long sentUs) {}

  /** A rebuild of a cluster that had a seat's records. */
  private record Rebuilt(int seat, Rebuild rebuild) {}

  private final SimGroup group;
  private final List<Call> history;
  private final List<Request> requests = new ArrayList<>();

  /** Each version, by the time of the first message after any host had it. */
  private final NavigableMap<Long, Configuration> versionsByUs =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Configuration.getDefaultInstance()));

  LossWatch(SimGroup group) {
    this.group = group;
    history = group.history();
    group
        .world()
        .network()
        .watch(
            flight -> {
              noteVersion();
              if (flight.body() instanceof ClusterRequest remote
                  && (remote.getFetch().hasClaim() || remote.hasScout())) {
                requests.add(
                    new Request(
                        remote.getTable(),
                        remote.getId(),
                        (remote.hasScout() ? remote.getScout() : remote.getFetch()).getForSeat(),
                        group.world().nowNanos() / 1000));
              }
            });
  }

  private void noteVersion() {
    Configuration latest = group.configurations().latest();
    if (latest.getVersion() != versionsByUs.lastEntry().getValue().getVersion()) {
      versionsByUs.put(group.world().nowNanos() / 1000, latest);
    }
  }

  void check() {
    for (Call call : history) {
      if (call.outcome().equals("LOST") || (call.ok(Call.Op.ACTIVATE) && call.acceptLoss())) {
        check(
            call, history.stream().filter(other -> other.object().equals(call.object())).toList());
      }
    }
  }

  private void check(Call claim, List<Call> calls) {
    Call last =
        calls.stream()
            .filter(call -> call.ok(Call.Op.ACTIVATE))
            .filter(
                call -> claim.ok() ? call.epoch() < claim.epoch() : call.endUs() < claim.startUs())
            .max(Comparator.comparingLong(Call::epoch))
            .orElse(null);
    // A copy that was kept goes on in a later era, with its state.
    if (last == null || (claim.ok() && (claim.era() == last.era() || claim.version() > 0))) {
      return;
    }
    // A deleted object may be forgotten.
    boolean explained =
        calls.stream()
            .anyMatch(
                call ->
                    switch (call.op()) {
                      case ACTIVATE ->
                          call.ok()
                              && mayBeLostAt(Ids.seatOf(call.session()), call.object())
                              && call.endUs() > last.startUs();
                      case DELETE ->
                          call.epoch() >= last.epoch()
                              && call.startUs() <= claim.endUs()
                              && mayHaveDeleted(call, calls)
                              && (call.minted()
                                  || (call.epoch() == last.epoch()
                                      && leftAnOlderTombstone(call, claim)));
                      case WRITE, UPDATE, READ, LOOK, RELEASE, PREFETCH, HELD -> false;
                    });
    if (!explained && !askedAwayAfter(lastSeenAtHome(last, calls))) {
      throw new BrokenInvariant(
          "ONLY_THE_ABANDONED_ARE_LOST", claim + " though the object was last at " + last);
    }
  }

  /**
   * One that went unanswered did not, if its own owner or the next found the object still there.
   */
  static boolean mayHaveDeleted(Call delete, List<Call> calls) {
    boolean ownerWentOn =
        calls.stream()
            .filter(call -> call.ok(Call.Op.WRITE) || call.ok(Call.Op.READ))
            .filter(call -> call.epoch() == delete.epoch())
            .anyMatch(call -> call.release() || call.startUs() > delete.endUs());
    boolean inherited =
        calls.stream()
            .filter(call -> call.ok(Call.Op.ACTIVATE) && call.epoch() > delete.epoch())
            .min(Comparator.comparingLong(Call::epoch))
            .filter(grant -> grant.version() > 0)
            .isPresent();
    return delete.ok() || (delete.mayHaveHappened() && !ownerWentOn && !inherited);
  }

  /**
   * A tombstone that any of its seats or their heirs kept as an older copy may have been saved over
   * since. That excuses no answer from before it was kept, and none where standbys have made up for
   * it.
   */
  private boolean leftAnOlderTombstone(Call delete, Call claim) {
    Configuration then = versionsByUs.floorEntry(claim.endUs()).getValue();
    int table = classOf(delete.object()).getTable();
    return rebuildsThatMayHave(delete, then)
        .filter(met -> met.rebuild().getKeptTablesList().contains(table))
        .anyMatch(
            met ->
                lacksStandbys(then, table, met.seat())
                    || !met.rebuild().getMergedTablesList().contains(table));
  }

  /**
   * A rebuilt cluster may have forgotten that an object went on to a seat that is lost. An operator
   * who says {@code --keep-older} after that loss undoes what was saved there, and nothing else.
   */
  boolean mayUndo(Call kept, Call undone, Call answer) {
    Configuration then = versionsByUs.floorEntry(answer.endUs()).getValue();
    ObjectClass type = classOf(undone.object());
    Predicate<Configuration> losesIt =
        word ->
            seatsOf(undone)
                .filter(seat -> seat <= word.getSeatsCount())
                .anyMatch(
                    seat ->
                        mayBeLostAt(word, seat, undone.object())
                            && (!alwaysHadStandbys(type)
                                || lacksStandbys(word, type.getTable(), seat)));
    return group.configurations().decided().stream()
        .filter(word -> word.getVersion() <= then.getVersion())
        .filter(
            word ->
                anchorsOf(kept)
                    .flatMap(seen -> rebuildsThatMayHave(seen, word))
                    .anyMatch(met -> met.rebuild().getTrustedIn() == word.getVersion()))
        .anyMatch(losesIt);
  }

  /** Where the call may have been served. An update names no seat. */
  private Stream<Integer> seatsOf(Call call) {
    if (call.op() != Call.Op.UPDATE) {
      return Stream.of(Ids.seatOf(call.session()));
    }
    return anchorsOf(call)
        .flatMap(
            claim ->
                Stream.concat(
                    seatsOf(claim),
                    requestsAfter(claim)
                        .filter(request -> request.sentUs() <= call.endUs())
                        .map(Request::forSeat)));
  }

  /** The call itself, or for an update the claims that may have been the last grant before it. */
  private Stream<Call> anchorsOf(Call call) {
    if (call.op() != Call.Op.UPDATE) {
      return Stream.of(call);
    }
    List<Call> claims =
        history.stream()
            .filter(each -> each.op() == Call.Op.ACTIVATE && each.object().equals(call.object()))
            .filter(each -> each.mayHaveHappened() && each.startUs() <= call.endUs())
            .toList();
    Optional<Call> granted =
        claims.stream()
            .filter(each -> each.ok() && each.epoch() < call.epoch())
            .max(Comparator.comparingLong(Call::epoch));
    return granted.map(Stream::of).orElseGet(() -> claims.stream().filter(each -> !each.ok()));
  }

  /** Those that the call's outcome may have been through, where it was or in a seat that asked. */
  private Stream<Rebuilt> rebuildsThatMayHave(Call seen, Configuration then) {
    int table = classOf(seen.object()).getTable();
    return new ChainIndex(then)
        .all().stream()
            .filter(chain -> !ChainId.isDirectory(chain) && chain.getTable() == table)
            .flatMap(
                chain ->
                    Rebuilds.along(then, chain).stream()
                        .map(rebuild -> new Rebuilt(chain.getSubject(), rebuild)))
            .filter(met -> met.seat() == Ids.seatOf(seen.session()) || askedInTime(met, seen));
  }

  /** What a seat asked for after the rebuild is in none of the survivors' copies. */
  private boolean askedInTime(Rebuilt met, Call seen) {
    return requestsAfter(seen)
        .filter(request -> request.forSeat() == met.seat())
        .map(request -> versionsByUs.floorEntry(request.sentUs()).getValue())
        .anyMatch(asked -> asked.getVersion() < met.rebuild().getVersion());
  }

  private static boolean lacksStandbys(Configuration then, int table, int seat) {
    return then.getWriteOffsList().stream()
        .anyMatch(each -> each.getTable() == table && each.getSubjectsList().contains(seat));
  }

  /** The last call to succeed under the grant. The object had not left when that was sent. */
  private static Call lastSeenAtHome(Call grant, List<Call> calls) {
    return calls.stream()
        .filter(call -> call.ok() && call.epoch() == grant.epoch())
        .max(Comparator.comparingLong(Call::startUs))
        .orElseThrow();
  }

  private boolean askedAwayAfter(Call seen) {
    return requestsAfter(seen).anyMatch(request -> mayBeLostAt(request.forSeat(), seen.object()));
  }

  /** Those that may have moved the call's object since. */
  private Stream<Request> requestsAfter(Call seen) {
    List<ObjectClass> classes = group.configurations().latest().getClassesList();
    return requests.stream()
        .filter(request -> request.sentUs() > seen.startUs() - UNDER_WAY_US)
        .filter(
            request ->
                seen.object()
                    .equals(classes.get(request.table() - 1).getName() + "/" + request.id()));
  }

  private ObjectClass classOf(String object) {
    return group.configurations().latest().getClassesList().stream()
        .filter(each -> object.startsWith(each.getName() + "/"))
        .findAny()
        .orElseThrow();
  }

  private boolean mayBeLostAt(int seat, String object) {
    return mayBeLostAt(group.configurations().latest(), seat, object);
  }

  /** Whether the seat, or one in its line of heirs, was abandoned or lost the object's shard. */
  private boolean mayBeLostAt(Configuration latest, int seat, String object) {
    ObjectClass type = classOf(object);
    long hash = Ids.hash(object.substring(type.getName().length() + 1));
    Gone gone = Gone.in(latest);
    long clustersGone =
        latest.getSeatsList().stream()
            .filter(
                each -> gone.lost(each.getId(), type.getTable(), Part.with(hash)).isWrittenOff())
            .map(Seat::getClusterId)
            .distinct()
            .count();
    boolean copySurvives = clustersGone < 2 && alwaysHadStandbys(type);
    IntStream heirs =
        group.configurations().decided().stream()
            .filter(
                each -> each.getSeatsCount() >= seat && each.getVersion() <= latest.getVersion())
            .mapToInt(each -> heirOf(each.getSeats(seat - 1), type))
            .distinct()
            .flatMap(
                first ->
                    IntStream.iterate(
                        first, id -> id != 0, id -> latest.getSeats(id - 1).getHeir()));
    return IntStream.concat(IntStream.of(seat), heirs)
        .anyMatch(
            id ->
                gone.isAbandoned(id)
                    || (gone.gaveUp(id, type.getTable(), Part.with(hash)).isWrittenOff()
                        && !copySurvives
                        // The rack that outlives a disaster has every object.
                        && Rebuilds.of(latest, id) == null));
  }

  /** The one seat that inherits the class from that one, or zero. */
  private static int heirOf(Seat seat, ObjectClass type) {
    return seat.getClassHeirsList().stream()
        .filter(each -> each.getTable() == type.getTable())
        .mapToInt(each -> each.getHeir())
        .reduce(seat.getHeir(), (_, later) -> later);
  }

  private boolean alwaysHadStandbys(ObjectClass type) {
    return group.configurations().decided().stream()
        .filter(each -> each.getClassesCount() >= type.getTable())
        .allMatch(
            each ->
                each.getClasses(type.getTable() - 1).getSurvivesCluster()
                    && ConfigurationWatch.joined(each).size() > 1);
  }
}
