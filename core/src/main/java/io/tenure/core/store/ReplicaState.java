package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's frames add up to. Live changes and recovery both come through {@link #apply}.
 */
final class ReplicaState {
  final KeyHash hash;
  final Index index;

  private final RecentHeads recent;
  private final Segments segments;
  private ByteString meta = ByteString.EMPTY;
  private long committed;
  private long lastFrame;
  private KeyHash.Digest lastKey = new KeyHash.Digest(0, 0);

  /** Whether its heads have been asked for, as a backup's never are. */
  private boolean read;

  // The tail is linked through its changes, as a collection would be two more places to wait for.
  private @Nullable IndexUpdate first;
  private @Nullable IndexUpdate last;
  private int tailSize;

  ReplicaState(KeyHash hash, Segments segments, RecentHeads recent, Runnable onDamage) {
    this.recent = recent;
    this.hash = hash;
    this.segments = segments;
    this.index = new Index(segments, onDamage);
  }

  /** How many staged entries a frame takes for its tail. */
  static int stagedFor(Frame frame) {
    return switch (frame.op()) {
      case RESET -> frame.entry().getKey().asReadOnlyByteBuffer().getInt();
      case SNAPSHOT -> (int) frame.entry().getPosition();
      default -> 0;
    };
  }

  ByteString meta() {
    return meta;
  }

  long committed() {
    return committed;
  }

  /** The address of the latest frame in its chain; zero if it has none. */
  long lastFrame() {
    return lastFrame;
  }

  /** Of the entry that was last appended or merged. */
  KeyHash.Digest lastKey() {
    return lastKey;
  }

  int tailSize() {
    return tailSize;
  }

  List<Logged> tail() {
    var tail = new ArrayList<Logged>(tailSize);
    for (IndexUpdate change = first; change != null; change = change.next) {
      tail.add(change.logged());
    }
    return tail;
  }

  /** From now on it follows this replica's changes. */
  RecentHeads recentHeads() {
    read = true;
    return recent;
  }

  /** The change that commits next. */
  @Nullable IndexUpdate oldest() {
    return first;
  }

  void commit(long position) {
    while (committed < position && first != null) {
      index.apply(takeFromTail(first));
      committed++;
    }
  }

  void apply(Frame frame, long address, List<Logged> staged) {
    commit(frame.committed());
    lastFrame = address;
    ShardEntry entry = frame.entry();
    switch (frame.op()) {
      case APPEND -> addToTail(change(Logged.of(frame, address)));
      case MERGE -> index.apply(change(Logged.of(frame, address)));
      case META -> setMeta(entry.getHead());
      case RESET -> reset(entry.getHead(), entry.getPosition(), staged);
      case SNAPSHOT -> reset(entry.getHead(), frame.committed(), staged);
      case DISCARD -> {
        setMeta(entry.getHead());
        index.removeThrough(entry.getPosition());
      }
      case FORGET -> index.removeTombstonesThrough(entry.getPosition());
      case FORGO -> index.removeAt(entry.getPosition());
      case DROP -> clear();
      case CREATE, ROWS, SNAPSHOT_END -> {}
      case STAGE, MOVED, ROLL_CALL -> throw new IllegalArgumentException(frame.op() + " is loose");
    }
  }

  /** In a replay, takes what is known of a frame that cannot be read. */
  void standIn(Listed frame) {
    commit(frame.committed());
    lastFrame = frame.address();
    if (frame.what().hasEntry()) {
      ShardEntry front =
          ShardEntry.newBuilder().setKind(frame.kind()).setPosition(frame.position()).build();
      var change =
          new IndexUpdate(new Logged(front, Row.LOST, FrameCodec.HEADER_BYTES, true), frame.key());
      if (frame.what() == Listed.What.APPEND) {
        addToTail(change);
      } else {
        index.apply(change);
      }
    }
  }

  /** Such an entry has no key, so no other member could be sent it. */
  boolean hasRuinInTail() {
    return tail().stream().anyMatch(entry -> entry.address() == Row.LOST);
  }

  /**
   * Takes the rows of a frame being replayed. When it was written they were in the index already.
   */
  void load(ByteString rows) {
    for (ByteBuffer in = rows.asReadOnlyByteBuffer(); in.hasRemaining(); ) {
      Row row = Row.read(in);
      if (segments.at(row.headAt()) == null) {
        row = row.losing(row.headAt());
      }
      if (!row.isTombstone() && segments.at(row.bodyAt()) == null) {
        row = row.losing(row.bodyAt());
      }
      index.put(row);
    }
  }

  void clear() {
    reset(ByteString.EMPTY, committed, List.of());
    index.removeThrough(Long.MAX_VALUE);
  }

  private void reset(ByteString newMeta, long newCommitted, List<Logged> newTail) {
    setMeta(newMeta);
    committed = newCommitted;
    while (first != null) {
      takeFromTail(first);
    }
    newTail.forEach(logged -> addToTail(change(logged)));
  }

  private void setMeta(ByteString newMeta) {
    segments.chargeCheckpoint(newMeta.size() - meta.size());
    meta = newMeta;
  }

  private void addToTail(IndexUpdate change) {
    segments.chargeTail(change.bytes);
    if (last == null) {
      first = change;
    } else {
      last.next = change;
    }
    last = change;
    tailSize++;
  }

  private IndexUpdate takeFromTail(IndexUpdate oldest) {
    segments.chargeTail(-oldest.bytes);
    first = oldest.next;
    oldest.next = null;
    if (--tailSize == 0) {
      last = null;
    }
    return oldest;
  }

  private IndexUpdate change(Logged logged) {
    KeyHash.Digest key = hash.of(logged.front().getKey());
    lastKey = key;
    if (read) {
      recent.update(key, logged.address(), logged.front().getHead());
    }
    return new IndexUpdate(logged, key);
  }
}
