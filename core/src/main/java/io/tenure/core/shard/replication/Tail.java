package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Need;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's uncommitted entries, with whoever waits for each. */
final class Tail {
  /** Counts the changes that callers wait for. The limits keep a full queue to a short wait. */
  static final class Budget {
    private final int maxEntries;
    private final long maxBytes;
    private int entries;
    private long bytes;

    private Budget(int maxEntries, long maxBytes) {
      this.maxEntries = maxEntries;
      this.maxBytes = maxBytes;
    }

    /** For all of a host's tails together. */
    static Budget forHost() {
      return new Budget(32_768, 48 << 20);
    }

    int entries() {
      return entries;
    }

    private boolean spent() {
      return entries >= maxEntries || bytes >= maxBytes;
    }

    private void add(int sign, Change change) {
      entries += sign;
      bytes += (long) sign * change.size;
    }
  }

  /**
   * A new entry.
   *
   * @param keptBytes of the body that an incomplete member must be sent with this head
   */
  record Proposal(ShardEntry entry, boolean needsBody, int keptBytes) {
    int bytes() {
      return entry.getSerializedSize() + keptBytes;
    }
  }

  /** One uncommitted entry. */
  static final class Change {
    /** Whether a member that is incomplete must be sent the whole record, and not just a head. */
    final boolean needsBody;

    /** Whether any member may have it as a whole record. */
    final boolean mayBeWhole;

    private final int size;
    private final Need need;
    private @Nullable Async<Done> result;

    /** Null once no budget counts it. The disk has it. */
    private @Nullable ShardEntry entry;

    private Change(@Nullable ShardEntry entry, boolean needsBody, int size, Need need) {
      this.entry = entry;
      this.needsBody = needsBody;
      mayBeWhole = entry == null || needsBody || entry.getKind() == ShardEntry.Kind.PUT;
      this.need = need;
      this.size = size;
    }

    @Nullable ShardEntry entry() {
      return entry;
    }

    /** What a caller waits to hear that it has committed on. */
    Need awaited() {
      return result == null ? Need.MEMBERS : need;
    }
  }

  private final Budget own = new Budget(4096, 16 << 20);
  private final Budget shared;
  private final List<Change> changes = new ArrayList<>();
  private long committed;
  private long bytes;

  Tail(Budget shared, long committed) {
    this.shared = shared;
    this.committed = committed;
  }

  long committed() {
    return committed;
  }

  long last() {
    return committed + changes.size();
  }

  /** Of the entries that this primary appended, awaited or not. */
  long bytes() {
    return bytes;
  }

  boolean full() {
    return own.spent() || shared.spent();
  }

  Change at(long position) {
    return changes.get((int) (position - committed - 1));
  }

  /** The caller waits for the last entry, which is charged for all. */
  Async<Done> add(List<Proposal> proposals, int bytes, Need need) {
    for (Proposal each : proposals.subList(0, proposals.size() - 1)) {
      changes.add(new Change(each.entry(), each.needsBody(), 0, Need.MEMBERS));
    }
    Proposal last = proposals.getLast();
    return await(new Change(last.entry(), last.needsBody(), bytes, need));
  }

  private Async<Done> await(Change change) {
    var result = new Async<Done>();
    change.result = result;
    changes.add(change);
    bytes += change.size;
    own.add(1, change);
    shared.add(1, change);
    return result;
  }

  /** Makes room for entries that are only on the disk. */
  void extendTo(long position) {
    while (last() < position) {
      changes.add(new Change(null, true, 0, Need.MEMBERS));
    }
  }

  /** For {@link ShardLookahead}. */
  int peek() {
    return changes.isEmpty() ? 0 : changes.getFirst().size;
  }

  /** Returns what the first entry's caller waits on, if anyone still does. */
  @Nullable Async<Done> commitFirst() {
    committed++;
    bytes -= peek();
    return takeResult(changes.removeFirst());
  }

  /**
   * Lets go of all callers. The entries stay on disk, but a stuck shard no longer crowds out the
   * others.
   */
  List<Async<Done>> takeResults() {
    var results = new ArrayList<Async<Done>>();
    for (Change change : changes) {
      change.entry = null;
      Async<Done> result = takeResult(change);
      if (result != null) {
        results.add(result);
      }
    }
    return results;
  }

  private @Nullable Async<Done> takeResult(Change change) {
    Async<Done> result = change.result;
    if (result != null) {
      change.result = null;
      own.add(-1, change);
      shared.add(-1, change);
    }
    return result;
  }
}
