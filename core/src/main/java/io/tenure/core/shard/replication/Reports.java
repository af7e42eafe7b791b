package io.tenure.core.shard.replication;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.wire.TermProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the shard map up to date with this host's primaries. A term that can open is reported at
 * once, since requests wait for it. What nobody waits for is gathered for a moment, or a large
 * repair would cost the controller one commit for each shard.
 */
public final class Reports {
  private static final long GATHER_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final Views views;
  private final PlacementCheck placementCheck;
  private final Function<List<TermProgress>, Async<Done>> controller;
  private final Backlog<Primary> due;
  private final Backlog<TermProgress> once;
  private final Set<Primary> gathering = new LinkedHashSet<>();
  private final Coalesced afterCopies;

  public Reports(
      Scheduler scheduler,
      Views views,
      PlacementCheck placementCheck,
      Function<List<TermProgress>, Async<Done>> controller) {
    this.placementCheck = placementCheck;
    this.controller = controller;
    this.scheduler = scheduler;
    this.views = views;
    due = new Backlog<>(scheduler, this::sendNews);
    once =
        new Backlog<>(
            scheduler,
            reports -> {
              var _ = controller.apply(reports);
            });
    afterCopies = new Coalesced(scheduler, GATHER_NANOS, this::gathered);
  }

  /** The primary may have news. */
  void check(Primary primary) {
    if (primary.machine.isOpen()) {
      afterCopies.request();
      gathering.add(primary);
    } else {
      due.add(primary);
    }
  }

  /** Sent once: the host tries the term again before long, and declines again. */
  void decline(ShardId shard, long term) {
    send(
        TermProgress.newBuilder().setShard(shard.packed()).setTerm(term).setDeclined(true).build());
  }

  /** Sent once, with any others of this moment. */
  void send(TermProgress report) {
    once.add(report);
  }

  private void gathered() {
    due.addAll(gathering);
    gathering.clear();
  }

  private void sendNews(List<Primary> primaries) {
    var reports = new ArrayList<TermProgress>();
    var reporting = new ArrayList<Primary>();
    for (Primary primary : primaries) {
      ShardState state = views.current().shard(primary.replica.id.packed());
      TermProgress news = state == null ? null : news(primary, state);
      if (news != null) {
        reports.add(news);
        reporting.add(primary);
      }
    }
    if (reports.isEmpty()) {
      return;
    }
    Runnable checkAgain = () -> reporting.forEach(this::check);
    controller
        .apply(reports)
        .whenDone(done -> checkAgain.run(), refusal -> scheduler.after(RETRY_NANOS, checkAgain));
  }

  /**
   * What the controller should hear, if it has not: that the term may open, and who is complete.
   */
  private @Nullable TermProgress news(Primary primary, ShardState state) {
    ShardTerm term = primary.term();
    if (primary.hasResigned()
        || !primary.machine.allJoined()
        || Terms.latest(state).getNumber() != term.getNumber()
        || (state.hasNext() && Terms.overruled(term, state.getPlacement()))) {
      return null;
    }
    Replica replica = primary.replica;
    TermProgress.Builder progress =
        TermProgress.newBuilder()
            .setShard(replica.id.packed())
            .setTerm(term.getNumber())
            .setPrimaryFilling(replica.coverage().hasGaps())
            .setFallsShort(!placementCheck.isFullSet(state, term));
    if (state.hasNext() && !Terms.canSave(term)) {
      progress.setEarlierSavedThrough(replica.savedThrough(Terms.lastSaving(state)));
    }
    if (replica.complete()) {
      progress.addComplete(term.getMembers(0).getHost());
    }
    primary.members().backups.stream()
        .filter(BackupProgress::complete)
        .forEach(backup -> progress.addComplete(backup.member.getHost()));
    List<Long> ruined = replica.damage().beyondRepair();
    progress.addAllRuined(ruined).addAllDigests(replica.damage().digests(ruined));
    boolean known =
        !state.hasNext()
            && (state.getSettledTerm() == term.getNumber() || !Terms.settles(term, progress))
            && state.getRuinedList().equals(progress.getRuinedList())
            && state.getCompleteList().equals(progress.getCompleteList())
            && state.getPrimaryFilling() == progress.getPrimaryFilling()
            && (!state.getLost() || progress.getPrimaryFilling());
    return known ? null : progress.build();
  }
}
