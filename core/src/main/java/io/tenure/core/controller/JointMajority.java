package io.tenure.core.controller;

import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterView;
import java.util.List;

/**
 * Whether some voters' logs have, between them, all that was committed before they were asked. That
 * is so if they are a majority of the voters as <em>each</em> of them has those.
 *
 * <p>Voters change one at a time, and only once the last change is committed. So take the one with
 * the latest log: a majority of its voters meets whoever committed under those or the next. And had
 * the next been committed too, one of them would have a later log still. They need not agree, and
 * so a change of voters holds nothing up.
 */
public final class JointMajority {
  private JointMajority() {}

  /** Whether the voters that gave these views, or some of them, are such a majority. */
  public static boolean isAmong(List<VoterView> views) {
    List<VoterView> backed = views.stream().filter(view -> isBacked(view, views)).toList();
    return !backed.isEmpty() && (backed.size() == views.size() || isAmong(backed));
  }

  /** Voters that know of different restarts may be speaking of a clone and its original. */
  private static boolean isBacked(VoterView view, List<VoterView> views) {
    int backers = 0;
    for (VoterId voter : view.getVotersList()) {
      for (VoterView other : views) {
        if (other.getSerial() == voter.getSerial()
            && other.getVotersList().contains(voter)
            && other.getEra() == view.getEra()
            && other.getRunsList().equals(view.getRunsList())) {
          backers++;
          break;
        }
      }
    }
    return backers >= Electorate.majorityOf(view.getVotersCount());
  }
}
