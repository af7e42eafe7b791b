package io.tenure.host.api;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.OperatorsWord;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.layout.RebuildQuestions;
import io.tenure.core.record.Epochs;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Forming this host's cluster, looking at it, and recovering it. */
public final class ClusterRoutes implements RouteSet {
  /** The body of {@code POST /v1/cluster/init}. */
  public record Init(@Nullable Integer shards) {}

  /**
   * The body of {@code POST /v1/cluster/recover}: the parts of the plan that were agreed to, and
   * each {@link RecoveryOption}. One that is not given is not sent, as an older host refuses fields
   * that it does not know.
   */
  public record Recover(
      List<String> lost,
      boolean rebuild,
      @JsonInclude(NON_DEFAULT) boolean gather,
      @JsonInclude(NON_DEFAULT) boolean unchanged,
      @JsonInclude(NON_DEFAULT) boolean switchedOff,
      @JsonInclude(NON_DEFAULT) boolean putBack,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer aboveEra) {
    private RecoveryOption[] options() {
      return Stream.of(RecoveryOption.values())
          .filter(
              option ->
                  switch (option) {
                    case GATHER -> gather;
                    case UNCHANGED -> unchanged;
                    case SWITCHED_OFF -> switchedOff;
                    case PUT_BACK -> putBack;
                  })
          .toArray(RecoveryOption[]::new);
    }
  }

  /** The body of {@code POST /v1/cluster/resume}, and its answer. */
  public record Resume(List<String> without) {}

  /** The body of a call that only gives an operator's word. */
  public record Consent() {}

  /**
   * The answer to {@code POST /v1/cluster/keep-older} or {@code unchanged}: the configuration that
   * says so.
   */
  public record Kept(long version, String summary, @Nullable List<String> lost) {
    private static Kept of(ChangeOutcome outcome) {
      return new Kept(outcome.configuration().getVersion(), outcome.summary(), outcome.lost());
    }
  }

  /** The answer to {@code POST /v1/cluster/ignore-silent}: those that did not answer. */
  public record Ignored(List<String> clusters) {}

  /** The answer to {@code POST /v1/cluster/current}: the configuration that it goes on with. */
  public record Current(long version) {}

  /** The answer to {@code POST /v1/clusters/current}: those that were waiting. */
  public record Told(List<String> clusters) {}

  @Override
  public void addTo(Router router, Node node) {
    ClusterController controller = node.controller();
    OperatorsWord coldStart = node.group().coldStart();
    router
        .get("/v1/cluster", Role.OPERATOR, call -> Async.of(controller.status()))
        .describe(
            "cluster", ClusterController.Status.class, "Shows this cluster's controller and hosts");
    router
        .post(
            "/v1/cluster/init",
            Role.OPERATOR,
            Init.class,
            (call, body) -> controller.init(body.shards()))
        .describe(
            "initCluster", ClusterController.Formed.class, "Forms a cluster from running hosts");
    router
        .get(
            "/v1/cluster/recover",
            Role.OPERATOR,
            call -> controller.planRecovery().map(plan -> plan.withColdStart(coldStart.question())))
        .describe(
            "planRecovery", ClusterController.RecoveryPlan.class, "Shows what a recovery would do");
    router
        .post(
            "/v1/cluster/recover",
            Role.OPERATOR,
            Recover.class,
            (call, body) ->
                check(node, body)
                    .then(
                        _ ->
                            controller.recover(
                                body.lost(),
                                body.rebuild(),
                                requireNonNullElse(body.aboveEra(), 0),
                                body.options())))
        .describe(
            "recover",
            ClusterController.RecoveryPlan.class,
            "Recovers a cluster that has lost hosts for good");
    router
        .post(
            "/v1/cluster/resume",
            Role.OPERATOR,
            Resume.class,
            (call, body) -> controller.resumeWithout(body.without()).map(_ -> body))
        .describe(
            "resumeWithout", Resume.class, "Has a restarted majority of the voters go on alone");
    RebuildQuestions questions = node.aftermath().questions();
    router
        .post(
            "/v1/cluster/switched-off",
            Role.OPERATOR,
            Consent.class,
            (call, body) -> questions.switchedOff().map(_ -> body))
        .describe("switchedOff", Consent.class, "Says that the lost hosts are switched off");
    router
        .post(
            "/v1/cluster/unchanged",
            Role.OPERATOR,
            Consent.class,
            (call, body) -> questions.unchanged(call.principal()).map(Kept::of))
        .describe("unchanged", Kept.class, "Says that the lost hosts did no work alone");
    router
        .post(
            "/v1/cluster/keep-older",
            Role.OPERATOR,
            Consent.class,
            (call, body) -> questions.keepOlder(call.principal()).map(Kept::of))
        .describe("keepOlder", Kept.class, "Serves copies that may be older");
    router
        .post(
            "/v1/cluster/ignore-silent",
            Role.OPERATOR,
            Consent.class,
            (call, body) -> node.group().ignoreSilentClusters().map(Ignored::new))
        .describe("ignoreSilent", Ignored.class, "Goes on without the clusters that do not answer");
    router
        .post(
            "/v1/cluster/current",
            Role.OPERATOR,
            Consent.class,
            (call, body) ->
                coldStart
                    .declareCurrent()
                    .map(_ -> new Current(node.group().configuration().getVersion())))
        .describe(
            "confirmCurrent", Current.class, "Says that this cluster's disks were not put back");
    router
        .post(
            "/v1/clusters/current",
            Role.OPERATOR,
            Consent.class,
            (call, body) -> coldStart.declareAllCurrent().map(Told::new))
        .describe("confirmAllCurrent", Told.class, "Says the same of every cluster that waits");
  }

  private static Async<Done> check(Node node, Recover body) {
    OperatorsWord coldStart = node.group().coldStart();
    Integer era = body.aboveEra();
    // Each cluster that is put back begins one.
    int most =
        Epochs.eraOf(Epochs.generationOf(Long.MAX_VALUE))
            - Seats.joined(node.group().configuration()).size();
    if (era != null && (!body.putBack() || era < 0 || era > most)) {
      throw new Refusal(
          ErrorCode.INVALID, "--above-era goes with --put-back, and must be from 0 to " + most);
    }
    // A rebuild ends all doubt about the disks, and gathering asks nothing about them.
    if (body.gather() && !body.putBack() && !node.controller().isLeftBehind()) {
      return node.group()
          .disksChecked()
          .recover(
              doubt -> {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    "nothing was changed, as the cluster's disks are in doubt; first see `tenure cluster recover`");
              })
          .then(_ -> node.aftermath().salvage().requireGroupInReach());
    }
    boolean gathers =
        body.gather() || (body.putBack() && !body.rebuild() && node.controller().leader() != null);
    // A cluster that waits can stop nothing more, and could not vote on the guard's way out.
    return (gathers && !coldStart.isAwaited()
            ? node.aftermath().salvage().requireGroupInReach()
            : Async.DONE)
        .then(_ -> body.putBack() && era == null ? coldStart.requireEraKnown() : Async.DONE);
  }
}
