package io.tenure.core.move;

import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Doubt;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import java.util.List;

/**
 * Finds out whether a record from before a rebuild is still the object. If it had left, the seat
 * that it left for has a later record, since each keeps one of every name that came. If that seat
 * has none, it never will: the rebuild began an era, and no move ends in another than it began in.
 */
public final class Verification implements Doubt.Judge {
  private final Probe probe;
  private final ConfigView configView;
  private final Survey survey;

  public Verification(Probe probe, ConfigView configView, Survey survey) {
    this.probe = probe;
    this.configView = configView;
    this.survey = survey;
  }

  @Override
  public Async<Doubt.Verdict> hear(int table, int seat, String id) {
    return survey
        .ask(table, id, Peek.newBuilder().setCandidates(true).build(), other -> other != seat)
        .map(others -> doubt -> verdict(table, id, doubt, others));
  }

  private Head verdict(int table, String id, Doubt doubt, Survey.Sightings others) {
    Head candidate = doubt.candidate();
    Survey.Sighting latest = others.latest().orElse(null);
    if (latest != null && latest.head().getGeneration() > candidate.getGeneration()) {
      probe.count("rebuild_record_outdated");
      return pointerTo(latest);
    }
    requireAllSure(table, id, doubt.rebuild(), others.all());
    probe.count("rebuild_record_verified");
    // Inheriting raises it past every forgotten grant. An older copy may have missed whole moves.
    int era = configView.group().configuration().getEra();
    return doubt.rebuild().getTrusted()
        ? candidate.toBuilder().setGeneration(Epochs.generationOfEra(era)).build()
        : candidate;
  }

  /** A seat that has a pointer itself had the object at the generation before. */
  private static Head pointerTo(Survey.Sighting later) {
    Head head = later.head();
    return Head.newBuilder()
        .setKind(Head.Kind.MOVED)
        .setMovedTo(later.seat())
        .setGeneration(head.getGeneration() - (head.getKind() == Head.Kind.MOVED ? 1 : 0))
        .build();
  }

  private void requireAllSure(int table, String id, Rebuild rebuild, List<Survey.Sighting> others) {
    for (Survey.Sighting other : others) {
      Seat seat = configView.seat(other.seat());
      if (!Rebuilds.mayHaveSentTo(rebuild, seat)) {
        continue;
      }
      if (other.refusal() != null) {
        throw Refusals.unavailable(
            "the object's cluster was rebuilt, and may have forgotten sending it to %s, which must answer first, or be retired and abandoned: %s"
                .formatted(seat.getCluster(), other.refusal().reason()));
      }
      if (!rebuild.getTrusted()
          && other.head().getKind() == Head.Kind.NONE
          && configView.losses().mayHaveTaken(table, other.seat(), id)) {
        throw Refusals.unavailable(
            "the object's cluster was rebuilt, and may have forgotten sending it to %s, whose records were lost since; `tenure cluster recover --keep-older` there goes on from its copy"
                .formatted(seat.getCluster()));
      }
    }
  }
}
