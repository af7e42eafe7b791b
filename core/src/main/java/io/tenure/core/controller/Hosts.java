package io.tenure.core.controller;

import io.tenure.core.port.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hosts of this cluster, as of some position in the controller's log. */
public interface Hosts {
  /** Sorted by name. */
  List<Roster.Host> hosts();

  /** Null for a host that never joined, or that an operator has declared lost for good. */
  Roster.@Nullable Host host(String name);

  /** The release that a host was last known to run. It may be too low just after an upgrade. */
  Release release(String name);
}
