package io.tenure.host.api.config;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.host.http.Call;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** {@code /v1/classes}. */
public final class ClassRoutes implements RouteSet {
  /** The classes of one version, by name, and the names of any that are closed. */
  public record Listing(
      long version, Map<String, ClassEntry> classes, @Nullable List<String> closed) {}

  /** {@code POST /v1/classes/NAME/close} and {@code reopen}. */
  public record Close(@Nullable Long after, @Nullable String comment, boolean dryRun)
      implements ChangeBodies.Body {}

  /**
   * The new configuration, and what its new or changed classes mean.
   *
   * @param placement for each cluster's replicas
   * @param unchanged no class differed, so no version was made and this is the present one
   */
  public record Applied(
      ConfigDocument configuration,
      List<ClassEffect> placement,
      ClassReview review,
      boolean unchanged) {}

  /**
   * {@code POST /v1/classes}.
   *
   * @param force true to apply a change that stops saves or lowers replicas
   */
  public record Apply(
      Map<String, ClassEntry> classes,
      @Nullable Boolean force,
      @Nullable Long after,
      @Nullable String comment,
      boolean dryRun)
      implements ChangeBodies.Body {
    ConfigChange change() {
      return new ConfigChange.ApplyClasses(ClassEntry.specs(classes));
    }

    /** Keeps a version that the operator named. */
    Apply withAfter(long version) {
      return new Apply(classes, force, after == null ? version : after, comment, dryRun);
    }
  }

  @Override
  public void addTo(Router router, Node node) {
    router
        .get(
            "/v1/classes",
            Role.READER,
            call -> node.group().operator().current().map(ClassRoutes::listing))
        .describe("listClasses", Listing.class, "Lists the classes");
    router
        .post("/v1/classes", Role.OPERATOR, Apply.class, (call, body) -> apply(node, call, body))
        .describe("applyClasses", Applied.class, "Creates or changes classes");
    router
        .post(
            "/v1/classes/{name}/close",
            Role.OPERATOR,
            Close.class,
            (call, body) -> close(node, call, body, true))
        .describe("closeClass", ConfigDocument.class, "Has a class grant and take nothing new");
    router
        .post(
            "/v1/classes/{name}/reopen",
            Role.OPERATOR,
            Close.class,
            (call, body) -> close(node, call, body, false))
        .describe("reopenClass", ConfigDocument.class, "Opens a closed class again");
  }

  private static Async<ConfigDocument> close(Node node, Call call, Close body, boolean closed) {
    return ConfigRoutes.answer(node, call, body, new ConfigChange.Close(call.path("name"), closed));
  }

  public static Listing listing(Configuration configuration) {
    var classes = new TreeMap<String, ClassEntry>();
    configuration
        .getClassesList()
        .forEach(type -> classes.put(type.getName(), ClassEntry.of(type)));
    List<String> closed =
        configuration.getClassesList().stream()
            .filter(ObjectClass::getClosed)
            .map(ObjectClass::getName)
            .toList();
    return new Listing(configuration.getVersion(), classes, closed.isEmpty() ? null : closed);
  }

  /** A dry run comes first either way, since it numbers the classes that the planner is shown. */
  private static Async<Applied> apply(Node node, Call call, Apply body) {
    var base = new Async<Configuration>();
    return node.group()
        .operator()
        .change(
            ConfigRoutes.request(call, body, body.change(), true),
            (present, _) -> {
              base.complete(present);
              return Async.DONE;
            })
        .then(planned -> base.then(present -> review(node, call, body, present, planned)));
  }

  private static Async<Applied> review(
      Node node, Call call, Apply body, Configuration present, ChangeOutcome planned) {
    ClassReview differences = ClassReview.of(listing(present).classes(), body.classes());
    if (differences.changes().isEmpty()) {
      var same = new ChangeOutcome(present, List.of(), List.of(), 0);
      var view = ConfigDocument.of(same, body.dryRun(), true);
      return Async.of(new Applied(view, List.of(), differences, true));
    }
    List<ObjectClass> changed =
        planned.configuration().getClassesList().stream()
            .filter(type -> !present.getClassesList().contains(type))
            .toList();
    return node.layout()
        .checkRules(changed)
        .then(
            remarks ->
                node.layout()
                    .reviewSaves(present, planned.configuration())
                    .then(
                        saves -> {
                          ClassReview review = differences.with(saves.harms(), remarks);
                          // The review holds only for the version that it was made against.
                          Apply reviewed = body.withAfter(present.getVersion());
                          return (body.dryRun()
                                  ? Async.of(planned)
                                  : make(node, call, reviewed, review))
                              .map(made -> ConfigRoutes.view(node.group(), made, body.dryRun()))
                              .map(view -> new Applied(view, saves.placement(), review, false));
                        }));
  }

  private static Async<ChangeOutcome> make(Node node, Call call, Apply body, ClassReview review) {
    ClassReview.requireHarmless(
        review.changes(), review.harms(), Boolean.TRUE.equals(body.force()));
    return node.group().operator().change(ConfigRoutes.request(call, body, body.change(), false));
  }
}
