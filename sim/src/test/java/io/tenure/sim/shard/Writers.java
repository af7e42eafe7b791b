package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.work.Permit;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Changes and reads records at every host that thinks it is a primary. Each change names the value
 * that it replaces, so all that is ever acknowledged or read of a key must lie on one chain.
 */
final class Writers {
  private static final int KEYS = 12;

  private record Key(ShardId shard, ByteString name) {}

  private record Slot(PrimaryHandle primary, Key key) {}

  /** One change. Its head is its index in the key's list; the first is the key's absence. */
  private static final class Value {
    final int parent;
    final ByteString body;
    final boolean present;
    boolean refused;

    Value(int parent, ByteString body, boolean present) {
      this.parent = parent;
      this.body = body;
      this.present = present;
    }
  }

  private static final class Chain {
    final List<Value> values = new ArrayList<>(List.of(new Value(-1, ByteString.EMPTY, false)));

    /** The latest value that was acknowledged or read. */
    int known;

    boolean follows(int value, int ancestor) {
      int at = value;
      while (at > ancestor) {
        at = values.get(at).parent;
      }
      return at == ancestor;
    }

    void learn(int value, int knownAtStart) {
      assertThat(values.get(value).refused).as("a refused change took effect").isFalse();
      assertThat(follows(value, knownAtStart)).as("went back before %d", knownAtStart).isTrue();
      assertThat(follows(value, known) || follows(known, value)).as("forked").isTrue();
      known = Math.max(known, value);
    }

    boolean mayBeAbsentSince(int since) {
      for (int at = since; at < values.size(); at++) {
        if (!values.get(at).present && !values.get(at).refused && follows(at, since)) {
          return true;
        }
      }
      return false;
    }
  }

  private final ShardCluster cluster;
  private final Map<Key, Chain> chains = new HashMap<>();
  private final List<Key> keys = new ArrayList<>();
  private final Set<Slot> busy = new HashSet<>();

  Writers(ShardCluster cluster, List<ShardId> shards) {
    this.cluster = cluster;
    for (ShardId shard : shards) {
      for (int n = 0; n < KEYS; n++) {
        addKey(shard);
      }
    }
  }

  void runFor(Duration span) {
    RandomGenerator random = cluster.world.random();
    long end = cluster.world.nowNanos() + span.toNanos();
    while (cluster.world.nowNanos() < end) {
      for (ShardHost host : cluster.running()) {
        // Mostly recent keys, so that old records are left to depend on copying.
        Key key = keys.get(keys.size() - 1 - random.nextInt(random.nextInt(keys.size()) + 1));
        PrimaryHandle primary = host.shards.primary(key.shard());
        if (primary != null && busy.add(new Slot(primary, key))) {
          (random.nextInt(4) == 0 ? read(primary, key) : change(primary, key))
              .always(() -> busy.remove(new Slot(primary, key)));
        }
      }
      long pause = random.nextLong(1L << random.nextInt(16, 29));
      cluster.world.runFor(Duration.ofNanos(Math.min(pause, end - cluster.world.nowNanos())));
    }
  }

  void readEverything() {
    for (Key key : keys) {
      cluster.world.await(read(Objects.requireNonNull(cluster.primary(key.shard())), key));
    }
  }

  private Async<Done> read(PrimaryHandle primary, Key key) {
    Chain chain = chain(key);
    int knownAtStart = chain.known;
    ByteString head = primary.head(key.name());
    ByteString body = primary.body(key.name(), Permit.WITHIN_STEP);
    return primary
        .confirm()
        .map(
            done -> {
              if (head == null) {
                assertThat(chain.mayBeAbsentSince(knownAtStart)).as("%s vanished", key).isTrue();
              } else {
                int value = Integer.parseInt(head.toStringUtf8());
                assertThat(body).isEqualTo(chain.values.get(value).body);
                chain.learn(value, knownAtStart);
              }
              return done;
            });
  }

  private Async<Done> change(PrimaryHandle primary, Key key) {
    Chain chain = chain(key);
    int knownAtStart = chain.known;
    ByteString head = primary.head(key.name());
    // An absent record does not say which removal it follows, so a removed key is not used again.
    if (head == null && chain.values.stream().skip(1).anyMatch(value -> !value.present)) {
      return read(primary, key);
    }
    int parent = head == null ? 0 : Integer.parseInt(head.toStringUtf8());
    int index = chain.values.size();
    ByteString newHead = bytes(Integer.toString(index));
    int kind = head == null ? 0 : cluster.world.random().nextInt(20);
    Value value;
    Async<Done> result;
    if (kind < 9) {
      value = new Value(parent, bytes("body " + index), true);
      result = primary.commit(new Change.Save(key.name(), newHead, value.body));
    } else if (kind < 19) {
      value = new Value(parent, chain.values.get(parent).body, true);
      result = primary.commit(new Change.Amend(key.name(), newHead));
    } else {
      value = new Value(parent, ByteString.EMPTY, false);
      result = primary.commit(new Change.Remove(key.name()));
      addKey(key.shard());
    }
    chain.values.add(value);
    result.whenDone(
        _ -> chain.learn(index, knownAtStart),
        refusal -> value.refused = refusal.code() != ErrorCode.UNKNOWN);
    return result;
  }

  private void addKey(ShardId shard) {
    var key = new Key(shard, bytes("key" + keys.size()));
    keys.add(key);
    chains.put(key, new Chain());
  }

  private Chain chain(Key key) {
    return Objects.requireNonNull(chains.get(key));
  }
}
