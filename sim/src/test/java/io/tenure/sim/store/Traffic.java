package io.tenure.sim.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Makes random calls, on a store and on its model alike. */
final class Traffic {
  static final int REPLICAS = 4;
  private static final int KEYS = 60;

  final Map<Long, Model> models = new TreeMap<>();
  private final Rig rig;
  private final Random random;

  Traffic(Rig rig) {
    this.rig = rig;
    this.random = rig.random;
  }

  void call() {
    long id = random.nextInt(REPLICAS);
    models.put(id, call(rig.replica(id), models.getOrDefault(id, Model.EMPTY)));
  }

  private Model call(Store.Replica replica, Model model) {
    int pick = random.nextInt(1000);
    if (pick < 550) {
      ShardEntry entry = next(model);
      replica.append(entry);
      return model.append(entry);
    }
    if (pick < 860) {
      long position = Math.max(0, model.last() - random.nextInt(3));
      replica.commit(position);
      return model.commit(position);
    }
    if (pick < 940) {
      return merge(replica, model);
    }
    ByteString meta = rig.bytes(random.nextInt(40));
    if (pick < 960) {
      replica.setMeta(meta);
      return model.withMeta(meta);
    }
    if (pick < 980) {
      long committed = model.committed() + (random.nextBoolean() ? 0 : random.nextInt(20));
      int kept = committed == model.committed() ? random.nextInt(model.tail().size() + 1) : 0;
      var next = new Model(meta, committed, model.tail().subList(0, kept), model.records());
      replica.reset(meta, committed, next.last());
      return next;
    }
    long through = random.nextLong(model.committed() + 1);
    if (pick < 995) {
      replica.forgetTombstones(through);
      return model.remove(through, true);
    }
    if (pick < 999) {
      replica.commit(model.last());
      replica.discard(meta, through);
      return model.commit(model.last()).remove(through, false).withMeta(meta);
    }
    replica.drop();
    return Model.EMPTY;
  }

  private ShardEntry next(Model model) {
    ByteString key = Rig.key(random.nextInt(KEYS));
    ShardEntry latest = model.commit(model.last()).records().get(key);
    int pick = random.nextInt(10);
    Kind kind = pick == 0 ? Kind.TOMBSTONE : Kind.PUT;
    if (pick > 4 && latest != null && !Model.isTombstone(latest)) {
      kind = Kind.HEAD;
    }
    return rig.entry(kind, model.last() + 1, key, bodyBytes());
  }

  private Model merge(Store.Replica replica, Model model) {
    long position = model.committed() - random.nextInt(50);
    ByteString key = Rig.key(random.nextInt(KEYS));
    if (position < 1
        || model.records().values().stream().anyMatch(r -> r.getPosition() == position)) {
      return model;
    }
    boolean inTail = model.tail().stream().anyMatch(entry -> entry.getKey().equals(key));
    Kind kind = !inTail && random.nextInt(5) == 0 ? Kind.TOMBSTONE : Kind.PUT;
    ShardEntry record = rig.entry(kind, position, key, bodyBytes());
    replica.merge(record);
    return model.merge(record);
  }

  private int bodyBytes() {
    return random.nextInt(random.nextInt(50) == 0 ? 20_000 : 400);
  }
}
