package io.tenure.core.controller;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Where other hosts of this cluster may be. Any of these may be stale, or another cluster's. */
final class KnownAddresses {
  private static final int HEARD_KEPT = 2_048;
  private static final int DRAWN = 3;

  /** Each draw is a new connection, so among more hosts than this, most draws are blanks. */
  private static final int SEARCHERS = 16;

  private final Ports ports;
  private final List<Address> seeds;
  private final Identity identity;
  private final RosterMachine roster;
  private final SequencedSet<Address> heard = new LinkedHashSet<>();

  KnownAddresses(Ports ports, List<Address> seeds, Identity identity, RosterMachine roster) {
    this.ports = ports;
    this.seeds = List.copyOf(seeds);
    this.identity = identity;
    this.roster = roster;
  }

  List<Address> seeds() {
    return seeds;
  }

  void heard(Address address) {
    if (heard.add(address.forAnyHost()) && heard.size() > HEARD_KEPT) {
      heard.removeFirst();
    }
  }

  /** A host of no cluster yet has no voters to find, and its seeds will tell it of a leader. */
  void introduced(Address address) {
    if (identity.clusterId() != 0) {
      heard(address);
    }
  }

  /** Only after {@link #heard}. Lets voters that have all moved find each other through a seed. */
  Address anyHeard() {
    return heard.stream().skip(ports.random().nextInt(heard.size())).findFirst().orElseThrow();
  }

  List<Address> all() {
    var all = new LinkedHashSet<>(seeds);
    all.addAll(identity.leaders());
    all.addAll(heard);
    roster.hosts().forEach(host -> all.add(host.peer().address().forAnyHost()));
    all.remove(ports.self().address());
    return List.copyOf(all);
  }

  /** The seeds and recent leaders. */
  List<Address> likely() {
    var likely = new LinkedHashSet<>(seeds);
    likely.addAll(identity.leaders());
    likely.remove(ports.self().address());
    return List.copyOf(likely);
  }

  /** The likely ones, and a few others at random. */
  List<Address> some() {
    var some = new LinkedHashSet<>(likely());
    var others = new ArrayList<>(all());
    others.removeAll(some);
    for (int i = 0; i < DRAWN && !others.isEmpty(); i++) {
      int drawn = ports.random().nextInt(others.size() * Math.ceilDiv(others.size(), SEARCHERS));
      if (drawn < others.size()) {
        some.add(others.remove(drawn));
      }
    }
    return List.copyOf(some);
  }
}
