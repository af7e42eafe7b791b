package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** What a replica's frames add up to. Live changes and recovery come through the same methods. */
final class ReplicaState {
  /** A whole replay is one turn, and a few replicas never fill a group of {@link Commits}. */
  private static final int MOST_UNAPPLIED = 256;

  private static final long AS_IN_META = -1;

  final long id;
  final int slot;
  final KeyHash hash;
  final Shared shared;

  /** For the {@link Ledger}: it has committed since its last frame or line. */
  boolean commitIsUnnoted;

  /** For {@link Vouches}: the log has yet to be given its latest. */
  boolean vouchIsUnwritten;

  private final Index index;
  private ByteString meta = ByteString.EMPTY;
  private long unvouchedFrom = AS_IN_META;
  private long committed;
  private long lastFrame;

  /** Whether its heads have been asked for, as a backup's never are. */
  private boolean read;

  private int first = EntryPool.NONE;
  private int last = EntryPool.NONE;
  private int tailSize;

  /** So many entries before the tail have committed, and are still linked to it. */
  private int unapplied;

  /** Whether an entry of the tail may bring damage when it commits. */
  private boolean mayLoseBody;

  ReplicaState(long id, KeyHash hash, Shared shared, Runnable onDamage) {
    this.id = id;
    this.hash = hash;
    this.shared = shared;
    index = new Index(shared.segments, onDamage);
    slot = shared.states.add(this);
    shared.segments.chargeReplicas(1);
  }

  /** How many staged entries a frame takes for its tail. */
  static int stagedFor(Frame frame) {
    return switch (frame.op()) {
      case RESET -> frame.entry().getKey().asReadOnlyByteBuffer().getInt();
      case SNAPSHOT -> (int) frame.entry().getPosition();
      default -> 0;
    };
  }

  Index index() {
    applyCommits();
    return index;
  }

  /** It may lack this turn's {@link Commits}. */
  Index indexAsItLies() {
    return index;
  }

  ByteString meta() {
    if (unvouchedFrom == AS_IN_META) {
      return meta;
    }
    try {
      var changed = ReplicaMeta.parseFrom(meta).toBuilder().setUnvouchedFrom(unvouchedFrom);
      return changed.build().toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Replica " + id + " has metadata of another kind", e);
    }
  }

  long unvouchedFrom() {
    return unvouchedFrom;
  }

  void vouch(long from) {
    unvouchedFrom = from;
  }

  long committed() {
    return committed;
  }

  /** The address of the latest frame in its chain; zero if it has none. */
  long lastFrame() {
    return lastFrame;
  }

  int tailSize() {
    return tailSize;
  }

  List<Logged> tail() {
    var tail = new ArrayList<Logged>(tailSize);
    for (int entry = oldest(); entry != EntryPool.NONE; entry = shared.entries.next(entry)) {
      tail.add(shared.entries.logged(entry));
    }
    return tail;
  }

  /** From now on it follows this replica's changes. */
  RecentHeads recentHeads() {
    read = true;
    return shared.recent;
  }

  /** The entry that commits next. */
  int oldest() {
    applyCommits();
    return first;
  }

  /** It may be one of this turn's {@link Commits}. */
  int firstAsItLies() {
    return first;
  }

  /** For {@link Commits}. Says whether the next has committed too. */
  boolean applyFirst() {
    int entry = takeFirst();
    index.apply(shared.entries, entry);
    shared.entries.free(entry);
    return --unapplied > 0;
  }

  /** Of an entry in the tail, whose body has just been read. */
  void setBodyLost(int entry, boolean lost) {
    shared.entries.setBodyLost(entry, lost);
    mayLoseBody |= lost;
  }

  void commit(long position) {
    int count = Math.clamp(position - committed, 0, tailSize);
    committed += count;
    tailSize -= count;
    unapplied += count;
    if (count > 0 && unapplied == count) {
      shared.commits.add(this);
    }
    if (mayLoseBody) {
      shared.commits.apply();
      mayLoseBody = tailSize > 0;
    } else if (unapplied > MOST_UNAPPLIED) {
      shared.commits.apply();
    }
  }

  /** Its chain goes on at the address, with a frame or a line that was written at that commit. */
  void chain(long address, long committedThen) {
    commit(committedThen);
    lastFrame = address;
  }

  /** Takes an {@code APPEND} whose front is in the buffer. Its key is then the last one hashed. */
  int append(ByteBuffer in, int at, long address) {
    lastFrame = address;
    addToTail(entry(in, at, address));
    return last;
  }

  /** Takes any other frame of its chain. */
  void apply(Frame frame, long address, List<Logged> staged) {
    chain(address, frame.committed());
    ShardEntry entry = frame.entry();
    RowTable rows = index.table();
    long position = entry.getPosition();
    switch (frame.op()) {
      case MERGE -> merge(entry(Logged.of(frame, address)));
      case META -> setMeta(entry.getHead());
      case RESET -> reset(entry.getHead(), position, staged);
      case SNAPSHOT -> reset(entry.getHead(), frame.committed(), staged);
      case DISCARD -> {
        setMeta(entry.getHead());
        index().removeIf(row -> rows.position(row) <= position);
      }
      case FORGET ->
          index().removeIf(row -> rows.bodyAt(row) == Row.NONE && rows.position(row) <= position);
      case FORGO -> index().removeIf(row -> rows.position(row) == position);
      case CREATE, ROWS, SNAPSHOT_END, DROP -> {}
      case APPEND, STAGE, MOVED, ROLL_CALL, VOUCHES ->
          throw new IllegalArgumentException(frame.op() + " is not applied here");
    }
  }

  /** In a replay, takes what is known of a frame that cannot be read. */
  void standIn(Listed frame) {
    chain(frame.address(), frame.committed());
    if (frame.what().hasEntry()) {
      ShardEntry front =
          ShardEntry.newBuilder().setKind(frame.kind()).setPosition(frame.position()).build();
      var ruin = new Logged(front, Row.LOST, Frames.HEADER_BYTES, true);
      hash.take(frame.key());
      int entry = shared.entries.add(Frames.frontOf(ruin), 0, Row.LOST, hash);
      if (frame.what() == Listed.What.APPEND) {
        addToTail(entry);
      } else {
        merge(entry);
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
      if (shared.segments.at(row.headAt()) == null) {
        row = row.losing(row.headAt());
      }
      if (!row.isTombstone() && shared.segments.at(row.bodyAt()) == null) {
        row = row.losing(row.bodyAt());
      }
      index().put(row);
    }
  }

  /** Gives back all that it has, its slot too. */
  void close() {
    reset(ByteString.EMPTY, committed, List.of());
    index().removeIf(_ -> true);
    shared.states.remove(slot);
    shared.segments.chargeReplicas(-1);
  }

  private void applyCommits() {
    if (unapplied > 0) {
      shared.commits.apply();
    }
  }

  private void merge(int entry) {
    index().apply(shared.entries, entry);
    shared.entries.free(entry);
  }

  private void reset(ByteString newMeta, long newCommitted, List<Logged> newTail) {
    setMeta(newMeta);
    committed = newCommitted;
    while (oldest() != EntryPool.NONE) {
      shared.entries.free(takeFirst());
    }
    tailSize = 0;
    newTail.forEach(logged -> addToTail(entry(logged)));
  }

  private void setMeta(ByteString newMeta) {
    shared.segments.chargeCheckpoint(newMeta.size() - meta.size());
    meta = newMeta;
    unvouchedFrom = AS_IN_META;
  }

  private void addToTail(int entry) {
    shared.segments.chargeTail(shared.entries.bytes(entry));
    mayLoseBody |= shared.entries.bodyLost(entry);
    tailSize++;
    if (first == EntryPool.NONE) {
      first = entry;
    } else {
      shared.entries.setNext(last, entry);
    }
    last = entry;
  }

  private int takeFirst() {
    int oldest = first;
    shared.segments.chargeTail(-shared.entries.bytes(oldest));
    first = shared.entries.next(oldest);
    return oldest;
  }

  private int entry(Logged logged) {
    return entry(Frames.frontOf(logged), 0, logged.address());
  }

  private int entry(ByteBuffer in, int at, long address) {
    hash.take(in, at + Frames.HEADER_BYTES, Frames.keyBytes(in, at));
    if (read) {
      shared.recent.update(hash, address, in, at);
    }
    return shared.entries.add(in, at, address, hash);
  }
}
