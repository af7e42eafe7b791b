package io.tenure.experiments.rocksdb;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** The changes that a replica sees, and the check that it kept them. The same for every store. */
final class Traffic {
  private static final int HEAD_BYTES = 32;
  private static final int STATES = 4096;

  /** A change, and the replica that it is for. */
  record Change(int replica, Kind kind, ByteString key, ByteString head, ByteString body) {
    ShardEntry at(long position) {
      return ShardEntry.newBuilder()
          .setPosition(position)
          .setKind(kind)
          .setKey(key)
          .setHead(head)
          .setBody(body)
          .build();
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final int replicas;
  private final int bodyBytes;
  private final ByteString noise;
  private final int[] heads;
  private final int[] bodies;
  private int made;
  private int held;

  Traffic(int records, int bodyBytes, int replicas) {
    this.replicas = replicas;
    this.bodyBytes = bodyBytes;
    heads = new int[records];
    bodies = new int[records];
    var bytes = new byte[bodyBytes + STATES];
    random.nextBytes(bytes);
    noise = ByteString.copyFrom(bytes);
  }

  /** First every record once; then grant, write and release of records picked evenly. */
  Change next() {
    int step = made < heads.length ? 1 : (made - heads.length) % 3;
    if (made < heads.length) {
      held = made;
    } else if (step == 0) {
      held = random.nextInt(heads.length);
    }
    heads[held] = ++made;
    if (step != 1) {
      return new Change(held % replicas, Kind.HEAD, key(held), head(made), ByteString.EMPTY);
    }
    bodies[held] = made;
    return new Change(held % replicas, Kind.PUT, key(held), head(made), body(made));
  }

  /** Reads a record as a grant does. */
  void check(Store store, int record) {
    Store.Replica replica = store.replica(record % replicas);
    ByteString key = key(record);
    if (!head(heads[record]).equals(replica.head(key))
        || !body(bodies[record]).equals(replica.body(key))) {
      throw new IllegalStateException("Record " + record + " is wrong");
    }
  }

  private static ByteString key(int record) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(20).putLong(0, record * 0x9e3779b97f4a7c15L).array());
  }

  private static ByteString head(int change) {
    return ByteString.copyFrom(ByteBuffer.allocate(HEAD_BYTES).putInt(0, change).array());
  }

  private ByteString body(int change) {
    return noise.substring(change % STATES, change % STATES + bodyBytes);
  }
}
