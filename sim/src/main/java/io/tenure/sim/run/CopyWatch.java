package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.core.Node;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that saved means placed, from the disks and knowing nothing of their format: each state
 * carries a serial number, which is looked for in every write that syncs.
 */
final class CopyWatch {
  private static final int MARK = 0xF7A1B2C3;
  static final int STAMP_BYTES = 8;

  private final SimGroup group;

  /** By serial number, the hosts that have synced the state. */
  private final List<Set<Machine<Node>>> copies = new ArrayList<>();

  private record Sync(int serial, String cluster) {}

  private final Map<Sync, NavigableSet<Long>> syncedUs = new HashMap<>();
  private final Map<Long, Integer> serialsByDigest = new HashMap<>();

  CopyWatch(SimGroup group) {
    this.group = group;
    group.watchDisks(this::scan);
  }

  /** A state that no other write has. */
  ByteString stamp(int padding) {
    var state = ByteBuffer.allocate(STAMP_BYTES + padding).putInt(MARK).putInt(copies.size());
    serialsByDigest.put(Call.digest(state.clear()), copies.size());
    copies.add(new HashSet<>());
    return ByteString.copyFrom(state);
  }

  /** Whether a disk of the cluster took in the state with that digest between those times. */
  boolean wasSynced(long digest, String cluster, long fromUs, long untilUs) {
    var times = syncedUs.get(new Sync(serialsByDigest.getOrDefault(digest, -1), cluster));
    return times != null && !times.subSet(fromUs, true, untilUs, true).isEmpty();
  }

  /** A class may have changed while the write was under way, so its laxest form so far counts. */
  void acknowledged(String className, ByteString state) {
    int replicas = Integer.MAX_VALUE;
    int clusters = 2;
    for (Configuration configuration : group.configurations().decided()) {
      for (ObjectClass form : configuration.getClassesList()) {
        if (form.getName().equals(className)) {
          replicas = Math.min(replicas, form.getReplicas());
          boolean alone = ConfigurationWatch.joined(configuration).size() == 1;
          clusters = form.getSurvivesCluster() && !alone ? clusters : 1;
        }
      }
    }
    var racks = new HashMap<String, Set<Map<String, String>>>();
    Set<Machine<Node>> holders = copies.get(state.asReadOnlyByteBuffer().getInt(4));
    for (Machine<Node> host : holders) {
      racks.computeIfAbsent(host.cluster(), first -> new HashSet<>()).add(group.tags(host));
    }
    int needed = replicas;
    if (racks.values().stream().filter(inCluster -> inCluster.size() >= needed).count()
        < clusters) {
      throw new BrokenInvariant(
          "SAVED_MEANS_PLACED",
          "a write to %s needs %d racks in each of %d clusters, and was synced only by %s"
              .formatted(
                  className,
                  replicas,
                  clusters,
                  holders.stream().map(Machine::toString).sorted().toList()));
    }
  }

  private void scan(Machine<Node> host, ByteBuffer synced) {
    ByteBuffer bytes = synced.slice();
    for (int at = 0; at <= bytes.limit() - STAMP_BYTES; at++) {
      if (bytes.getLong(at) == 0) {
        // Most bytes are padding, and no mark starts with a zero.
        at += Long.BYTES - 1;
      } else if (bytes.getInt(at) == MARK) {
        int serial = bytes.getInt(at + 4);
        if (serial >= 0 && serial < copies.size()) {
          copies.get(serial).add(host);
          syncedUs
              .computeIfAbsent(new Sync(serial, host.cluster()), _ -> new TreeSet<>())
              .add(group.world().nowNanos() / 1000);
        }
      }
    }
  }
}
