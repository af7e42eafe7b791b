package io.tenure.core.move;

import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;

/**
 * What a minted id's first home knows. It has a record from the mint on, and is the first to be
 * told of the deletion, after which it forgets the id. Every search ends there, so a copy that is
 * kept from before must agree with it.
 *
 * @param seat zero for a name
 */
record FirstHome(ConfigView configView, int table, String id, int seat) {
  static FirstHome of(ConfigView configView, int table, String id) {
    int seat = configView.minted(id).map(minted -> Ids.seatOf(minted.session())).orElse(0);
    return new FirstHome(configView, table, id, seat);
  }

  /** Whether the object was deleted after another seat had the candidate. Refuses if unheard. */
  boolean provesDeleted(Head candidate, Survey.Sightings others) {
    return others.all().stream()
        .anyMatch(each -> each.seat() == seat && showsDeletion(each, candidate));
  }

  private boolean showsDeletion(Survey.Sighting sighting, Head candidate) {
    // An id that is stranded there has not been forgotten.
    if (sighting.refusal() != null && sighting.refusal().code() != ErrorCode.STRANDED) {
      throw Refusals.unavailable(
          "the object was kept from older copies, and only its first home can tell whether it was deleted since: "
              + sighting.refusal().reason());
    }
    if (sighting.refusal() != null || sighting.isCandidate()) {
      return false;
    }
    // A later configuration may tell of a loss there.
    if (sighting.answer().getVersion() > configView.version()) {
      throw Refusals.superseded();
    }
    Head head = sighting.head();
    return head.getKind() == Head.Kind.NONE
        ? onlyForgetsTheDeleted()
        : head.getKind() == Head.Kind.DELETED
            && !head.getLost()
            && !head.getReserved()
            && head.getGeneration() >= candidate.getGeneration();
  }

  /** Even a rebuild that has every write may lack a mint whose outcome was unknown. */
  private boolean onlyForgetsTheDeleted() {
    return !configView.losses().mayHaveTaken(table, seat, id)
        && Rebuilds.along(configView.group().configuration(), configView.chain(table, seat))
            .isEmpty();
  }
}
