package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;

/**
 * One entry of the log. {@link Frames} has its layout.
 *
 * @param previous the address of the replica's frame before this one, so that a lost one is noticed
 * @param committed how far the replica had committed, which saves commits a write of their own
 * @param entry a record's change; for other operations, their arguments
 * @param bodyLost the body failed its checksum, now or before the entry was written again
 */
record Frame(
    Op op, long replica, long previous, long committed, ShardEntry entry, boolean bodyLost) {
  /** What a frame does. They are in the order of their codes. */
  enum Op {
    /** Adds the entry to the tail. */
    APPEND(1),
    /** Makes the entry a committed record. */
    MERGE(2),
    /** An entry for the tail that the next {@link #RESET} or {@link #SNAPSHOT} sets. */
    STAGE(3),
    /**
     * A record in its new place, which means nothing until {@link #ROWS} point at it; or an {@link
     * Echo}.
     */
    MOVED(4),
    /** Begins a replica. The key is the secret of its hash. */
    CREATE(5),
    /** The head is the metadata. */
    META(6),
    /** The head is the metadata, the key the new tail's length, the position what it follows. */
    RESET(7),
    /** The head is the metadata; records up to the position go. */
    DISCARD(8),
    /** Tombstones up to the position go. */
    FORGET(9),
    DROP(10),
    /** The head is the metadata, the key the hash's secret, the position the tail's length. */
    SNAPSHOT(11),
    /** The head is rows of the index, as they are at this point of the log. */
    ROWS(12),
    /** Every row has been written since the {@link #SNAPSHOT}. */
    SNAPSHOT_END(13),
    /**
     * The head names the last frame of each replica changed since the address in the position. The
     * body is lines of the {@link Ledger}.
     */
    ROLL_CALL(14),
    /** The record at the position goes. Since 0.3.1. */
    FORGO(15),
    /** The head is lines of {@link Vouches}. Since 0.4.0. */
    VOUCHES(16);

    final int code;

    Op(int code) {
      this.code = code;
    }
  }

  /** A frame outside every replica's chain. */
  static Frame loose(Op op, long replica, ShardEntry entry) {
    return new Frame(op, replica, 0, 0, entry, false);
  }

  static ShardEntry arguments(long position, ByteString key, ByteString head) {
    return ShardEntry.newBuilder().setPosition(position).setKey(key).setHead(head).build();
  }
}
