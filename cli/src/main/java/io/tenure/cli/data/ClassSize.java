package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.host.api.config.ClassRoutes;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/**
 * How many objects of a class one cluster has.
 *
 * @param bytes of their states, once each
 */
public record ClassSize(String className, String cluster, long objects, long bytes) {
  /** Reads every object, as an export does, so pointers and copies are not counted. */
  public static List<ClassSize> ofAll(HostClient host, Consumer<String> progress) {
    var sizes = new ArrayList<ClassSize>();
    var ticker = new Ticker(progress);
    for (String name : host.get("/v1/classes", ClassRoutes.Listing.class).classes().keySet()) {
      var byCluster = new ConcurrentSkipListMap<String, ClassSize>();
      var census =
          new Census(
              host,
              name,
              true,
              object -> {
                int bytes =
                    Base64.getDecoder().decode(Objects.requireNonNull(object.state())).length;
                var one = new ClassSize(name, Objects.requireNonNull(object.home()), 1, bytes);
                byCluster.merge(one.cluster, one, ClassSize::plus);
              });
      census.run(line -> ticker.accept(name + ": " + line));
      sizes.add(
          byCluster.values().stream().reduce(new ClassSize(name, "all", 0, 0), ClassSize::plus));
      sizes.addAll(byCluster.values());
    }
    return sizes;
  }

  public static String table(List<ClassSize> sizes) {
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLASS", "CLUSTER", "OBJECTS", "BYTES"));
    sizes.forEach(
        each -> rows.add(List.of(each.className, each.cluster, each.objects, each.bytes)));
    return Output.table(rows);
  }

  private ClassSize plus(ClassSize other) {
    return new ClassSize(className, cluster, objects + other.objects, bytes + other.bytes);
  }
}
