package io.tenure.core.shard.terms;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.Controller;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.RuinedRecords;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * {@code config give-up}. A disk may come back at any moment, so the controller first closes the
 * shards that are still lost, and only those go to the vote. The {@link Reopener} acts on its
 * outcome. Damaged records need no closing: one that is mended meanwhile is kept.
 */
public record GiveUps(String cluster, Controller controller, GroupMember group, ShardMap map) {

  /** Gives up this cluster's lost shards. The arguments are those of a {@link ChangeRequest}. */
  public Async<ChangeOutcome> giveUp(
      @Nullable Long after, String comment, String author, boolean dryRun) {
    // A change that would be refused closes nothing.
    Async<ChangeOutcome> rehearsed =
        map.catchUp()
            .recover(GiveUps::asHarmless)
            .then(
                current ->
                    group
                        .operator()
                        .change(
                            new ChangeRequest(
                                of(ShardState::getLost), after, comment, author, true)));
    return dryRun
        ? rehearsed
        : rehearsed.then(planned -> decide(planned.configuration(), comment, author));
  }

  private Async<ChangeOutcome> decide(Configuration planned, String comment, String author) {
    long version = planned.getVersion();
    return map.closeLostFor(version)
        .then(
            closed -> {
              ConfigChange change = of(state -> state.getClosedFor() >= version);
              return group
                  .operator()
                  .change(
                      new ChangeRequest(change, Lineage.previous(planned), comment, author, false));
            });
  }

  private ConfigChange of(Predicate<ShardState> chosen) {
    var shards = new TreeMap<Integer, List<Integer>>();
    map.states().stream()
        .filter(chosen)
        .map(ShardState::getPlacement)
        .forEach(
            shard ->
                shards
                    .computeIfAbsent(shard.getTable(), _ -> new ArrayList<>())
                    .add(shard.getIndex()));
    var ruined = new TreeMap<Integer, List<RuinedRecords>>();
    int digests = 0;
    int deferred = 0;
    for (ShardState state : map.states()) {
      if (chosen.test(state) || state.getForgoneList().containsAll(state.getRuinedList())) {
        continue;
      }
      // Without its digest a record could be any id's, and the whole shard would be in doubt.
      if (digests > 0 && digests + state.getDigestsCount() > ConfigChange.GiveUp.MOST_RECORDS) {
        deferred += state.getRuinedCount();
      } else {
        digests += state.getDigestsCount();
        ruined
            .computeIfAbsent(state.getPlacement().getTable(), _ -> new ArrayList<>())
            .add(ruinedIn(state));
      }
    }
    return new ConfigChange.GiveUp(
        cluster, controller.clusterId(), controller.shardCount(), shards, ruined, deferred);
  }

  private RuinedRecords ruinedIn(ShardState state) {
    return RuinedRecords.newBuilder()
        .setIndex(state.getPlacement().getIndex())
        .addAllPositions(state.getRuinedList())
        .addAllDigests(state.getDigestsList())
        .setJudgedByName(true)
        .build();
  }

  private static <T> Async<T> asHarmless(Refusal refusal) {
    return Async.refused(
        new Refusal(
            ErrorCode.UNAVAILABLE,
            "only the cluster's controller knows which shards are lost: " + refusal.reason(),
            1_000));
  }
}
