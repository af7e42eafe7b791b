package io.tenure.cli.apply;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.tenure.cli.HostClient;
import io.tenure.cli.apply.Plan.Retirement;
import io.tenure.cli.cluster.Forming;
import io.tenure.core.controller.ClusterController;
import io.tenure.host.api.config.ChangeBodies;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a plan is made of. Each change names the version that it follows, so it cannot
 * overwrite another operator's, or be made twice.
 *
 * @param contact takes the changes
 */
record Steps(
    GroupFile file,
    Map<String, HostClient> clients,
    HostClient contact,
    Waits waits,
    String comment,
    @Nullable Boolean force,
    boolean strand) {

  ClusterController.Status look(String cluster) {
    return waits.answer(() -> at(cluster).get("/v1/cluster", ClusterController.Status.class));
  }

  /** Also forms those that are not formed, so a dry run must name none such. */
  ConfigDocument add(List<String> clusters, long after, boolean dryRun) {
    for (String name : clusters) {
      GroupFile.Cluster wanted = file.cluster(name);
      waits.until(() -> Forming.obstacle(at(name), name, wanted.leastHosts(), wanted.shards()));
    }
    var sizes =
        clusters.stream().collect(toMap(name -> name, name -> file.cluster(name).leastHosts()));
    waits.until(() -> Forming.unheardOf(contact, sizes));
    return after == 0
        ? change(
            "/v1/config",
            new ChangeBodies.Inject(clusters, 0L, comment, false, null, null, null, dryRun))
        : change("/v1/config/add", new ChangeBodies.Add(clusters, after, comment, force, dryRun));
  }

  void awaitServing(List<String> clusters) {
    clusters.forEach(name -> waits.answer(() -> at(name).get("/health", Map.class)));
  }

  ClassRoutes.Listing presentClasses() {
    return waits.answer(() -> contact.get("/v1/classes", ClassRoutes.Listing.class));
  }

  Status status() {
    return waits.answer(() -> contact.get("/v1/status", Status.class));
  }

  ClassRoutes.Applied applyClasses(Map<String, ClassEntry> classes, long after, boolean dryRun) {
    var body = new ClassRoutes.Apply(classes, force, after, comment, dryRun);
    return waits.answer(() -> contact.post("/v1/classes", body, ClassRoutes.Applied.class));
  }

  ConfigDocument retire(Retirement retirement, long after, boolean dryRun) {
    return waits.answer(() -> postRetirement(retirement, after, dryRun));
  }

  ConfigDocument tryRetiringOnce(Retirement retirement, long after) {
    return postRetirement(retirement, after, true);
  }

  private ConfigDocument postRetirement(Retirement retirement, long after, boolean dryRun) {
    var body =
        new ChangeBodies.Retire(
            retirement.clusters(), after, comment, strand, retirement.heir(), force, dryRun);
    return contact.post("/v1/config/retire", body, ConfigDocument.class);
  }

  private ConfigDocument change(String path, ChangeBodies.Body body) {
    return waits.answer(() -> contact.post(path, body, ConfigDocument.class));
  }

  private HostClient at(String cluster) {
    return requireNonNull(clients.get(cluster));
  }
}
