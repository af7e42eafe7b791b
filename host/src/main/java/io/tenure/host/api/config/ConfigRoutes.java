package io.tenure.host.api.config;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Objects;

/** {@code /v1/config}. */
public final class ConfigRoutes implements RouteSet {
  @Override
  public void addTo(Router router, Node node) {
    GroupMember group = node.group();
    router
        .get(
            "/v1/config",
            Role.ANYONE,
            call ->
                group.operator().current().map(held -> ConfigDocument.of(held, group.settled())))
        .describe("config", ConfigDocument.class, "Shows the configuration");
    router
        .get(
            "/v1/config/history",
            Role.READER,
            call ->
                group
                    .operator()
                    .current()
                    .map(held -> ConfigDocument.history(held, group.settled())))
        .describe(
            "configHistory", ConfigDocument.History.class, "Lists the configuration's versions");
    router
        .get("/v1/config/status", Role.OPERATOR, call -> group.operator().status())
        .describe("configStatus", GroupStatus.class, "Shows how far the configuration has spread");
    router
        .post(
            "/v1/config",
            Role.OPERATOR,
            ChangeBodies.Inject.class,
            (call, body) -> answer(node, call, body, injection(body)))
        .describe("injectConfig", ConfigDocument.class, "Sets which clusters are joined");
    router
        .post(
            "/v1/config/add",
            Role.OPERATOR,
            ChangeBodies.Add.class,
            (call, body) -> answer(node, call, body, new ConfigChange.Add(body.clusters())))
        .describe("addClusters", ConfigDocument.class, "Joins clusters");
    router
        .post(
            "/v1/config/retire",
            Role.OPERATOR,
            ChangeBodies.Retire.class,
            (call, body) ->
                answer(
                    node,
                    call,
                    body,
                    new ConfigChange.Retire(body.clusters(), body.strand(), body.heir())))
        .describe("retireClusters", ConfigDocument.class, "Retires clusters");
    router
        .post(
            "/v1/config/abandon",
            Role.OPERATOR,
            ChangeBodies.Abandon.class,
            (call, body) -> answer(node, call, body, new ConfigChange.Abandon(body.cluster())))
        .describe("abandonCluster", ConfigDocument.class, "Abandons a retired cluster's objects");
    router
        .post(
            "/v1/config/give-up",
            Role.OPERATOR,
            ChangeBodies.GiveUp.class,
            (call, body) -> giveUp(node, call, body))
        .describe("giveUp", ConfigDocument.class, "Gives up lost shards or records");
  }

  private static Async<ConfigDocument> giveUp(Node node, Call call, ChangeBodies.GiveUp body) {
    String own = node.ports().self().cluster();
    if (!own.equals(body.cluster())) {
      throw new Refusal(
          ErrorCode.INVALID,
          "this host is of cluster %s; only a host of %s knows which shards that has lost"
              .formatted(own, body.cluster()));
    }
    return node.aftermath()
        .salvage()
        .requireNoneLeft(Boolean.TRUE.equals(body.force()))
        .then(
            _ ->
                node.giveUps().giveUp(body.after(), comment(body), call.principal(), body.dryRun()))
        .map(outcome -> view(node.group(), outcome, body.dryRun()));
  }

  private static String comment(ChangeBodies.Body body) {
    return Objects.requireNonNullElse(body.comment(), "");
  }

  static ChangeRequest request(
      Call call, ChangeBodies.Body body, ConfigChange change, boolean dryRun) {
    return new ChangeRequest(change, body.after(), comment(body), call.principal(), dryRun);
  }

  static ConfigDocument view(GroupMember group, ChangeOutcome outcome, boolean dryRun) {
    return ConfigDocument.of(outcome, dryRun, !dryRun && group.settled());
  }

  static Async<ConfigDocument> answer(
      Node node, Call call, ChangeBodies.Body body, ConfigChange change) {
    return node.group()
        .operator()
        .change(
            request(call, body, change, body.dryRun()),
            (present, planned) ->
                Boolean.TRUE.equals(body.force())
                    ? Async.DONE
                    : requireSavesGoOn(node, present, planned))
        .map(outcome -> view(node.group(), outcome, body.dryRun()));
  }

  private static Async<Done> requireSavesGoOn(
      Node node, Configuration present, Configuration planned) {
    String summary = planned.getHistoryList().getLast().getSummary();
    return node.layout()
        .reviewSaves(present, planned)
        .map(
            saves -> {
              ClassReview.requireHarmless(List.of(summary), saves.harms(), false);
              return Done.DONE;
            });
  }

  private static ConfigChange injection(ChangeBodies.Inject body) {
    if (body.classes() == null) {
      return new ConfigChange.Inject(body.clusters(), body.strand(), body.heir());
    }
    if (body.after() != 0) {
      throw new Refusal(
          ErrorCode.INVALID, "classes go with the first configuration only; POST /v1/classes");
    }
    return new ConfigChange.Found(body.clusters(), ClassEntry.specs(body.classes()));
  }
}
