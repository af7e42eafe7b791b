package io.tenure.core.path;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.wire.BrokenPath;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one thread knows of the hosts around it. The defaults are for one that sends no states. */
public interface Neighbourhood {
  Hosts hosts();

  /** Writes in the host's table; null says that the path is sound, or no longer of interest. */
  void note(Address to, @Nullable BrokenPath finding);

  /** Whether a host may see what a path carries, given its ends in this cluster. */
  default boolean mayCarry(Roster.Host third, List<Roster.Host> ends) {
    return true;
  }

  /** Whether a host is to be a way only if no other answers. */
  default boolean isSick(Roster.Host host) {
    return false;
  }

  /** Whether padded probes may be sent to this cluster's hosts, or else to all the group's. */
  default boolean mayPad(boolean inCluster) {
    return false;
  }

  /** A host of each other joined cluster, with that cluster's name, the nearest first. */
  default Map<Address, String> contacts() {
    return Map.of();
  }
}
