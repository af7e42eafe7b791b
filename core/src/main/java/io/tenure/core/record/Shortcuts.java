package io.tenure.core.record;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Shortcut;
import io.tenure.protocol.Ids;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hosts that last served other clusters' shards. A busy host's request to a standby, or a
 * parcel for an heir, takes that host as its contact, so that none need pass it on. One that serves
 * the shard no longer is a contact like any other.
 */
final class Shortcuts {
  /** Each costs both ends a connection. */
  private static final int MOST_HOSTS = 64;

  private static final long AVOIDING_NANOS = SECONDS.toNanos(30);

  private record Shard(int seat, int table, int index) {}

  private final Map<Integer, Integer> shardsBySeat = new HashMap<>();
  private final Map<Shard, Address> primaries = new HashMap<>();
  private final Set<Address> known = new HashSet<>();
  private final Set<Address> failed = new HashSet<>();
  private final Coalesced pardon;
  private long version;

  Shortcuts(Scheduler scheduler) {
    pardon = new Coalesced(scheduler, AVOIDING_NANOS, failed::clear);
  }

  /** Whether a contact that passes the request on should say where it went. */
  static boolean isWorthOne(ClusterRequest request) {
    return request.getPatient() || (request.hasAdopt() && request.hasParcel());
  }

  @Nullable Address find(ClusterRequest request) {
    if (request.getVersion() > version) {
      // Former standbys must not keep the places of new ones.
      version = request.getVersion();
      primaries.clear();
      known.clear();
    }
    Integer shards = shardsBySeat.get(request.getToSeat());
    // A mint's copy is not patient. But if it went the long way, purges would overtake it.
    if (shards == null || !(isWorthOne(request) || request.hasCopy() || request.hasCheckOpen())) {
      return null;
    }
    int index = Ids.shard(Ids.hash(request.getId()), shards);
    return primaries.get(new Shard(request.getToSeat(), request.getTable(), index));
  }

  void learn(int seat, Shortcut shortcut) {
    var host = new Address(shortcut.getAddress());
    if (!failed.contains(host) && (known.size() < MOST_HOSTS || known.contains(host))) {
      known.add(host);
      shardsBySeat.put(seat, shortcut.getShards());
      primaries.put(new Shard(seat, shortcut.getTable(), shortcut.getIndex()), host);
    }
  }

  /** A request to that host was not done. */
  void avoid(Address host) {
    if (known.remove(host)) {
      failed.add(host);
      primaries.values().removeIf(host::equals);
      pardon.request();
    }
  }
}
