package io.tenure.host.api.config;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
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
  /** The classes of one version, by name. */
  public record Listing(long version, Map<String, ClassEntry> classes) {}

  /**
   * The new configuration, and what its new or changed classes mean.
   *
   * @param placement for each cluster's replicas
   */
  public record Applied(
      ConfigDocument configuration, List<ClassEffect> placement, ClassReview review) {}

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
            Role.OPERATOR,
            call -> node.group().operator().current().map(ClassRoutes::listing))
        .describe("listClasses", Listing.class, "Lists the classes");
    router
        .post("/v1/classes", Role.OPERATOR, Apply.class, (call, body) -> apply(node, call, body))
        .describe("applyClasses", Applied.class, "Creates or changes classes");
  }

  public static Listing listing(Configuration configuration) {
    var classes = new TreeMap<String, ClassEntry>();
    configuration
        .getClassesList()
        .forEach(type -> classes.put(type.getName(), ClassEntry.of(type)));
    return new Listing(configuration.getVersion(), classes);
  }

  /** A dry run comes first either way, since it numbers the classes that the planner is shown. */
  private static Async<Applied> apply(Node node, Call call, Apply body) {
    var change = new ConfigChange.ApplyClasses(ClassEntry.specs(body.classes()));
    var operator = node.group().operator();
    return operator
        .change(ConfigRoutes.request(call, body, change, true))
        .then(
            planned -> {
              Configuration present = node.group().configuration();
              return ClassReviewer.review(
                      node.layout(), present, planned.configuration(), body.classes())
                  .then(
                      found -> {
                        Async<ChangeOutcome> outcome = Async.of(planned);
                        if (!body.dryRun()) {
                          found.review().requireHarmless(Boolean.TRUE.equals(body.force()));
                          // The review holds only for the version that it was made against.
                          var reviewed = body.withAfter(present.getVersion());
                          outcome =
                              operator.change(ConfigRoutes.request(call, reviewed, change, false));
                        }
                        return outcome
                            .map(made -> ConfigRoutes.view(node.group(), made, body.dryRun()))
                            .map(view -> new Applied(view, found.placement(), found.review()));
                      });
            });
  }
}
