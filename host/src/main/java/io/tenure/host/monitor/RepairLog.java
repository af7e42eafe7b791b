package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.Node;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.port.Coalesced;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a controller's leader, logs when shards run short of copies or become unavailable, and when
 * that is over. It looks a moment after each change, so what mends itself at once makes no noise.
 */
final class RepairLog {
  private static final Logger LOG = LoggerFactory.getLogger(RepairLog.class);
  private static final long REVIEW_NANOS = SECONDS.toNanos(2);
  private static final long PROGRESS_NANOS = SECONDS.toNanos(30);

  private final Node node;
  private final Coalesced review;
  private boolean copying;
  private boolean outage;
  private long beganNanos;
  private long toldNanos;

  RepairLog(Node node) {
    this.node = node;
    review = new Coalesced(node.ports().scheduler(), REVIEW_NANOS, this::review);
  }

  void follow() {
    node.shards().map().onChange(_ -> changed());
    node.roster().onChange(this::changed);
    node.controller().onLeadership(this::changed);
  }

  private void changed() {
    if (node.controller().leading()) {
      review.request();
    } else {
      copying = false;
      outage = false;
    }
  }

  private void review() {
    if (node.controller().leading()) {
      node.layout().status().whenDone(this::tell, _ -> changed());
    }
  }

  private void tell(LayoutStatus layout) {
    tellOutage(layout);
    long now = node.ports().scheduler().nowNanos();
    int left = layout.replicasToCopy();
    if (left > 0 && (!copying || now - toldNanos >= PROGRESS_NANOS)) {
      beganNanos = copying ? beganNanos : now;
      toldNanos = now;
      LOG.info(
          "{} replicas are to be copied, of which {} wait for a lost host to return; {} shards are"
              + " down to one copy",
          left,
          layout.replicasWaiting(),
          layout.shardsAtOneCopy());
    } else if (left == 0 && copying) {
      LOG.info(
          "every replica is complete, after about {} s", NANOSECONDS.toSeconds(now - beganNanos));
    }
    copying = left > 0;
  }

  private void tellOutage(LayoutStatus layout) {
    if (!outage && !layout.unavailable().isEmpty()) {
      LayoutStatus.UnavailableShard first = layout.unavailable().getFirst();
      LOG.warn(
          "{} shards are unavailable, such as {} of {}: {}",
          layout.unavailableShards(),
          first.shard(),
          first.className(),
          first.reason());
    } else if (outage && layout.unavailable().isEmpty()) {
      LOG.info("every shard is available again");
    }
    outage = !layout.unavailable().isEmpty();
  }
}
