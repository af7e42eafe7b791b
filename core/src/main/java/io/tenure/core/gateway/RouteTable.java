package io.tenure.core.gateway;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.ClusterView;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.Routes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells clients where each shard's primary is, so that they can skip the forwarding hop. */
final class RouteTable {
  /** Three quarters of what a port takes. The rest is for clients that come and go. */
  private static final int CONNECTIONS_PER_HOST = 12_288;

  /** Sessions are counted in such steps, so that logins seldom change the routes. */
  private static final int SESSIONS_STEP = 4_096;

  /** As many as a client watches for routes. */
  private static final int LEAST_HOSTS = 3;

  private final Views views;
  private final Shards shards;
  private final Map<String, Integer> racks = new HashMap<>();
  // By table, what the routes say of its class.
  private final Map<Integer, Routes.ClassRoutes> built = new HashMap<>();
  private Routes routes = Routes.getDefaultInstance();
  private Runnable listener = () -> {};
  private boolean outdated = true;

  RouteTable(Views views, Shards shards) {
    this.views = views;
    this.shards = shards;
    views.onChange(
        (last, next) -> {
          if (!next.hosts().equals(last.hosts()) || crowd(next) != crowd(last)) {
            outdate();
          } else if (next.group().configuration().getVersion()
              != last.group().configuration().getVersion()) {
            outdated = true;
          }
        });
    views.onShardChange(
        shard -> {
          if (outdates(ShardId.unpack(shard))) {
            outdate();
          }
        });
  }

  /** Built once for each change of a route, whose position it keeps while other commands pass. */
  Routes current() {
    if (outdated) {
      outdated = false;
      routes = build(views.current());
    }
    return routes;
  }

  /** Told when a primary or a host differs from the table last built; a backup changes no route. */
  void onOutdated(Runnable listener) {
    this.listener = listener;
  }

  private void outdate() {
    outdated = true;
    listener.run();
  }

  /** The sessions, or as many as could all be connected to every host if they are fewer. */
  private static int crowd(ClusterView view) {
    return Math.max(
        CONNECTIONS_PER_HOST, Math.ceilDiv(view.sessions().count(), SESSIONS_STEP) * SESSIONS_STEP);
  }

  private boolean outdates(ShardId shard) {
    Routes.ClassRoutes told = built.get(shard.table());
    if (told == null || shard.index() >= told.getPrimariesCount()) {
      return shard.table() != ShardId.DIRECTORY;
    }
    int number = told.getPrimaries(shard.index());
    Address primary = primaryOf(shard);
    return primary == null
        ? number >= 0
        : number < 0 || !primary.text().equals(routes.getHosts(number));
  }

  /**
   * None while a primary is handing over to another member. A client gives up its open calls once a
   * successor is named, and these are about to be answered.
   */
  private @Nullable Address primaryOf(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state != null && Terms.isHandingOver(state) ? null : shards.primaryAddress(shard);
  }

  private Routes build(ClusterView view) {
    var table = Routes.newBuilder().setPosition(view.position());
    var numbers = new HashMap<Address, Integer>();
    for (Roster.Host host : view.hosts().hosts()) {
      if (host.up()) {
        numbers.put(host.peer().address(), table.getHostsCount());
        table.addHosts(host.peer().address().text());
        table.addRacks(racks.computeIfAbsent(host.rack(), _ -> racks.size()));
      }
    }
    int most = Math.max(LEAST_HOSTS, table.getHostsCount() * CONNECTIONS_PER_HOST / crowd(view));
    table.setMostHosts(crowd(view) > CONNECTIONS_PER_HOST ? most : 0);
    for (ObjectClass objectClass : view.group().configuration().getClassesList()) {
      var primaries = table.addClassesBuilder().setClassName(objectClass.getName());
      for (int index = 0; index < view.shardCount(); index++) {
        Address primary = primaryOf(new ShardId(objectClass.getTable(), index));
        primaries.addPrimaries(primary == null ? -1 : numbers.getOrDefault(primary, -1));
      }
      built.put(objectClass.getTable(), primaries.build());
    }
    return table.build();
  }
}
