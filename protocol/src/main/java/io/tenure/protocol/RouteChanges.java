package io.tenure.protocol;

import io.tenure.protocol.wire.Routes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Routes as changes to an earlier table. One host's loss is then a few dozen bytes. */
public final class RouteChanges {
  private RouteChanges() {}

  /**
   * The changes; or the next table whole, if it has other classes or its hosts in another order.
   */
  public static Routes between(Routes last, Routes next) {
    var changes =
        Routes.newBuilder().setPosition(next.getPosition()).setMostHosts(next.getMostHosts());
    changes.getChangesBuilder().setSince(last.getPosition());
    int[] forth = renumbering(last.getHostsList(), next.getHostsList());
    int[] back = renumbering(next.getHostsList(), last.getHostsList());
    IntStream.range(0, forth.length)
        .filter(at -> forth[at] < 0)
        .forEach(changes.getChangesBuilder()::addGone);
    for (int at = 0; at < back.length; at++) {
      if (back[at] < 0) {
        changes
            .addHosts(next.getHosts(at))
            .addRacks(next.getRacks(at))
            .getChangesBuilder()
            .addAdded(at);
      }
    }
    for (int type = 0; type < Math.min(last.getClassesCount(), next.getClassesCount()); type++) {
      Routes.ClassRoutes before = last.getClasses(type);
      Routes.ClassRoutes after = next.getClasses(type);
      var moved = changes.addClassesBuilder();
      for (int shard = 0;
          shard < Math.min(before.getPrimariesCount(), after.getPrimariesCount());
          shard++) {
        if (renumbered(before.getPrimaries(shard), forth) != after.getPrimaries(shard)) {
          moved.addShards(shard).addPrimaries(after.getPrimaries(shard));
        }
      }
    }
    Routes found = changes.build();
    return next.equals(apply(last, found)) ? found : next;
  }

  /** The next table; null if these are changes to some other table than the last. */
  public static @Nullable Routes apply(Routes last, Routes changes) {
    if (changes.getChanges().getSince() != last.getPosition()
        || changes.getClassesCount() != last.getClassesCount()) {
      return null;
    }
    try {
      var hosts = new ArrayList<>(last.getHostsList());
      var racks = new ArrayList<>(last.getRacksList());
      for (int at = changes.getChanges().getGoneCount() - 1; at >= 0; at--) {
        hosts.remove(changes.getChanges().getGone(at));
        racks.remove(/* index */ changes.getChanges().getGone(at));
      }
      for (int at = 0; at < changes.getChanges().getAddedCount(); at++) {
        hosts.add(changes.getChanges().getAdded(at), changes.getHosts(at));
        racks.add(changes.getChanges().getAdded(at), changes.getRacks(at));
      }
      var next =
          Routes.newBuilder()
              .setPosition(changes.getPosition())
              .setMostHosts(changes.getMostHosts())
              .addAllHosts(hosts)
              .addAllRacks(racks);
      int[] forth = renumbering(last.getHostsList(), hosts);
      for (int type = 0; type < last.getClassesCount(); type++) {
        var shards = next.addClassesBuilder().setClassName(last.getClasses(type).getClassName());
        last.getClasses(type)
            .getPrimariesList()
            .forEach(host -> shards.addPrimaries(renumbered(host, forth)));
        Routes.ClassRoutes moved = changes.getClasses(type);
        for (int at = 0; at < moved.getShardsCount(); at++) {
          shards.setPrimaries(moved.getShards(at), moved.getPrimaries(at));
        }
      }
      return next.build();
    } catch (IndexOutOfBoundsException misfit) {
      return null;
    }
  }

  /** For each of the first hosts, its index among the others, or -1. */
  private static int[] renumbering(List<String> hosts, List<String> others) {
    var indexes = new HashMap<String, Integer>();
    for (int at = 0; at < others.size(); at++) {
      indexes.put(others.get(at), at);
    }
    return hosts.stream().mapToInt(host -> indexes.getOrDefault(host, -1)).toArray();
  }

  private static int renumbered(int host, int[] renumbering) {
    return host < 0 ? -1 : renumbering[host];
  }
}
