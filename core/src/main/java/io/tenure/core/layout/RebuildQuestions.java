package io.tenure.core.layout;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.RebuildFacts;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The two things that a rebuild must ask an operator, since no host can know them: whether the lost
 * hosts are off, and whether anything was changed while the survivors were away. This gives what
 * the operator has to go by, and takes the answers that come after the rebuild itself.
 */
public record RebuildQuestions(
    String cluster, Controller controller, GroupMember group, ShardMap map) {

  /** An operator's word that the lost hosts are off, which ends the wait for their owners. */
  public Async<Done> switchedOff() {
    PendingRebuild pending = controller.rebuild().pending();
    if (pending == null) {
      return Async.refused(
          new Refusal(
              ErrorCode.INVALID,
              "no rebuild of %s waits for that; `tenure cluster recover` shows what is needed"
                  .formatted(cluster)));
    }

    return controller.noteSwitchedOff(pending.getEra());
  }

  /** An operator's word that nothing was changed while the last rebuild's survivors were away. */
  public Async<ChangeOutcome> unchanged(String author) {
    var change = new ConfigChange.Unchanged(cluster, controller.clusterId(), controller.era());
    return group.operator().change(new ChangeRequest(change, null, "", author, false));
  }

  /** An operator's word to go on from the survivors' copies. */
  public Async<ChangeOutcome> keepOlder(String author) {
    List<Integer> putBack =
        map.states().stream()
            .filter(Outage::mayBeKept)
            .map(state -> state.getPlacement().getTable())
            .distinct()
            .toList();
    var change = new ConfigChange.KeepOlder(cluster, controller.clusterId(), putBack);
    return group.operator().change(new ChangeRequest(change, null, "", author, false));
  }

  RebuildFacts facts() {
    Configuration configuration = group.configuration();
    if (configuration.getVersion() == 0) {
      return RebuildFacts.NONE;
    }
    PendingRebuild pending = controller.rebuild().pending();
    Set<Integer> doubted =
        map.states().stream()
            .filter(ShardState::getMayBeOlder)
            .map(state -> state.getPlacement().getTable())
            .collect(Collectors.toSet());
    Rebuild asking = Rebuilds.awaitingUnchanged(configuration, controller.clusterId());
    Predicate<Integer> opens = table -> asking != null && isDoubtedOnlyBy(asking, table);
    List<ShardState> lost = map.states().stream().filter(ShardState::getLost).toList();
    return new RebuildFacts(
        configuration.getVersion(),
        configuration.getTimestampMs(),
        configuration.getHistoryList().getLast().getSummary(),
        configuration.getClassesList().stream()
            .map(
                type ->
                    new RebuildFacts.Rules(
                        type.getName(), type.getReplicas(), List.copyOf(type.getRulesList())))
            .toList(),
        Seats.couldStand(
            configuration, controller.clusterId(), List.of(), configuration.getVersion()),
        pending != null && !pending.getSwitchedOff(),
        asking != null && !doubted.isEmpty(),
        classes(table -> doubted.contains(table) && opens.test(table)),
        classes(table -> doubted.contains(table) && !opens.test(table)),
        new RebuildFacts.Losses(
            lost.size(),
            lost.stream().filter(Outage::mayBeGathered).count(),
            lost.stream()
                .filter(state -> asking != null && state.getMayBeOlder())
                .filter(
                    state -> state.getMayBeGivenUp() || opens.test(state.getPlacement().getTable()))
                .count()));
  }

  private boolean isDoubtedOnlyBy(Rebuild asking, int table) {
    return asking.getSoundIfUnchangedList().contains(table)
        && group.configuration().getRebuildsList().stream()
            .filter(other -> other.getClusterId() == asking.getClusterId() && !other.equals(asking))
            .noneMatch(other -> other.getOlderTablesList().contains(table));
  }

  private List<String> classes(Predicate<Integer> tables) {
    return group.configuration().getClassesList().stream()
        .filter(type -> tables.test(type.getTable()))
        .map(ObjectClass::getName)
        .toList();
  }
}
