package io.tenure.core.controller;

import io.tenure.core.port.Peer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hosts of this cluster, as of this host's {@link Controller#position}. */
public interface Roster extends Hosts {
  /**
   * A host's latest incarnation.
   *
   * @param up false once the leader has missed its heartbeats, until it is heard again
   */
  record Host(Peer peer, Map<String, String> tags, boolean up) {
    /** Empty if it has no such tag. */
    public String rack() {
      return tags.getOrDefault("rack", "");
    }
  }

  /**
   * A disk reading from a heartbeat, so somewhat stale.
   *
   * @param heapBytes the host's heap, which comes with it
   */
  record DiskReading(long freeBytes, long capacityBytes, long heapBytes) {}

  /**
   * Whether an operator declared this host's disk lost for good, so that nothing need wait for it.
   * That disk is never admitted again; an empty one under the same name ends the loss.
   */
  boolean lost(String name);

  /** Whether a host that was declared lost had this address. */
  boolean lostAt(String address);

  /** The controller's voters, sorted, as its leader last published them. */
  List<String> voters();

  /** Whether the roster has this very process. A clone of a running host is never admitted. */
  boolean admitted();

  /** Known to the leader only. */
  @Nullable DiskReading disk(String name);

  /** The hosts as they are now, for good. It is the same object until one of them changes. */
  Hosts frozen();

  FailureDomains domains();

  void onChange(Runnable listener);
}
