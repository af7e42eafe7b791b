package io.tenure.core.move;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Loss;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Probe;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Fate;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.LeaseTerms;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Timings;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.Optional;

/**
 * A name that is missing from an abandoned seat, or from a shard that was given up. The object may
 * have moved out in time and be alive elsewhere, so it is declared lost only once every seat has
 * answered under one configuration.
 */
public final class Salvage {
  private final Probe probe;
  private final ConfigView configView;
  private final SeatRecords records;
  private final Directory directory;
  private final Survey survey;

  public Salvage(
      Probe probe, ConfigView configView, SeatRecords records, Directory directory, Survey survey) {
    this.probe = probe;
    this.configView = configView;
    this.records = records;
    this.directory = directory;
    this.survey = survey;
  }

  /** Whether the record's absence proves nothing. */
  static boolean mayBeLost(SeatRecord record) {
    return record.head().getKind() == Head.Kind.NONE && record.afterLoss();
  }

  boolean applies(ServedShard served, ClusterRequest request) {
    return loss(served, request) != Loss.NOTHING;
  }

  /** Whether a state that a sender still carries for the seat may stand for the object. */
  boolean mayKeep(ServedShard served, ClusterRequest request) {
    return loss(served, request) == Loss.LATEST_CHANGES;
  }

  /** A pointer to follow, or no head once this seat has the object, or has marked it as lost. */
  Async<ClusterAnswer> locate(ServedShard served, ClusterRequest request) {
    long version = configView.version();
    return survey
        .ask(
            served.table(),
            request.getId(),
            Peek.newBuilder().setState(loss(served, request) == Loss.LATEST_CHANGES).build())
        .then(
            sightings -> {
              for (Survey.Sighting sighting : sightings.all()) {
                if (sighting.refusal() != null) {
                  // Not that seat's own code: nothing says that the object is stranded there.
                  throw Refusals.unavailable(
                      "the object may be lost, which is known only once every cluster has answered: "
                          + sighting.refusal().reason());
                }
                if (sighting.answer().getVersion() != version) {
                  throw Refusals.superseded();
                }
              }
              Async<Lead> last =
                  sightings.latest().isPresent()
                      ? Async.of(sightings.lead())
                      : directory.firstHome(served.table(), request.getId()).map(Lead::firstHome);
              return last.then(
                  lead ->
                      lead.seat() == request.getSubject()
                          ? kept(served, request, sightings)
                              .then(kept -> settle(served, request, sightings, kept, lead, version))
                          : Async.of(pointer(lead)));
            });
  }

  private Loss loss(ServedShard served, ClusterRequest request) {
    return configView
        .losses()
        .missing(served.table(), request.getSubject(), request.getId())
        .atSeat();
  }

  /** The state that a sender still carries, if that stands for the object. */
  private Async<Optional<Transfer>> kept(
      ServedShard served, ClusterRequest request, Survey.Sightings sightings) {
    int table = served.table();
    Optional<Transfer> carried =
        sightings
            .latest()
            .filter(
                last -> configView.losses().fate(table, request.getId(), last.head()) == Fate.KEPT)
            .map(last -> Transfer.in(last.answer(), last.seat(), request.getSubject()));
    return carried.isEmpty()
        ? Async.of(carried)
        : directory
            .hasErased(table, request.getId(), carried.get().head())
            .map(erased -> erased ? Optional.empty() : carried);
  }

  private Async<ClusterAnswer> settle(
      ServedShard served,
      ClusterRequest request,
      Survey.Sightings sightings,
      Optional<Transfer> kept,
      Lead lead,
      long version) {
    return records.enter(
        served,
        request,
        Access.CURRENT,
        record -> {
          if (configView.version() != version) {
            throw Refusals.superseded();
          }
          // Another claimant may have got here first.
          if (record.head().getGeneration() >= Math.max(1, lead.generation())) {
            return Async.of(ClusterRpc.DONE);
          }
          requireOwnerStopped(record, sightings);
          long generation = Epochs.generationOfEra(configView.group().configuration().getEra());
          Transfer carried = kept.orElse(null);
          if (carried != null) {
            probe.count("rebuild_carried_state_kept");
            // The lost hosts may have granted it at the generation that it was sent with.
            return record
                .change(carried.head().toBuilder().setGeneration(generation), carried.state())
                .map(done -> ClusterRpc.DONE);
          }
          probe.count("object_marked_lost");
          var tombstone =
              Head.newBuilder().setKind(Head.Kind.DELETED).setLost(true).setGeneration(generation);
          return record.change(tombstone, ByteString.EMPTY).map(done -> ClusterRpc.DONE);
        });
  }

  /**
   * A lost shard cannot say who owned its objects, and this one may have been in any seat that lost
   * its shard. So those seats' sessions must have ended. And the shard's hosts, which may only be
   * cut off, must have stopped saving, which nothing but the time can show.
   */
  private void requireOwnerStopped(SeatRecord record, Survey.Sightings sightings) {
    Configuration configuration = configView.group().configuration();
    long lostIn = Gone.in(configuration).lastLoss(record.served().table(), Ids.hash(record.id()));
    if (lostIn == 0) {
      return;
    }
    long leftNanos = leftToOutwaitNanos(configuration, lostIn);
    if (leftNanos > 0) {
      throw notYetLost(
          "in %d s, when any owner will have stopped"
              .formatted(NANOSECONDS.toSeconds(leftNanos) + 1));
    }
    for (Survey.Sighting sighting : sightings.all()) {
      if (sighting.head().getKind() == Head.Kind.NONE && sighting.head().getOwned()) {
        throw notYetLost(
            "once the sessions that %s had by then have ended; see 'tenure status'"
                .formatted(configView.seat(sighting.seat()).getCluster()));
      }
    }
  }

  private long leftToOutwaitNanos(Configuration configuration, long lostIn) {
    LeaseTerms terms = configuration.getLeases();
    long savingMs = terms.getHostLeaseMs() + terms.getSessionTtlMs();
    long leftNanos =
        leftNanos(Duration.ofMillis(Math.max(savingMs, terms.getStandingMs())), lostIn);
    // No answer tells of the sessions at an older host, or of a retired cluster whose heir lost.
    long untoldSince = Gate.isOpen(configuration) ? lastRetirement(configuration, lostIn) : lostIn;
    Duration lastLeaseEnds =
        Duration.ofMillis(terms.getSessionTtlMs()).plusNanos(Timings.TIME_TO_LEAVE_NANOS);
    return untoldSince == 0
        ? leftNanos
        : Math.max(leftNanos, leftNanos(lastLeaseEnds, untoldSince));
  }

  private long leftNanos(Duration lease, long sinceVersion) {
    return Settings.outwaitNanos(lease) - configView.heldForNanos(sinceVersion);
  }

  /** The last version before that one to pass a seat on to another cluster; 0 if none did. */
  private long lastRetirement(Configuration configuration, long before) {
    return configuration.getSeatsList().stream()
        .filter(seat -> seat.getRemovedVersion() != 0 && seat.getRemovedVersion() < before)
        .filter(seat -> configView.seat(seat.getHeir()).getClusterId() != seat.getClusterId())
        .mapToLong(Seat::getRemovedVersion)
        .max()
        .orElse(0);
  }

  private static Refusal notYetLost(String when) {
    return new Refusal(
        ErrorCode.UNAVAILABLE, "the object's shard was given up; it is LOST " + when, 2_000);
  }

  private static ClusterAnswer pointer(Lead lead) {
    var moved =
        Head.newBuilder()
            .setKind(Head.Kind.MOVED)
            .setMovedTo(lead.seat())
            .setGeneration(lead.generation());
    return ClusterAnswer.newBuilder().setHead(moved).setCarrier(lead.carrier()).build();
  }
}
