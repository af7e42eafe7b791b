package io.tenure.core.move;

import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.Loss;
import io.tenure.core.config.change.Unconfirmed;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.MissingRecord;
import io.tenure.core.record.Refusals;
import io.tenure.core.wire.Head;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a verdict on one id from resting on an {@link Unconfirmed} record, where a run in which it
 * was acknowledged and one in which it was passed over look alike.
 */
record UnconfirmedRecords(ConfigView configView, int table, String id) {
  /**
   * What another seat's candidate may be judged by. A contested record is about to give way if the
   * object lives elsewhere. Otherwise it needs the word before it outdates anything.
   */
  Survey.Sightings admitted(Head candidate, Survey.Sightings heard, boolean livesElsewhere) {
    List<Survey.Sighting> contested =
        heard.all().stream()
            .filter(each -> each.head().getGeneration() >= candidate.getGeneration())
            .filter(this::isContested)
            .toList();
    if (livesElsewhere) {
      return new Survey.Sightings(
          heard.all().stream().filter(each -> !contested.contains(each)).toList());
    }
    contested.forEach(each -> of(each.seat(), each.head()).ifPresent(this::requireWord));
    return heard;
  }

  /** Whether another seat's candidate may have been passed over, and outrank what was kept. */
  boolean isContested(Survey.Sighting other) {
    return other.isCandidate()
        && Verification.holds(other.head())
        && other.head().getUnconfirmed()
        && of(other.seat(), other.head()).filter(Unconfirmed::mayOutrankWhatWasKept).isPresent();
  }

  /** For one that has no rival: a seat that kept the object may have lost it, or rank lower. */
  void requireNeverPassedOver(int seat, Head candidate, Survey.Sightings others) {
    boolean anyLost =
        others.all().stream().anyMatch(each -> missing(each.seat()).atSeat().isWrittenOff());
    of(seat, candidate)
        .filter(change -> anyLost || change.mayOutrankWhatWasKept())
        .ifPresent(this::requireWord);
  }

  /** By the first list that has lost a standby since the candidate's last change, if any. */
  private Optional<Unconfirmed> of(int seat, Head candidate) {
    MissingRecord missing = missing(seat);
    return Chains.superseded(missing.chain()).stream()
        .filter(list -> list.getIndex() >= candidate.getList())
        .filter(list -> missing.atStandbys(list) != Loss.NOTHING)
        .findFirst()
        .map(list -> new Unconfirmed(missing.configuration(), missing.chain(), list));
  }

  private void requireWord(Unconfirmed change) {
    if (!change.isAgreedTo()) {
      throw Refusals.unavailable(
          ("no standby that is left has the object's last change, and another cluster may have gone"
                  + " on without it; `tenure cluster recover --keep-older` at a host of %s goes on"
                  + " from that change")
              .formatted(change.heir().getCluster()));
    }
  }

  private MissingRecord missing(int seat) {
    return configView.losses().missing(table, seat, id);
  }
}
