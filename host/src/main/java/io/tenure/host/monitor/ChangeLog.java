package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.Node;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.Chains;
import io.tenure.core.port.Coalesced;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PastChange;
import io.tenure.host.json.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On a controller's leader, logs a change's course: who made it and why, and its handover. */
final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(100);

  private final Node node;
  private final GroupMember group;
  private final Coalesced review;
  private long seen;
  private boolean handingOver;

  ChangeLog(Node node) {
    this.node = node;
    group = node.group();
    review = new Coalesced(node.ports().scheduler(), REVIEW_NANOS, this::review);
    seen = group.configuration().getVersion();
  }

  void follow() {
    group.onChange(review::request);
    node.controller().onLeadership(review::request);
  }

  private void review() {
    Configuration configuration = group.configuration();
    long version = configuration.getVersion();
    boolean news = version > seen;
    seen = version;
    if (!node.controller().leading() || version == 0) {
      handingOver = false;
      return;
    }
    if (news) {
      configuration.getHistoryList().stream()
          .filter(change -> change.getVersion() == version)
          .forEach(ChangeLog::introduce);
    }
    int lists = configuration.getChainsList().stream().mapToInt(this::unfinished).sum();
    if (lists > 0 && (news || !handingOver)) {
      LOG.info("handover is under way in the group: {} lists are unfinished", lists);
    } else if (lists == 0 && handingOver) {
      LOG.info("handover is finished: every record is where configuration {} puts it", version);
    }
    handingOver = lists > 0;
  }

  private static void introduce(PastChange change) {
    if (!change.getAuthor().isEmpty()) {
      LOG.info(
          "configuration {} was made by {}",
          change.getVersion(),
          Json.printable(change.getAuthor()));
    }
    if (!change.getComment().isEmpty()) {
      LOG.info(
          "configuration {} says {}", change.getVersion(), Json.printable(change.getComment()));
    }
  }

  private int unfinished(ListChain chain) {
    return (int)
        Chains.superseded(chain).stream().filter(list -> !group.finished(chain, list)).count();
  }
}
