package io.tenure.core.shard;

import io.tenure.core.port.Probe;
import io.tenure.core.store.Store;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas on this host, by {@link ShardId#packed}. */
public final class Replicas {
  private final Store store;
  private final Probe probe;
  private final Long2ObjectMap<Replica> byId = new Long2ObjectLinkedOpenHashMap<>();

  public Replicas(Store store, Probe probe) {
    this.store = store;
    this.probe = probe;
    for (Store.Replica disk : store.replicas()) {
      byId.put(disk.id(), new Replica(store, disk, probe));
    }
    if (store.inDoubt()) {
      byId.values().forEach(Replica::doubt);
    }
    if (store.mayLackLastWrite()) {
      byId.values().forEach(each -> each.vouch().doubt());
    }
  }

  /** See {@link Vouch#doubtItsAge}. */
  public void doubtTheirAge(boolean surely) {
    all().forEach(each -> each.vouch().doubtItsAge(surely));
  }

  /** Those in which this disk cannot tell whether its last records were acknowledged. */
  public List<Integer> unsureTables() {
    return all().stream()
        .filter(each -> each.vouch().mayBeLost())
        .map(each -> each.id.table())
        .distinct()
        .toList();
  }

  public @Nullable Replica find(long shard) {
    return byId.get(shard);
  }

  public Replica findOrCreate(long shard) {
    Replica replica = byId.get(shard);
    if (replica == null) {
      replica = new Replica(store, store.replica(shard), probe);
      byId.put(shard, replica);
    }
    return replica;
  }

  public Collection<Replica> all() {
    return byId.values();
  }

  public void drop(Replica replica) {
    byId.remove(replica.id.packed());
    replica.disk().drop();
    probe.count("shard_copy_dropped");
  }
}
