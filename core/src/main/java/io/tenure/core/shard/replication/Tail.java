package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Need;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A primary's uncommitted entries, in a ring by position. */
sealed class Tail permits CommitMachine {
  /** Counts the changes that callers wait for in all of a host's tails. */
  static final class Budget {
    private int entries;
    private long bytes;

    int entries() {
      return entries;
    }
  }

  // The limits keep a full queue to a short wait.
  private static final int MOST_ENTRIES = 4096;
  private static final long MOST_BYTES = 16 << 20;
  private static final int MOST_ENTRIES_ON_HOST = 32_768;
  private static final long MOST_BYTES_ON_HOST = 48 << 20;

  private static final int SMALL_RING = 8;

  /** A ring that has grown past this is given back once it is empty. */
  private static final int LARGE_RING = 256;

  private final Budget shared;
  private @Nullable Pending[] ring = new Pending[SMALL_RING];
  private long committed;
  private long last;
  private long bytes;
  private int awaited;
  private long awaitedBytes;

  Tail(Budget shared, long committed) {
    this.shared = shared;
    this.committed = committed;
    last = committed;
  }

  long committed() {
    return committed;
  }

  long last() {
    return last;
  }

  /** Of the entries that this primary appended, awaited or not. */
  long bytes() {
    return bytes;
  }

  boolean full() {
    return awaited >= MOST_ENTRIES
        || awaitedBytes >= MOST_BYTES
        || shared.entries >= MOST_ENTRIES_ON_HOST
        || shared.bytes >= MOST_BYTES_ON_HOST;
  }

  Pending at(long position) {
    return Objects.requireNonNull(ring[slot(position, ring)]);
  }

  void add(Pending entry) {
    if (last - committed == ring.length) {
      var larger = new Pending[2 * ring.length];
      for (long position = committed + 1; position <= last; position++) {
        larger[slot(position, larger)] = at(position);
      }
      ring = larger;
    }
    ring[slot(++last, ring)] = entry;
  }

  /** A caller waits for the last entry, which is charged for all that it brought. */
  Async<Done> awaitLast(int size, Need need) {
    Pending entry = at(last);
    entry.bytes = size;
    bytes += size;
    charge(1, entry);
    entry.need = need;
    return entry;
  }

  /** Makes room for entries that are only on the disk. */
  void extendTo(long position) {
    while (last < position) {
      add(Pending.onDisk());
    }
  }

  /** For {@link ShardLookahead}. */
  int peek() {
    Pending first = ring[slot(committed + 1, ring)];
    return first == null ? 0 : first.bytes;
  }

  void removeFirst() {
    Pending first = at(++committed);
    ring[slot(committed, ring)] = null;
    first.leaveToDisk();
    bytes -= first.bytes;
    if (first.need != null) {
      charge(-1, first);
    }
    if (committed == last && ring.length > LARGE_RING) {
      ring = new Pending[SMALL_RING];
    }
  }

  /**
   * Lets go of all callers. The entries stay on disk, but a stuck shard no longer crowds out the
   * others.
   */
  List<Async<Done>> takeResults() {
    var results = new ArrayList<Async<Done>>();
    for (long position = committed + 1; position <= last; position++) {
      Pending change = at(position);
      change.leaveToDisk();
      if (change.need != null) {
        change.need = null;
        charge(-1, change);
        results.add(change);
      }
    }
    return results;
  }

  private void charge(int sign, Pending change) {
    awaited += sign;
    awaitedBytes += (long) sign * change.bytes;
    shared.entries += sign;
    shared.bytes += (long) sign * change.bytes;
  }

  private static int slot(long position, @Nullable Pending[] ring) {
    return (int) position & (ring.length - 1);
  }
}
