package io.tenure.cli.lab;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Shares a lab's hosts among machines, the same way on each of them. A machine's failure should
 * look like one rack's, so racks share a machine only when there are more racks than machines.
 */
final class Machines {
  private Machines() {}

  static Map<String, List<Slot>> share(List<Slot> slots, List<String> machines) {
    var racks =
        new ArrayList<>(
            slots.stream()
                .collect(groupingBy(Slot::rackId, LinkedHashMap::new, toList()))
                .values());
    racks.sort(comparingInt(rack -> -rack.size()));
    var shares = new LinkedHashMap<String, List<Slot>>();
    machines.forEach(machine -> shares.put(machine, new ArrayList<>()));
    var hostsOfMachines = List.copyOf(shares.values());
    if (racks.size() >= machines.size()) {
      racks.forEach(
          rack -> Collections.min(hostsOfMachines, comparingInt(List::size)).addAll(rack));
      return shares;
    }
    int[] counts = machinesPerRack(racks, machines.size());
    int first = 0;
    for (int rack = 0; rack < racks.size(); rack++) {
      for (int host = 0; host < racks.get(rack).size(); host++) {
        hostsOfMachines.get(first + host % counts[rack]).add(racks.get(rack).get(host));
      }
      first += counts[rack];
    }
    return shares;
  }

  /** One each, and each further machine to the rack whose machines are the most crowded. */
  private static int[] machinesPerRack(List<List<Slot>> racks, int machines) {
    int[] counts = IntStream.generate(() -> 1).limit(racks.size()).toArray();
    List<Integer> indexes = IntStream.range(0, racks.size()).boxed().toList();
    for (int spare = machines - racks.size(); spare > 0; spare--) {
      int crowded =
          Collections.max(indexes, comparingDouble(i -> (double) racks.get(i).size() / counts[i]));
      counts[crowded]++;
    }
    return counts;
  }
}
