package io.tenure.sim.run;

import static io.tenure.core.controller.RecoveryOption.GATHER;
import static io.tenure.core.controller.RecoveryOption.PUT_BACK;
import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Outage;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An operator who follows docs/recovery.md, one command at a time. Every word is true, and none
 * that loses data is given before the cluster asks for it.
 */
final class Runbook {
  private static final Duration ANSWER = Duration.ofSeconds(45);
  private static final Set<ErrorCode> PASSING =
      Set.of(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN, ErrorCode.CHANGE_PENDING);

  private final SimGroup group;
  private final Dice dice;
  private final Story story;
  private final LossLedger ledger;

  Runbook(SimGroup group, Dice dice, Story story, LossLedger ledger) {
    this.group = group;
    this.dice = dice;
    this.story = story;
    this.ledger = ledger;
  }

  /** Whether the cluster serves less than it will once it has been left alone for a while. */
  boolean isSettling(Region region) {
    if (region.isDark() || region.damage() != Region.Damage.NONE) {
      return false;
    }
    Node node = deskOf(region).get();
    return !node.group().coldStart().isAwaited()
        && (node.controller().problem() != null
            || node.aftermath().problem() != null
            || node.shards().unavailable().stream().anyMatch(outage -> !outage.lost()));
  }

  boolean isNeeded(Region region) {
    return next(region).isPresent();
  }

  /** Gives the next command that the cluster needs, if there is one. False if that is refused. */
  boolean attend(Region region) {
    return next(region).map(command -> command.get().succeeded()).orElse(true);
  }

  private Optional<Supplier<Async<?>>> next(Region region) {
    if (region.isDark()) {
      return Optional.empty();
    }
    Machine<Node> desk = deskOf(region);
    Node node = desk.get();
    if (region.damage() != Region.Damage.NONE) {
      return Optional.of(() -> declare(region, desk));
    }
    if (node.group().coldStart().isAwaited()) {
      return Optional.of(() -> say(desk, "current", at -> at.group().coldStart().declareCurrent()));
    }
    if (node.controller().problem() != null || node.aftermath().problem() != null) {
      return Optional.empty();
    }
    if (anyShard(node, ShardState::getLost)) {
      return Optional.of(() -> reopen(region, desk));
    }
    return isAskedToKeepOlder(desk) ? Optional.of(() -> keepOlder(desk)) : Optional.empty();
  }

  private static Machine<Node> deskOf(Region region) {
    List<Machine<Node>> desks = region.desks();
    return desks.stream()
        .filter(host -> host.get().controller().leading())
        .findFirst()
        .orElseGet(desks::getFirst);
  }

  /** Asks for a change until it is made, is refused for good, or that time is over. */
  void change(Region at, String name, ConfigChange change, Duration patience) {
    var request = new ChangeRequest(change, null, "", "test", false);
    long endNanos = group.world().nowNanos() + patience.toNanos();
    while (true) {
      Refusal refusal =
          say(deskOf(at), name, node -> node.group().operator().change(request)).refusal();
      if (refusal == null
          || !PASSING.contains(refusal.code())
          || group.world().nowNanos() > endNanos) {
        return;
      }
      group.world().runFor(Duration.ofSeconds(2));
    }
  }

  private Async<?> declare(Region region, Machine<Node> desk) {
    Async<?> outcome;
    if (region.damage() == Region.Damage.PUT_BACK) {
      int era = group.configurations().latest().getEra();
      Function<Node, Async<Integer>> aboveEra =
          at -> at.group().coldStart().requireEraKnown().map(_ -> 0).orElse(era);
      outcome = say(desk, "put-back", at -> aboveEra.apply(at).then(n -> recover(at, n, PUT_BACK)));
    } else if (region.wasUnchanged() && !dice.oneIn(3)) {
      outcome = say(desk, "rebuild unchanged", at -> recover(at, 0, SWITCHED_OFF, UNCHANGED));
    } else {
      outcome = say(desk, "rebuild", at -> recover(at, 0, SWITCHED_OFF));
    }
    if (outcome.succeeded()) {
      region.declared();
    }
    return outcome;
  }

  private static Async<?> recover(Node at, int aboveEra, RecoveryOption... words) {
    return at.controller()
        .planRecovery()
        .then(plan -> at.controller().recover(plan.lost(), plan.rebuild(), aboveEra, words));
  }

  /** The ways to open lost shards, from the one that loses least. */
  private Async<?> reopen(Region region, Machine<Node> desk) {
    Node node = desk.get();
    if (region.wasUnchanged() && mayOpenIfUnchanged(desk)) {
      return say(desk, "unchanged", at -> at.aftermath().questions().unchanged("test"));
    } else if (anyShard(node, each -> each.getMayBeOlder() || Outage.mayBeKept(each))) {
      return keepOlder(desk);
    } else if (anyShard(node, each -> each.getLost() && Outage.mayBeGathered(each))) {
      return say(
          desk,
          "gather",
          at ->
              at.group()
                  .disksChecked()
                  .then(_ -> at.aftermath().salvage().requireGroupInReach())
                  .then(_ -> at.controller().recover(List.of(), false, GATHER)));
    } else {
      ledger.askedToGiveUp(region.name());
      return say(
          desk,
          "give-up",
          at ->
              at.aftermath()
                  .salvage()
                  .requireNoneLeft(false)
                  .then(_ -> at.giveUps().giveUp(null, "", "test", false)));
    }
  }

  private Async<?> keepOlder(Machine<Node> desk) {
    ledger.askedToKeepOlder(desk.cluster());
    return say(desk, "keep-older", at -> at.aftermath().questions().keepOlder("test"));
  }

  private boolean mayOpenIfUnchanged(Machine<Node> desk) {
    return holds(
        desk,
        at ->
            at.controller()
                .planRecovery()
                .map(plan -> plan.facts() != null && plan.facts().losses().openIfUnchanged() > 0));
  }

  private boolean isAskedToKeepOlder(Machine<Node> desk) {
    Predicate<GroupStatus> asks =
        status ->
            status.clusters().stream()
                .filter(each -> each.name().equals(desk.cluster()))
                .flatMap(each -> each.notes().stream())
                .anyMatch(note -> note.contains("--keep-older"));
    return desk.get().group().configuration().getRebuildsCount() > 0
        && holds(desk, at -> at.group().operator().status().map(asks::test));
  }

  private static boolean anyShard(Node node, Predicate<ShardState> test) {
    return node.shards().map().states().stream().anyMatch(test);
  }

  private boolean holds(Machine<Node> desk, Function<Node, Async<Boolean>> question) {
    Async<Boolean> answer = run(desk, at -> question.apply(at).orElse(false));
    return answer.isDone() && group.world().await(answer);
  }

  private Async<?> say(Machine<Node> desk, String name, Function<Node, Async<?>> command) {
    Async<Boolean> outcome = run(desk, at -> command.apply(at).map(_ -> true));
    if (outcome.succeeded()) {
      story.tell(
          "operator_" + name.replaceFirst(" .*", "").replace('-', '_'), name + " at " + desk);
    } else {
      Refusal refusal = outcome.refusal();
      story.refused(name + " at " + desk, refusal == null ? "no answer" : refusal.reason());
    }
    return outcome;
  }

  private <T> Async<T> run(Machine<Node> desk, Function<Node, Async<T>> command) {
    var outcome = new Async<T>();
    desk.submit(() -> Async.attempt(() -> command.apply(desk.get())).forwardTo(outcome));
    group.world().runWithin(ANSWER, outcome::isDone);
    return outcome;
  }
}
