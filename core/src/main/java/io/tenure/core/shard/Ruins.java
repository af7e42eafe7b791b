package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Ruin;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The records that came to a replica with no key, because their source could read none. Each stands
 * in for a gap, which would close the whole shard, and refuses only the key that has its digest.
 */
final class Ruins {
  /** They are written with the metadata. Any more stay gaps. */
  private static final int MOST = 1024;

  /** Immutable, so that nearly all replicas share the empty one, which is then in the cache. */
  private List<Ruin> ruins;

  Ruins(List<Ruin> stored) {
    ruins = List.copyOf(stored);
  }

  List<Ruin> list() {
    return ruins;
  }

  boolean isEmpty() {
    return ruins.isEmpty();
  }

  boolean anyThrough(long position) {
    return ruins.stream().anyMatch(ruin -> ruin.getPosition() <= position);
  }

  boolean add(Ruin ruin) {
    return addAll(List.of(ruin));
  }

  /** Takes all of them, or none. */
  boolean addAll(List<Ruin> more) {
    if (ruins.size() + more.size() > MOST) {
      return false;
    }
    ruins = List.copyOf(Stream.concat(ruins.stream(), more.stream()).toList());
    return true;
  }

  /** Returns those that were at such positions. */
  List<Ruin> remove(LongPredicate positions) {
    List<Ruin> removed = ruins.stream().filter(each -> positions.test(each.getPosition())).toList();
    ruins = List.copyOf(ruins.stream().filter(each -> !removed.contains(each)).toList());
    return removed;
  }

  /** Removes the key's own, if the disk has a later record of it. */
  boolean removeReplaced(Store.Replica disk, ByteString key) {
    int before = ruins.size();
    if (before > 0) {
      long position = disk.position(key);
      ruins =
          List.copyOf(
              ruins.stream()
                  .filter(ruin -> position <= ruin.getPosition() || !Store.isKeyOf(ruin, key))
                  .toList());
    }
    return ruins.size() < before;
  }

  Ranges addTo(Ranges others) {
    Ranges all = others;
    for (Ruin ruin : ruins) {
      all = all.plus(ruin.getPosition() - 1, ruin.getPosition());
    }
    return all;
  }

  /** Whether the disk's record under the key, or its lack of one, was replaced by one of these. */
  boolean hide(Store.Replica disk, ByteString key) {
    return !ruins.isEmpty()
        && ruins.stream()
            .anyMatch(ruin -> Store.isKeyOf(ruin, key) && disk.position(key) < ruin.getPosition());
  }
}
