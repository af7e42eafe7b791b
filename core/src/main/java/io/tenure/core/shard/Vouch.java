package io.tenure.core.shard;

import io.tenure.core.store.Store;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.ShardEntry;

/**
 * How far a replica's primary has said that every member has the log. No whole record commits until
 * every member has synced that, so a rebuild's survivor can tell a record that may have been
 * acknowledged from one that the others may have gone on without.
 */
public final class Vouch {
  private final Replica replica;
  private long unvouchedFrom;
  private boolean mayBeLost;
  private boolean mayBeOlder;

  Vouch(Replica replica, ReplicaMeta meta) {
    this.replica = replica;
    unvouchedFrom = meta.getUnvouchedFrom();
    mayBeLost = meta.getMayLackWord();
    mayBeOlder = meta.getMayBeOlder();
  }

  /** No whole record from here on has committed with this member; 0 if that is not known. */
  public long unvouchedFrom() {
    return unvouchedFrom;
  }

  /**
   * No whole record past this has been acknowledged in the replica's term. If its last vouch is
   * known, every member has the log so far.
   */
  long savedThrough() {
    long last = replica.disk().last();
    return unvouchedFrom == 0 || mayBeLost ? last : Math.min(last, unvouchedFrom - 1);
  }

  /** Notes that every member has the entries before the position. Even old news takes a write. */
  public void write(long position) {
    unvouchedFrom = Math.max(unvouchedFrom, position);
    replica.disk().vouch(unvouchedFrom);
  }

  /** Whether the replica has a whole record whose vouch it may have synced, and then lost. */
  boolean mayBeLost() {
    return mayBeLost;
  }

  /** The host's last write may be gone. This lasts until a new term says what is vouched for. */
  void doubt() {
    if (firstUnvouched() <= replica.disk().last()) {
      replica.probe.count("shard_word_doubted");
      mayBeLost = true;
      replica.save();
    }
  }

  /** Whether the replica may lack any part of what it acknowledged in its last term. */
  boolean mayBeOlder() {
    return mayBeOlder;
  }

  /**
   * The folder may be from an earlier time. This lasts until a new term shows what it lacks.
   *
   * @param surely it is known to lack writes, which no operator's word can undo
   */
  void doubtItsAge(boolean surely) {
    mayBeOlder = true;
    mayBeLost |= surely;
    replica.save();
  }

  /** For a new term, whose start is saved next. */
  void startAt(long position) {
    unvouchedFrom = position;
    mayBeLost = false;
    mayBeOlder = false;
  }

  /**
   * After a rebuild: cuts the tail at the first whole record that the lost members may have lacked.
   * They may have shown the state before it, and cannot have shown this one.
   *
   * @param savedThrough what is known of its term elsewhere. A disk that was put back may have a
   *     record, and lack the vouch that followed
   */
  public void dropUnvouched(long savedThrough) {
    Store.Replica disk = replica.disk();
    if (unvouchedFrom > 0 && unvouchedFrom <= savedThrough) {
      write(savedThrough + 1);
    }
    long first = firstUnvouched();
    if (first <= disk.last()) {
      replica.probe.count("shard_unvouched_dropped");
      disk.reset(replica.meta(), disk.committed(), first - 1);
    }
  }

  /** The first whole record that cannot have committed; the next position if there is none. */
  long firstUnvouched() {
    Store.Replica disk = replica.disk();
    if (unvouchedFrom == 0 || mayBeLost) {
      return disk.last() + 1;
    }
    long at = Math.max(unvouchedFrom, replica.coverage().knownCommitted() + 1);
    Store.Tail tail = disk.tail();
    while (at <= disk.last() && tail.front(at).getKind() != ShardEntry.Kind.PUT) {
      at++;
    }
    return Math.min(at, disk.last() + 1);
  }

  void addTo(ReplicaMeta.Builder meta) {
    meta.setUnvouchedFrom(unvouchedFrom).setMayLackWord(mayBeLost).setMayBeOlder(mayBeOlder);
  }
}
