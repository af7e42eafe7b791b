package io.tenure.core.path;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The third hosts through which a peer might be reached. */
final class Ways {
  private static final int OTHER_CLUSTERS = 3;

  private final Ports ports;
  private final Neighbourhood around;
  private final Map<Address, Roster.Host> neighbours = new HashMap<>();
  private @Nullable Hosts neighboursOf;

  Ways(Ports ports, Neighbourhood around) {
    this.ports = ports;
    this.around = around;
  }

  /** Null unless a host of this cluster has that address. */
  Roster.@Nullable Host neighbour(Address address) {
    Hosts hosts = around.hosts();
    if (!hosts.equals(neighboursOf)) {
      neighboursOf = hosts;
      neighbours.clear();
      hosts.hosts().forEach(host -> neighbours.put(host.peer().address(), host));
    }
    return neighbours.get(address);
  }

  String name(Address address) {
    Roster.Host host = neighbour(address);
    if (host != null) {
      return host.peer().name();
    }
    String cluster = around.contacts().get(address);
    return cluster == null ? address.text() : "%s (%s)".formatted(cluster, address);
  }

  /** Another cluster's host knows its own rules, and passes on no probe if they exclude it. */
  boolean mayCarry(Address via, Address to) {
    Roster.Host third = neighbour(via);
    return third == null ? neighbour(to) == null : around.mayCarry(third, endsInCluster(to));
  }

  /**
   * The present one, and then a host of a third rack, of the peer's and of this host's. They are in
   * that order since a rack's hosts may share the route that was lost. The same follows for sick
   * hosts, and last for those that may see no states.
   */
  List<Address> inCluster(Address to, @Nullable Address present, Predicate<Address> inDoubt) {
    List<Roster.Host> ends = endsInCluster(to);
    List<String> racks = ends.stream().map(Roster.Host::rack).toList();
    var byPreference = new TreeMap<Integer, List<Address>>();
    for (Roster.Host host : around.hosts().hosts()) {
      Address via = host.peer().address();
      if (host.up() && !ends.contains(host)) {
        int kind = !around.mayCarry(host, ends) ? 2 : around.isSick(host) ? 1 : 0;
        int place = via.equals(present) ? 0 : 2 + racks.indexOf(host.rack());
        byPreference.computeIfAbsent(4 * kind + place, _ -> new ArrayList<>()).add(via);
      }
    }
    return byPreference.values().stream().map(ways -> draw(ways, inDoubt)).toList();
  }

  /** A host that has lost one path has often lost others. */
  private Address draw(List<Address> ways, Predicate<Address> inDoubt) {
    List<Address> sound = ways.stream().filter(inDoubt.negate()).toList();
    List<Address> from = sound.isEmpty() ? ways : sound;
    return from.get(ports.random().nextInt(from.size()));
  }

  /** All of this cluster's hosts may share the tunnel to another, but a third has its own. */
  List<Address> abroad(Address to) {
    return neighbour(to) != null
        ? List.of()
        : around.contacts().keySet().stream()
            .filter(contact -> !contact.equals(to))
            .limit(OTHER_CLUSTERS)
            .toList();
  }

  private List<Roster.Host> endsInCluster(Address to) {
    return Stream.of(to, ports.self().address())
        .map(this::neighbour)
        .filter(Objects::nonNull)
        .toList();
  }
}
