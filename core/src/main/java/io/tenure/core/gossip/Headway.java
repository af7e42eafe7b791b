package io.tenure.core.gossip;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ClusterCard;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When each cluster last said on its card that its handover is getting on. A cluster that is stuck,
 * for whatever reason, need say nothing: its silence brings the others to help.
 */
public final class Headway {
  private record Seen(int count, long atNanos) {}

  private final Scheduler scheduler;
  private final Cards cards;
  private final Map<Long, Seen> seen = new HashMap<>();

  public Headway(Scheduler scheduler, Knowledge knowledge) {
    this.scheduler = scheduler;
    cards = knowledge.cards();
    cards.all().forEach(this::note);
    knowledge.onNews(news -> news.getCardsList().forEach(this::note));
  }

  /** By this host's clock; null if it has never said so. */
  @Nullable Long lastNanos(long cluster) {
    Seen last = seen.get(cluster);
    return last == null ? null : last.atNanos();
  }

  private void note(ClusterCard card) {
    Seen last = seen.get(card.getId());
    if (card.getHeadway() != (last == null ? 0 : last.count())) {
      seen.put(card.getId(), new Seen(card.getHeadway(), scheduler.nowNanos()));
      seen.keySet().removeIf(cluster -> cards.get(cluster) == null);
    }
  }
}
