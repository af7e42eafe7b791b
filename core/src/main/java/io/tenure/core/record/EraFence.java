package io.tenure.core.record;

import io.tenure.core.wire.ClusterRequest;

/**
 * The era in which some work began. A restore or a write-off begins another, and what the work has
 * learned by then may be false: the object that it carries, a first home, an absence. So it checks
 * its fence in the very turn in which it changes a record, and before it concludes anything.
 */
public record EraFence(ConfigView configView, int era) {
  /** For work that begins here and now. Refuses while a restore has the group closed. */
  public static EraFence begin(ConfigView configView) {
    var fence = new EraFence(configView, presentEra(configView));
    fence.check();
    return fence;
  }

  /** For the work behind a request. That of an older host counts as beginning on arrival. */
  public static EraFence of(ConfigView configView, ClusterRequest request) {
    return request.hasEra() ? new EraFence(configView, request.getEra()) : begin(configView);
  }

  /** Refuses in any other era, and during a restore, whose sweep would miss what the work does. */
  public void check() {
    if (configView.group().configuration().hasRestore()) {
      throw Refusals.restoring();
    }
    if (presentEra(configView) != era) {
      throw Refusals.superseded();
    }
  }

  /** The start of a cluster request that takes the fence along. */
  public ClusterRequest.Builder request(int table, int subject, String id) {
    return ClusterRpc.request(table, subject, id).setEra(era);
  }

  private static int presentEra(ConfigView configView) {
    return configView.group().configuration().getEra();
  }
}
