package io.tenure.host.api.config;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.Change;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Objects;

/** {@code /v1/config}. */
public final class ConfigRoutes implements RouteSet {
  @Override
  public void addTo(Router router, Node node) {
    GroupMember group = node.group();
    router.get(
        "/v1/config",
        Role.ANYONE,
        call -> group.operator().current().map(held -> ConfigDocument.of(held, group.settled())));
    router.get(
        "/v1/config/history",
        Role.OPERATOR,
        call ->
            group.operator().current().map(held -> ConfigDocument.history(held, group.settled())));
    router.get("/v1/config/status", Role.OPERATOR, call -> group.operator().status());
    router.post(
        "/v1/config",
        Role.OPERATOR,
        ChangeBodies.Inject.class,
        (call, body) -> answer(group, call, body, injection(body)));
    router.post(
        "/v1/config/add",
        Role.OPERATOR,
        ChangeBodies.Add.class,
        (call, body) -> answer(group, call, body, new Change.Add(body.clusters())));
    router.post(
        "/v1/config/retire",
        Role.OPERATOR,
        ChangeBodies.Retire.class,
        (call, body) ->
            answer(
                group, call, body, new Change.Retire(body.clusters(), body.strand(), body.heir())));
    router.post(
        "/v1/config/abandon",
        Role.OPERATOR,
        ChangeBodies.Abandon.class,
        (call, body) -> answer(group, call, body, new Change.Abandon(body.cluster())));
    router.post(
        "/v1/config/give-up",
        Role.OPERATOR,
        ChangeBodies.Abandon.class,
        (call, body) -> answer(group, call, body, givingUp(node, body.cluster())));
  }

  private static Change givingUp(Node node, String cluster) {
    Change.GiveUp change = node.layout().givingUpLostShards();
    if (!change.cluster().equals(cluster)) {
      throw new Refusal(
          ErrorCode.INVALID,
          "this host is of cluster %s; only a host of %s knows which shards that has lost"
              .formatted(change.cluster(), cluster));
    }
    // An earlier release would take an emptied shard's word that its objects never existed.
    if (!node.group().groupRuns(Release.V0_3)) {
      throw new Refusal(
          ErrorCode.CHANGE_PENDING,
          "shards can be given up only once every host of the group runs release 0.3 or later");
    }
    return change;
  }

  static ChangeRequest request(Call call, ChangeBodies.Body body, Change change, boolean dryRun) {
    String comment = Objects.requireNonNullElse(body.comment(), "");
    return new ChangeRequest(change, body.after(), comment, call.principal(), dryRun);
  }

  static ConfigDocument view(GroupMember group, ChangeOutcome outcome, boolean dryRun) {
    return ConfigDocument.of(outcome, dryRun, !dryRun && group.settled());
  }

  private static Async<ConfigDocument> answer(
      GroupMember group, Call call, ChangeBodies.Body body, Change change) {
    return group
        .operator()
        .change(request(call, body, change, body.dryRun()))
        .map(outcome -> view(group, outcome, body.dryRun()));
  }

  private static Change injection(ChangeBodies.Inject body) {
    if (body.classes() == null) {
      return new Change.Inject(body.clusters(), body.strand(), body.heir());
    }
    if (body.after() != 0) {
      throw new Refusal(
          ErrorCode.INVALID, "classes go with the first configuration only; POST /v1/classes");
    }
    return new Change.Found(body.clusters(), ClassEntry.specs(body.classes()));
  }
}
