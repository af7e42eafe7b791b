package io.tenure.host.monitor;

import io.tenure.core.Node;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterLoad;
import io.tenure.core.wire.ClusterLoadRequest;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers every cluster's load with one call to each, over connections that are open anyway. */
final class GroupMeter {
  /**
   * The answer to {@code GET /v1/load}.
   *
   * @param total null if no cluster is measured
   * @param clusters those that answered, and had a baseline to measure from
   * @param classes for each class, in the clusters that answered
   */
  record Report(@Nullable Load total, Map<String, Load> clusters, List<Size> classes) {}

  /**
   * A class in one cluster, as its hosts last counted it.
   *
   * @param uncounted the share of its shards that have yet to be counted where they now are. The
   *     figures are then scaled up from the rest
   */
  record Size(String className, String cluster, long objects, long bytes, double uncounted) {}

  private final Node node;
  private final Shared<Report> reports;

  GroupMeter(Node node) {
    this.node = node;
    reports = new Shared<>(node.ports().scheduler()::nowNanos, ClusterMeter.FRESH, this::gather);
  }

  Async<Report> report() {
    return reports.get();
  }

  private Async<Report> gather() {
    var latest = new TreeMap<String, Seat>();
    node.group().configuration().getSeatsList().forEach(s -> latest.put(s.getCluster(), s));
    var loads = new TreeMap<String, ClusterLoad>();
    return Async.all(latest.values().stream().map(seat -> ask(seat, loads)).toList())
        .map(_ -> summarize(loads));
  }

  private Async<Done> ask(Seat seat, Map<String, ClusterLoad> loads) {
    Address contact = node.group().contact(seat);
    if (contact == null || node.group().seemsDark(seat)) {
      return Async.DONE;
    }
    long timeoutNanos = ClusterMeter.LEADER_NANOS + node.group().roundTripNanos(seat);
    return node.messenger()
        .call(contact, ClusterLoadRequest.getDefaultInstance(), ClusterLoad.class, timeoutNanos)
        .handle(
            load -> {
              loads.put(seat.getCluster(), load);
              return Async.DONE;
            },
            _ -> Async.DONE);
  }

  private Report summarize(Map<String, ClusterLoad> loads) {
    var sizes = new ArrayList<Size>();
    for (ObjectClass type : node.group().configuration().getClassesList()) {
      loads.forEach(
          (name, load) ->
              load.getClassesList().stream()
                  .filter(count -> count.getTable() == type.getTable())
                  .forEach(
                      count ->
                          sizes.add(
                              new Size(
                                  type.getName(),
                                  name,
                                  count.getObjects(),
                                  count.getBytes(),
                                  (double) count.getUncounted() / count.getShards()))));
    }
    loads.values().removeIf(load -> !Load.isMeasured(load));
    var clusters = new TreeMap<String, Load>();
    loads.forEach((name, load) -> clusters.put(name, Load.of(List.of(load))));
    return new Report(loads.isEmpty() ? null : Load.of(loads.values()), clusters, sizes);
  }
}
