package io.tenure.core.shard;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's uncommitted entries, with whoever waits for each. */
final class Tail {
  private static final int MAX_ENTRIES = 4096;
  private static final long MAX_BYTES = 16 << 20;

  /** What all of a host's tails hold together. The limits keep a full queue to a short wait. */
  static final class Budget {
    private static final int MAX_HOST_ENTRIES = 32_768;
    private static final long MAX_HOST_BYTES = 48 << 20;

    private int entries;
    private long bytes;
  }

  /** One uncommitted entry. */
  static final class Change {
    final ShardEntry entry;

    /** Whether it may be acknowledged only with the full number of copies, within the rules. */
    final boolean save;

    /** What a member that may lack the body is sent. */
    ShardEntry whole;

    @Nullable Async<Done> result;

    Change(ShardEntry entry, ShardEntry whole, boolean save, @Nullable Async<Done> result) {
      this.entry = entry;
      this.whole = whole;
      this.save = save;
      this.result = result;
    }
  }

  private final Budget budget;
  private final List<Change> changes = new ArrayList<>();
  private long committed;
  private long bytes;

  Tail(Budget budget, long committed) {
    this.budget = budget;
    this.committed = committed;
  }

  long committed() {
    return committed;
  }

  long last() {
    return committed + changes.size();
  }

  boolean full() {
    return changes.size() >= MAX_ENTRIES
        || bytes >= MAX_BYTES
        || budget.entries >= Budget.MAX_HOST_ENTRIES
        || budget.bytes >= Budget.MAX_HOST_BYTES;
  }

  Change at(long position) {
    return changes.get((int) (position - committed - 1));
  }

  void add(Change change) {
    changes.add(change);
    account(1, change.whole.getSerializedSize());
  }

  /** Takes the whole tail from the disk, since a new term's members may lack any body. */
  void makeWhole(List<ShardEntry> entries) {
    for (ShardEntry whole : entries) {
      if (whole.getPosition() > last()) {
        add(new Change(whole, whole, false, null));
      } else {
        Change change = at(whole.getPosition());
        account(0, whole.getSerializedSize() - change.whole.getSerializedSize());
        change.whole = whole;
      }
    }
  }

  Change commitFirst() {
    Change change = changes.removeFirst();
    committed++;
    account(-1, -change.whole.getSerializedSize());
    return change;
  }

  /** Removes and returns what the callers wait on. The entries stay. */
  List<Async<Done>> takeResults() {
    var results = new ArrayList<Async<Done>>();
    for (Change change : changes) {
      if (change.result != null) {
        results.add(change.result);
        change.result = null;
      }
    }
    return results;
  }

  void clear() {
    account(-changes.size(), -bytes);
    changes.clear();
  }

  private void account(int moreEntries, long moreBytes) {
    bytes += moreBytes;
    budget.entries += moreEntries;
    budget.bytes += moreBytes;
  }
}
