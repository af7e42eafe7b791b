package io.tenure.core.move;

import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Doubt;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Peek;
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
        .map(
            others ->
                doubt ->
                    neverCame(seat, doubt, others)
                        ? doubt.candidate()
                        : verdict(table, id, doubt, others));
  }

  /** A pointer here would then be on no trail, and so outlast the object's other records. */
  private static boolean neverCame(int seat, Doubt doubt, Survey.Sightings others) {
    return doubt.candidate().getKind() == Head.Kind.NONE
        && others.all().stream()
            .allMatch(other -> other.refusal() == null && !pointsTo(seat, other.head()));
  }

  private static boolean pointsTo(int seat, Head head) {
    return head.getKind() == Head.Kind.MOVED && head.getMovedTo() == seat;
  }

  private Head verdict(int table, String id, Doubt doubt, Survey.Sightings others) {
    Head candidate = doubt.candidate();
    Survey.Sighting later =
        others
            .latest()
            .filter(each -> each.head().getGeneration() > candidate.getGeneration())
            .orElse(null);
    // A later pointer may lead back here, and the object may have gone on again.
    if (later == null || later.head().getKind() == Head.Kind.MOVED) {
      requireAllAnswered(doubt, others.all());
    }
    if (later != null) {
      probe.count("rebuild_record_outdated");
      Head pointer = pointerTo(later);
      boolean isNews = pointer.getGeneration() > candidate.getGeneration() || holds(candidate);
      return isNews ? pointer : candidate;
    }
    if (!holds(candidate)) {
      return candidate;
    }
    probe.count("rebuild_record_verified");
    requireNoneLost(table, id, doubt, others.all());
    if (!doubt.isTrusted()) {
      // Inheriting raises it past every forgotten grant.
      return candidate;
    }
    // An older copy may have missed whole moves.
    int era = configView.group().configuration().getEra();
    return candidate.toBuilder().setGeneration(Epochs.generationOfEra(era)).build();
  }

  /** Whether it says that the object, alive or deleted, is here. */
  private static boolean holds(Head head) {
    return head.getKind() == Head.Kind.HELD || head.getKind() == Head.Kind.DELETED;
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

  private void requireAllAnswered(Doubt doubt, List<Survey.Sighting> others) {
    for (Survey.Sighting other : others) {
      if (other.refusal() != null && mayHaveGoneTo(doubt, other)) {
        throw inDoubt(
            other,
            "which must answer first, or be retired and abandoned: " + other.refusal().reason());
      }
    }
  }

  private void requireNoneLost(int table, String id, Doubt doubt, List<Survey.Sighting> others) {
    Configuration configuration = configView.group().configuration();
    if (doubt.rebuilds().stream().allMatch(each -> Rebuilds.lossesAgreed(configuration, each))) {
      return;
    }
    for (Survey.Sighting other : others) {
      if (mayHaveGoneTo(doubt, other) && configView.losses().wroteOff(table, other.seat(), id)) {
        throw inDoubt(
            other,
            "whose records have been lost; `tenure cluster recover --keep-older`, at a host of the"
                + " rebuilt cluster, goes on from the copy that it has");
      }
    }
  }

  private boolean mayHaveGoneTo(Doubt doubt, Survey.Sighting other) {
    Seat seat = configView.seat(other.seat());
    return doubt.rebuilds().stream().anyMatch(rebuild -> Rebuilds.mayHaveSentTo(rebuild, seat));
  }

  private Refusal inDoubt(Survey.Sighting other, String why) {
    return Refusals.unavailable(
        "the object's cluster was rebuilt, and may have forgotten sending it to %s, %s"
            .formatted(configView.seat(other.seat()).getCluster(), why));
  }
}
