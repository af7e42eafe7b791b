package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.gateway.Caller;
import io.tenure.core.layout.StopCheck;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * An operator's script that asks any host amid the faults, holds its verdicts against what is so,
 * and at once stops a host that is called safe to stop.
 */
final class Inquirer implements Caller {
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private final BooleanSupplier tooLate;

  Inquirer(SimGroup group, Dice dice, Plan plan, BooleanSupplier tooLate) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
    this.tooLate = tooLate;
  }

  void start() {
    world.after(
        dice.millis(50, 2000),
        () -> {
          if (!tooLate.getAsBoolean()) {
            List<Machine<Node>> hosts = group.hosts(dice.pick(group.clusters()));
            askIfSafe(dice.pick(hosts), dice.pick(hosts));
            hosts.forEach(this::askForAClass);
            start();
          }
        });
  }

  @Override
  public String principal() {
    return "";
  }

  @Override
  public boolean tellWanted(Tenancy tenancy) {
    return false;
  }

  /** The class is as old as the group, and the call is of no session. */
  private void askForAClass(Machine<Node> host) {
    var read =
        Request.newBuilder()
            .setRead(Hold.newBuilder().setClassName(SimGroup.INVENTORY.name()).setId("x"))
            .build();
    host.submit(
        () ->
            host.get()
                .gateway()
                .handle(this, read)
                .whenDone(
                    answer -> {
                      if (answer.getFailure().getCode() == ErrorCode.NOT_JOINED
                          && wasAlwaysJoined(host)) {
                        throw new BrokenInvariant(
                            "DENIALS_ARE_TRUE", host + " calls its cluster not joined");
                      }
                    },
                    never -> {}));
  }

  private boolean wasAlwaysJoined(Machine<Node> host) {
    return group.configurations().decided().stream()
        .filter(each -> each.getVersion() > 0)
        .allMatch(each -> ConfigurationWatch.joined(each).contains(host.cluster()));
  }

  private void askIfSafe(Machine<Node> asked, Machine<Node> target) {
    Map<ShardId, ShardState> before = latestMap(target.cluster());
    List<Long> running =
        group.hosts().stream()
            .filter(Machine::running)
            .map(host -> host.get().ports().self().incarnation())
            .toList();
    asked.submit(
        () ->
            Async.attempt(() -> asked.get().layout().safeToStop(target.name()))
                .whenDone(
                    verdict -> {
                      if (verdict.safe()) {
                        world.count("operator_told_safe");
                        requireCopiesElsewhere(
                            verdict, before, latestMap(target.cluster()), running);
                        world.after(Duration.ZERO, () -> stopForAWhile(target));
                      }
                    },
                    refusal -> {}));
  }

  /** Judges the shards whose term did not change meanwhile, by the processes that ran at first. */
  private void requireCopiesElsewhere(
      StopCheck verdict,
      Map<ShardId, ShardState> before,
      Map<ShardId, ShardState> after,
      List<Long> running) {
    before.forEach(
        (id, shard) -> {
          if (!shard.equals(after.get(id))
              || !shard.getCompleteList().containsAll(verdict.hosts())) {
            return;
          }
          long elsewhere =
              shard.getOpen().getMembersList().stream()
                  .filter(member -> running.contains(member.getIncarnation()))
                  .map(ShardMember::getHost)
                  .filter(
                      host ->
                          shard.getCompleteList().contains(host) && !verdict.hosts().contains(host))
                  .count();
          // The directory and the other classes may be about to have fewer replicas.
          boolean fixedAtThree = id.table() == escrowTable();
          if (elsewhere < (fixedAtThree ? 2 : 1) || verdict.replicas() == 0) {
            throw new BrokenInvariant(
                "SAFE_MEANS_SAFE",
                "%s, but shard %s has %d other complete copies on running hosts"
                    .formatted(verdict, id, elsewhere));
          }
        });
  }

  private int escrowTable() {
    return group.configurations().latest().getClassesList().stream()
        .filter(type -> type.getName().equals(SimGroup.ESCROW.name()))
        .findAny()
        .orElseThrow()
        .getTable();
  }

  /** Only where faults may cost owners their objects anyway. */
  private void stopForAWhile(Machine<Node> target) {
    if (plan.allows(Trouble.KILL)
        && plan.exposed().contains(target.cluster())
        && !tooLate.getAsBoolean()
        && target.running()
        && dice.oneIn(4)) {
      world.trace().note("an operator stops " + target + ", which is called safe to stop");
      target.kill();
      world.after(dice.millis(100, 5000), target::start);
    }
  }

  private Map<ShardId, ShardState> latestMap(String cluster) {
    var map = new LinkedHashMap<ShardId, ShardState>();
    group.hosts(cluster).stream()
        .filter(Machine::running)
        .map(Machine::get)
        .max(Comparator.comparingLong(node -> node.controller().position()))
        .ifPresent(
            node ->
                node.shards()
                    .map()
                    .states()
                    .forEach(shard -> map.put(ShardId.of(shard.getPlacement()), shard)));
    return map;
  }
}
