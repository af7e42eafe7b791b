package io.tenure.core.move;

import com.google.protobuf.ByteString;
import io.tenure.core.Settings;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Probe;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;

/**
 * A name that is missing from an abandoned seat, or from a shard that was given up. The object may
 * have moved out in time and be alive elsewhere, so it is declared lost only once every seat has
 * answered under one configuration.
 */
public final class Salvage {
  private final Probe probe;
  private final Atlas atlas;
  private final SeatRecords records;
  private final Directory directory;
  private final Survey survey;

  public Salvage(
      Probe probe, Atlas atlas, SeatRecords records, Directory directory, Survey survey) {
    this.probe = probe;
    this.atlas = atlas;
    this.records = records;
    this.directory = directory;
    this.survey = survey;
  }

  /** Whether the record's absence proves nothing. */
  static boolean mayBeLost(SeatRecord record) {
    return record.head().getKind() == Head.Kind.NONE && record.afterLoss();
  }

  boolean applies(Desk desk, Errand errand) {
    return atlas.losses().mayHaveTaken(desk.table(), errand.getSubject(), errand.getId());
  }

  /** A pointer to follow, or no head once this seat has marked the name as lost. */
  Async<ErrandAnswer> locate(Desk desk, Errand errand) {
    long version = atlas.version();
    return survey
        .ask(desk.table(), errand.getId())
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
              return sightings.latest().isPresent()
                  ? Async.of(sightings.lead())
                  : directory.firstHome(desk.table(), errand.getId()).map(Lead::firstHome);
            })
        .then(
            lead ->
                lead.seat() == errand.getSubject()
                    ? markLost(desk, errand, lead, version)
                    : Async.of(pointer(lead)));
  }

  private Async<ErrandAnswer> markLost(Desk desk, Errand errand, Lead lead, long version) {
    return records.current(
        desk,
        errand,
        record -> {
          if (atlas.version() != version) {
            throw Refusals.superseded();
          }
          // Another claimant may have got here first.
          if (record.head().getGeneration() >= Math.max(1, lead.generation())) {
            return Async.of(Courier.DONE);
          }
          requireOwnerStopped(record);
          probe.count("object_marked_lost");
          var tombstone =
              Head.newBuilder()
                  .setKind(Head.Kind.DELETED)
                  .setLost(true)
                  .setGeneration(Epochs.generationOfEra(atlas.group().configuration().getEra()));
          return record.change(tombstone, ByteString.EMPTY).map(done -> Courier.DONE);
        });
  }

  /** A lost shard cannot say who owned its objects, so every session of its seat is outwaited. */
  private void requireOwnerStopped(SeatRecord record) {
    ShardLoss loss = atlas.losses().ofOnlyCopy(record.desk().table(), record.seat(), record.id());
    if (loss == null) {
      return;
    }
    Duration lastLeaseEnds =
        Duration.ofMillis(atlas.group().configuration().getLeases().getSessionTtlMs())
            .plusNanos(ClusterSessions.RETIREMENT_GRACE_NANOS);
    Duration left =
        Duration.ofNanos(
            Settings.outwaitNanos(lastLeaseEnds) - atlas.group().heldForNanos(loss.getVersion()));
    if (left.isPositive()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "the object's shard was given up; it is LOST in %d s, when any owner will have stopped"
              .formatted(left.toSeconds() + 1),
          2_000);
    }
  }

  private static ErrandAnswer pointer(Lead lead) {
    var moved =
        Head.newBuilder()
            .setKind(Head.Kind.MOVED)
            .setMovedTo(lead.seat())
            .setGeneration(lead.generation());
    return ErrandAnswer.newBuilder().setHead(moved).setCarrier(lead.carrier()).build();
  }
}
