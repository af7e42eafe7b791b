package io.tenure.core.layout;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.RebuildFacts;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardMap;
import io.tenure.protocol.wire.ErrorCode;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;

/**
 * Keeps the commands for lost shards from being used when they would do needless harm.
 *
 * @param reopening whether an operator has ended a doubt that the shard map still has
 */
public record GiveUpGuard(
    String cluster,
    GroupMember group,
    ShardMap map,
    RebuildQuestions questions,
    BooleanSupplier reopening) {

  /**
   * Refuses a gathering while a joined cluster is dark or waits. The rebuilt cluster would serve
   * nothing without that one's answers, and by abstaining it could cost the others their standing.
   */
  public Async<Done> requireGroupInReach() {
    return group
        .operator()
        .idleOthers()
        .map(
            idle -> {
              if (!idle.isEmpty()) {
                var why = new StringJoiner("; ");
                idle.forEach((name, reason) -> why.add(name + " " + reason));
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    ("nothing was changed: gathering needs every joined cluster, and without %s it could stop the whole group."
                            + " First bring back what is idle, or `tenure config retire` it: %s")
                        .formatted(String.join(", ", idle.keySet()), why));
              }
              return Done.DONE;
            });
  }

  /**
   * Refuses a give-up, and names the step, while one that loses nothing may bring a lost shard
   * back.
   *
   * @param force the operator has tried those steps, or cannot take them
   */
  public Async<Done> requireNoneLeft(boolean force) {
    return map.catchUp()
        .handle(
            _ -> judge(questions.facts(), force),
            refusal ->
                notYet(
                    "only the cluster's controller knows which shards are lost: "
                        + refusal.reason()));
  }

  private Async<Done> judge(RebuildFacts facts, boolean force) {
    if (reopening.getAsBoolean()) {
      return notYet(
          "nothing was given up, as lost shards are about to reopen; see `tenure status`, and try again if any stay lost");
    }
    if (!force && facts.losses().openIfUnchanged() > 0) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          ("nothing was given up: `tenure cluster recover --unchanged` may open %d of the lost shards with every write."
                  + " Run `tenure cluster recover` and answer its question. Only if the answer is no, repeat this with --force")
              .formatted(facts.losses().openIfUnchanged()));
    }
    if (!force && facts.losses().gatherable() > 0) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          ("nothing was given up: `tenure cluster recover --gather` may bring back %d of the lost shards with every write."
                  + " Run that once. Only if they stay lost, repeat this with --force")
              .formatted(facts.losses().gatherable()));
    }
    return Async.DONE;
  }

  private static Async<Done> notYet(String why) {
    return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, why, 1_000));
  }
}
