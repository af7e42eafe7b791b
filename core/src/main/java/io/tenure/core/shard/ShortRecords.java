package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShortKeys;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.zip.CRC32C;

/**
 * The whole records that a short-handed term found in its starting tail, and so commits on too few
 * members. None was acknowledged. Every member of that term and of later ones keeps the list, until
 * the shard has had a full set of complete members.
 */
public final class ShortRecords {
  /** Nearly all replicas share the empty set, which is then in the cache. */
  private IntSet digests;

  private long term;

  ShortRecords(ShortKeys stored) {
    digests =
        stored.getDigestsCount() == 0
            ? IntSets.emptySet()
            : new IntRBTreeSet(stored.getDigestsList());
    term = stored.getTerm();
  }

  /** Takes in the tail with which a short-handed term is about to start. */
  public void addTail(long shortHandedTerm, Store.Replica disk) {
    term = shortHandedTerm;
    digests = new IntRBTreeSet(digests);
    Store.Tail tail = disk.tail();
    for (long position = disk.committed() + 1; position <= disk.last(); position++) {
      ShardEntry entry = tail.front(position);
      if (entry.getKind() == ShardEntry.Kind.PUT) {
        digests.add(digest(entry.getKey()));
      }
    }
  }

  /** The entry has committed on the full number of replicas. */
  public void supersede(ShardEntry entry) {
    if (entry.getKind() == ShardEntry.Kind.PUT && !digests.isEmpty()) {
      digests.remove(digest(entry.getKey()));
    }
  }

  /** That term has had a full set of complete members. */
  public void settle(long settledTerm) {
    if (settledTerm > term) {
      digests = IntSets.emptySet();
    }
  }

  public boolean contains(ByteString key) {
    return !digests.isEmpty() && digests.contains(digest(key));
  }

  public boolean isEmpty() {
    return digests.isEmpty();
  }

  ShortKeys stored() {
    return ShortKeys.newBuilder().setTerm(term).addAllDigests(digests).build();
  }

  private static int digest(ByteString key) {
    var crc = new CRC32C();
    crc.update(key.asReadOnlyByteBuffer());
    return (int) crc.getValue();
  }
}
