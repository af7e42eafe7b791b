package io.tenure.cli.lab;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.file.Size;
import io.tenure.cli.file.StrictFile;
import io.tenure.cli.host.HostFile;
import io.tenure.core.port.Address;
import io.tenure.host.lab.LabConditions;
import io.tenure.host.net.Endpoints;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each host of a topology runs, and the file that it starts from. */
final class Plan {
  private static final int FIRST_SHARED_PORT = 7400;
  private static final int FIRST_LOCAL_PORT = 16_384;

  /** From here up, Linux may give a port to an outgoing connection while its host is down. */
  private static final int EPHEMERAL_PORTS = 32_768;

  private static final int SEEDS = 3;

  /** A host's HTTP port is the one after its own. */
  private record Place(String machine, int port) {}

  private final Topology topology;
  private final @Nullable RoundTrips roundTrips;
  private final List<Slot> slots = new ArrayList<>();
  private final Map<String, Place> places = new HashMap<>();
  private final List<Slot> local;

  /** Hosts that ran here earlier keep their ports. */
  Plan(Path file, @Nullable String machine, List<LabHost> earlier) {
    topology = Topology.read(file);
    roundTrips = topology.roundTrips(file);
    topology
        .clusters()
        .forEach(
            (name, cluster) -> {
              List<String> racks = cluster.racksOfHosts();
              for (int i = 0; i < racks.size(); i++) {
                slots.add(new Slot(name, i + 1, racks.get(i)));
              }
            });
    List<String> machines = topology.machines();
    if (machines == null && machine == null) {
      local = slots;
      placeOnLoopback(earlier);
    } else if (machines != null && machines.contains(machine)) {
      Map<String, List<Slot>> shares = Machines.share(slots, machines);
      local = requireNonNull(shares.get(machine));
      shares.forEach((name, share) -> placeOn(name, share, file));
    } else {
      throw CommandFailure.badInput(
          "--machine must name one of the machines that " + file + " lists");
    }
  }

  Topology topology() {
    return topology;
  }

  List<String> hostIds() {
    return slots.stream().map(Slot::id).toList();
  }

  /** The hosts that run on this machine. */
  List<Slot> local() {
    return local;
  }

  HostFile hostFile(Slot slot, @Nullable Long owner, @Nullable LabCertificates certificates) {
    Topology.Cluster cluster = requireNonNull(topology.clusters().get(slot.cluster()));
    Topology.Extras extras =
        requireNonNullElse(topology.hosts(), Map.<String, Topology.Extras>of())
            .getOrDefault(slot.id(), new Topology.Extras(null, null));
    var tags = new TreeMap<>(Map.of("rack", slot.rack()));
    tags.putAll(requireNonNullElse(cluster.tags(), Map.of()));
    tags.putAll(requireNonNullElse(extras.tags(), Map.of()));
    Size quota = cluster.quota() != null ? cluster.quota() : topology.quota();
    return new HostFile(
        null,
        slot.cluster(),
        slot.name(),
        "data",
        address(slot, 0),
        null,
        address(slot, 1),
        seeds(slot),
        tags,
        extras.quota() != null ? extras.quota() : quota,
        topology.loops(),
        certificates == null
            ? null
            : certificates.host(slot, requireNonNull(places.get(slot.id())).machine()).toString(),
        topology.insecure(),
        topology.settings(),
        new LabConditions(delays(slot), List.of(), topology.frozenDiskReadings(), owner));
  }

  /** The first hosts of its cluster; and for those, their like in every other cluster. */
  private List<String> seeds(Slot slot) {
    return slots.stream()
        .filter(other -> other.number() <= SEEDS && !other.equals(slot))
        .filter(other -> other.cluster().equals(slot.cluster()) || other.number() == slot.number())
        .map(other -> address(other, 0))
        .toList();
  }

  private Map<String, Duration> delays(Slot slot) {
    var delays = new TreeMap<String, Duration>();
    for (String other : topology.clusters().keySet()) {
      if (roundTrips != null && !other.equals(slot.cluster())) {
        delays.put(
            other, Duration.ofNanos((long) (roundTrips.millis(other, slot.cluster()) * 5e5)));
      }
    }
    return delays;
  }

  private String address(Slot slot, int offset) {
    Place place = requireNonNull(places.get(slot.id()));
    return place.machine() + ":" + (place.port() + offset);
  }

  private void placeOn(String machine, List<Slot> share, Path file) {
    if (FIRST_SHARED_PORT + 2 * share.size() > FIRST_LOCAL_PORT) {
      throw StrictFile.fault(file, machine + " would run too many hosts; add machines", "machines");
    }
    for (int i = 0; i < share.size(); i++) {
      places.put(share.get(i).id(), new Place(machine, FIRST_SHARED_PORT + 2 * i));
    }
  }

  /** Starts at a random port, so that labs can run side by side. */
  private void placeOnLoopback(List<LabHost> earlier) {
    earlier.forEach(host -> places.put(host.id(), new Place("127.0.0.1", host.socket().getPort())));
    int pairs = (EPHEMERAL_PORTS - FIRST_LOCAL_PORT) / 2;
    int start = ThreadLocalRandom.current().nextInt(pairs);
    var free =
        Stream.iterate(start, pair -> pair + 1)
            .limit(pairs)
            .map(pair -> new Place("127.0.0.1", FIRST_LOCAL_PORT + 2 * (pair % pairs)))
            .filter(place -> !places.containsValue(place))
            .filter(place -> isFree(place.port()) && isFree(place.port() + 1))
            .iterator();
    for (Slot slot : slots) {
      if (!places.containsKey(slot.id())) {
        if (!free.hasNext()) {
          throw CommandFailure.refused("too few ports are free for " + slots.size() + " hosts");
        }
        places.put(slot.id(), free.next());
      }
    }
  }

  private static boolean isFree(int port) {
    return HostProcess.isFree(Endpoints.resolve(new Address("127.0.0.1:" + port)));
  }
}
