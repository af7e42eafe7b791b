package io.tenure.core.config;

import io.tenure.core.port.Release;
import io.tenure.core.wire.StandingRequest;
import io.tenure.core.wire.VoteCommand;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a cluster whose every disk was put back. Each request for standing says how far its
 * controller's log has come, and the others' leaders remember that.
 */
final class Rollbacks {
  private record Progress(long era, long position) {}

  private final Parts parts;
  private final Acceptor acceptor;
  private final Map<String, Progress> byCluster = new HashMap<>();

  Rollbacks(Parts parts, Acceptor acceptor) {
    this.parts = parts;
    this.acceptor = acceptor;
  }

  /** Gives the furthest position that the asker's controller has reported in its era. */
  long note(StandingRequest request) {
    return byCluster
        .merge(
            request.getCluster(),
            new Progress(request.getEra(), request.getPosition()),
            (was, is) -> was.era() == is.era() && was.position() > is.position() ? was : is)
        .position();
  }

  /**
   * Whether this host lacks a position that another cluster has heard of. A deposed leader may; one
   * that still leads has forgotten commits, and so stops its cluster.
   */
  boolean isBehind(long era, long reported) {
    if (!lacks(era, reported)) {
      return false;
    }
    parts
        .controller()
        .confirmLeadership()
        .whenDone(leading -> stopIfStillBehind(era, reported), deposed -> {});
    return true;
  }

  private boolean lacks(long era, long position) {
    return parts.controller().era() == era && parts.controller().position() < position;
  }

  private void stopIfStillBehind(long era, long reported) {
    if (lacks(era, reported)
        && parts.controller().leading()
        && parts.controller().clusterRuns(Release.V0_3_1)) {
      parts.count("controller_behind_its_report");
      var _ = acceptor.commit(VoteCommand.newBuilder().setRolledBack(true));
    }
  }
}
