package io.tenure.core.ownership;

import io.tenure.core.record.ServedShard;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The latest activations that this host knows to be over, so that a late copy of one is granted
 * nothing. A record names only its last activation; the ones before it are remembered here.
 *
 * <p>No promise rests on this, so it is kept in memory. A copy that outlasts it makes a stray
 * grant, which its session is asked to release (see {@link Owners}).
 */
final class EndedActivations {
  /** Two generations make at least four minutes of a host's planned load, in a megabyte. */
  private static final int GENERATION = 32_768;

  private LongSet newer = new LongOpenHashSet();
  private LongSet older = new LongOpenHashSet();

  void add(ServedShard served, String id, long session, long request) {
    if (newer.size() >= GENERATION) {
      LongSet oldest = older;
      oldest.clear();
      older = newer;
      newer = oldest;
    }
    newer.add(fingerprint(served, id, session, request));
  }

  boolean contains(ServedShard served, String id, long session, long request) {
    long fingerprint = fingerprint(served, id, session, request);
    return newer.contains(fingerprint) || older.contains(fingerprint);
  }

  /** Matches by chance less than once in 10^14 claims, and the claimant then takes a new number. */
  private static long fingerprint(ServedShard served, String id, long session, long request) {
    long name = (long) served.table() << 32 ^ id.hashCode();
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(HashCommon.murmurHash3(session) + request) + name);
  }
}
