package io.tenure.host.api.config;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.Change;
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

/** {@code /v1/classes}. */
public final class ClassRoutes implements RouteSet {
  /** The classes of one version, by name. */
  public record Listing(long version, Map<String, ClassEntry> classes) {}

  /**
   * The new configuration, and what its new or changed classes mean for each cluster's replicas.
   */
  public record Applied(ConfigView configuration, List<ClassEffect> placement) {}

  @Override
  public void addTo(Router router, Node node) {
    router.get(
        "/v1/classes",
        Role.OPERATOR,
        call -> node.group().operator().current().map(ClassRoutes::listing));
    router.post(
        "/v1/classes",
        Role.OPERATOR,
        ChangeBodies.Classes.class,
        (call, body) -> apply(node, call, body));
  }

  private static Listing listing(Configuration configuration) {
    var classes = new TreeMap<String, ClassEntry>();
    configuration
        .getClassesList()
        .forEach(type -> classes.put(type.getName(), ClassEntry.of(type)));
    return new Listing(configuration.getVersion(), classes);
  }

  /** A dry run comes first either way, since it numbers the classes that the planner is shown. */
  private static Async<Applied> apply(Node node, Call call, ChangeBodies.Classes body) {
    var change = new Change.ApplyClasses(ClassEntry.specs(body.classes()));
    var operator = node.group().operator();
    return operator
        .change(ConfigRoutes.request(call, body, change, true))
        .then(
            planned ->
                preview(node, planned)
                    .then(
                        placement ->
                            (body.dryRun()
                                    ? Async.of(planned)
                                    : operator.change(
                                        ConfigRoutes.request(call, body, change, false)))
                                .map(made -> ConfigRoutes.view(node.group(), made, body.dryRun()))
                                .map(view -> new Applied(view, placement))));
  }

  private static Async<List<ClassEffect>> preview(Node node, ChangeOutcome planned) {
    List<ObjectClass> present = node.group().configuration().getClassesList();
    List<ObjectClass> changed =
        planned.configuration().getClassesList().stream()
            .filter(type -> !present.contains(type))
            .toList();
    return node.layout().requireKnownTags(changed).then(known -> node.layout().preview(changed));
  }
}
