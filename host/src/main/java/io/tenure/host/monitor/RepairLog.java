package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.Node;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.port.Coalesced;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a controller's leader, logs when shards run short of copies or become unavailable, and when
 * that is over. It looks twice before it speaks, so what mends itself at once makes no noise.
 */
final class RepairLog {
  private static final Logger LOG = LoggerFactory.getLogger(RepairLog.class);
  private static final long REVIEW_NANOS = SECONDS.toNanos(2);
  private static final long PROGRESS_NANOS = SECONDS.toNanos(30);

  private final Node node;
  private final Coalesced review;
  private boolean wanting;
  private boolean outage;
  private boolean lookingAgain;
  private long toldNanos;

  RepairLog(Node node) {
    this.node = node;
    review = new Coalesced(node.ports().scheduler(), REVIEW_NANOS, this::review);
  }

  void follow() {
    node.shards().map().onMove(this::changed);
    node.roster().onChange(this::changed);
    node.controller().onLeadership(this::changed);
  }

  private void changed() {
    if (node.controller().leading()) {
      review.request();
    } else {
      wanting = false;
      outage = false;
    }
  }

  private void review() {
    if (node.controller().leading()) {
      node.layout().status().whenDone(this::tell, _ -> changed());
    }
  }

  private void tell(LayoutStatus layout) {
    int shortShards =
        layout.classes().stream().mapToInt(LayoutStatus.ClassStatus::underReplicated).sum();
    boolean news = (!wanting && shortShards > 0) || (!outage && layout.unavailableShards() > 0);
    lookingAgain = news && !lookingAgain;
    if (lookingAgain) {
      review.request();
    } else {
      tellOutage(layout);
      tellCopies(layout, shortShards);
    }
  }

  private void tellCopies(LayoutStatus layout, int shortShards) {
    long now = node.ports().scheduler().nowNanos();
    if (shortShards > 0 && (!wanting || now - toldNanos >= PROGRESS_NANOS)) {
      toldNanos = now;
      LOG.info(
          "{} shards are short of a copy, and {} down to one; {} replicas are being copied, and {}"
              + " wait for a lost host",
          shortShards,
          layout.shardsAtOneCopy(),
          layout.replicasToCopy() - layout.replicasWaiting(),
          layout.replicasWaiting());
    } else if (shortShards == 0 && wanting) {
      LOG.info("every shard has all its copies again");
    }
    wanting = shortShards > 0;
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
