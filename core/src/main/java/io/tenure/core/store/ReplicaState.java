package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * What a replica's frames add up to. Live changes and recovery both come through {@link #apply}.
 */
final class ReplicaState {
  final KeyHash hash;
  final Index index;
  final RecentHeads recent;
  final Deque<Logged> tail = new ArrayDeque<>(2);
  private final Segments segments;
  private ByteString meta = ByteString.EMPTY;
  private long committed;
  private long lastFrame;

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

  void commit(long position) {
    while (committed < position && !tail.isEmpty()) {
      record(takeFromTail());
      committed++;
    }
  }

  void apply(Frame frame, long address, List<Logged> staged) {
    commit(frame.committed());
    lastFrame = address;
    ShardEntry entry = frame.entry();
    switch (frame.op()) {
      case APPEND -> addToTail(new Logged(entry, address, frame.bodyLost()));
      case MERGE -> record(new Logged(entry, address, frame.bodyLost()));
      case META -> setMeta(entry.getHead());
      case RESET -> reset(entry.getHead(), entry.getPosition(), staged);
      case SNAPSHOT -> reset(entry.getHead(), frame.committed(), staged);
      case DISCARD -> {
        setMeta(entry.getHead());
        index.removeThrough(entry.getPosition());
      }
      case FORGET -> index.removeTombstonesThrough(entry.getPosition());
      case DROP -> clear();
      case CREATE, ROWS, SNAPSHOT_END -> {}
      case STAGE, MOVED, ROLL_CALL -> throw new IllegalArgumentException(frame.op() + " is loose");
    }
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
    while (!tail.isEmpty()) {
      takeFromTail();
    }
    newTail.forEach(this::addToTail);
  }

  private void setMeta(ByteString newMeta) {
    segments.chargeCheckpoint(newMeta.size() - meta.size());
    meta = newMeta;
  }

  private void addToTail(Logged logged) {
    segments.chargeCheckpoint(FrameCodec.bytes(logged.entry()));
    tail.add(logged);
  }

  private Logged takeFromTail() {
    Logged first = tail.removeFirst();
    segments.chargeCheckpoint(-FrameCodec.bytes(first.entry()));
    return first;
  }

  private void record(Logged logged) {
    KeyHash.Digest key = hash.of(logged.entry().getKey());
    index.apply(key, logged);
    recent.update(key, logged.address(), logged.entry().getHead());
  }
}
