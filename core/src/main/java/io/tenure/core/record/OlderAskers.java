package io.tenure.core.record;

import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;

/**
 * Keeps envelopes from a cluster that would take them for part of a state, or drop them. They begin
 * once the joined clusters know them, but a spare or retired one may still be older.
 */
record OlderAskers(ConfigView configView) {
  /** The requests for states that a cluster makes without holding or keeping any. */
  static boolean mayMake(ClusterRequest request) {
    return request.getPeek().getState() || request.getPage().getStates() || request.hasCutPage();
  }

  ClusterAnswer requireReadable(String cluster, ClusterAnswer answer) {
    if (hasEnvelope(answer)
        && configView.joined().stream().noneMatch(seat -> seat.getCluster().equals(cluster))
        && !configView.reach().runs(cluster, Release.V0_4)) {
      throw Refusals.unavailable(
          "cluster %s needs release %s to read objects' letters; upgrade it, or ask a joined cluster"
              .formatted(cluster, Release.V0_4));
    }
    return answer;
  }

  private static boolean hasEnvelope(ClusterAnswer answer) {
    return isWrapped(answer.getHead())
        || answer.getOutcomesList().stream().anyMatch(each -> hasEnvelope(each.getAnswer()))
        || answer.getPage().getListedList().stream().anyMatch(each -> isWrapped(each.getHead()))
        || answer.getCutPage().getRecordsList().stream()
            .anyMatch(each -> !each.getObject().getEnvelope().isEmpty());
  }

  private static boolean isWrapped(Head head) {
    return head.getWrapping() != Head.Wrapping.BARE;
  }
}
