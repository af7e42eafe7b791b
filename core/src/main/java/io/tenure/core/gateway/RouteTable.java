package io.tenure.core.gateway;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ObjectClass;
import io.tenure.protocol.wire.Routes;
import java.util.HashMap;
import java.util.Map;

/** Tells clients where each shard's primary is, so that they can skip the forwarding hop. */
final class RouteTable {
  private final Views views;
  private final Shards shards;
  private Routes routes = Routes.getDefaultInstance();
  // By table, what the routes say of its class.
  private final Map<Integer, Routes.ClassRoutes> built = new HashMap<>();
  private long position = -1;
  private long version;

  RouteTable(Views views, Shards shards) {
    this.views = views;
    this.shards = shards;
  }

  /** Built once for each change, since every client asks after one. */
  Routes current() {
    if (position != views.current().position()
        || version != views.current().group().configuration().getVersion()) {
      position = views.current().position();
      version = views.current().group().configuration().getVersion();
      routes = build();
    }
    return routes;
  }

  /** Told when a primary or a host differs from the table last built; a backup changes no route. */
  void onOutdated(Runnable listener) {
    views.onHostsChange(listener);
    views.onShardChange(
        shard -> {
          if (outdates(ShardId.unpack(shard))) {
            listener.run();
          }
        });
  }

  private boolean outdates(ShardId shard) {
    Routes.ClassRoutes told = built.get(shard.table());
    if (told == null || shard.index() >= told.getPrimariesCount()) {
      return shard.table() != ShardId.DIRECTORY;
    }
    int number = told.getPrimaries(shard.index());
    Address primary = shards.primaryAddress(shard);
    return primary == null
        ? number >= 0
        : number < 0 || !primary.text().equals(routes.getHosts(number));
  }

  private Routes build() {
    var table = Routes.newBuilder().setPosition(position);
    var numbers = new HashMap<Address, Integer>();
    var racks = new HashMap<String, Integer>();
    for (Roster.Host host : views.current().hosts().hosts()) {
      if (host.up()) {
        numbers.put(host.peer().address(), table.getHostsCount());
        table.addHosts(host.peer().address().text());
        table.addRacks(racks.computeIfAbsent(host.rack(), _ -> racks.size()));
      }
    }
    for (ObjectClass objectClass : views.current().group().configuration().getClassesList()) {
      var primaries = table.addClassesBuilder().setClassName(objectClass.getName());
      for (int index = 0; index < views.current().shardCount(); index++) {
        Address primary = shards.primaryAddress(new ShardId(objectClass.getTable(), index));
        primaries.addPrimaries(primary == null ? -1 : numbers.getOrDefault(primary, -1));
      }
      built.put(objectClass.getTable(), primaries.build());
    }
    return table.build();
  }
}
