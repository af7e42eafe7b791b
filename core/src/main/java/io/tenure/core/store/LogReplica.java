package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.store.Frame.Op;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A replica: checks each call, writes its frame, and applies that to the state. */
final class LogReplica extends Records {
  ReplicaObserver observer = ReplicaObserver.NONE;
  private final long id;
  private final RollCall rollCall;
  private final Vouches vouches;
  private final Runnable onDrop;
  private boolean dropped;

  LogReplica(
      ReplicaState state,
      Log log,
      RollCall rollCall,
      Vouches vouches,
      Scheduler scheduler,
      Runnable onDrop) {
    super(state, log, scheduler);
    this.id = state.id;
    this.vouches = vouches;
    this.rollCall = rollCall;
    this.onDrop = onDrop;
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public ByteString meta() {
    return state.meta();
  }

  @Override
  public void setMeta(ByteString meta) {
    write(Op.META, 0, meta);
    observer.metaChanged(this);
  }

  @Override
  public void vouch(long unvouchedFrom) {
    open();
    state.vouch(unvouchedFrom);
    if (log.takesVouches()) {
      vouches.add(state);
    } else {
      write(Op.META, 0, state.meta());
    }
    observer.metaChanged(this);
  }

  @Override
  public long committed() {
    return state.committed();
  }

  @Override
  public long last() {
    return state.committed() + state.tailSize();
  }

  @Override
  public void append(ShardEntry entry) {
    var frame = ByteBuffer.allocate(Frames.bytes(entry));
    Frames.put(frame, id, entry);
    append(frame, 0);
  }

  @Override
  public void append(ByteBuffer frames, int at) {
    long position = Frames.position(frames, at);
    require(position == last() + 1 && Frames.shard(frames, at) == id, "append", position);
    open();
    long previous = state.lastFrame();
    long address = log.append(frames, at, previous, state.committed(), state.slot);
    state.append(frames, at, address);
    rollCall.changed(state);
    rollCall.ledger.addEntry(state, previous, frames, at);
  }

  @Override
  public void commit(long position) {
    require(position <= last(), "commit", position);
    if (position > committed()) {
      state.commit(position);
      rollCall.ledger.committed(state);
    }
  }

  @Override
  public Store.Tail tail() {
    return new TailReader(this);
  }

  @Override
  public void reset(ByteString meta, long committed, long last) {
    require(committed >= committed(), "reset to", committed);
    boolean keeps = committed == committed() && last > committed && last <= last();
    require(keeps || last == committed, "keep its tail through", last);
    if (committed == committed() && last == last()) {
      setMeta(meta);
      return;
    }
    List<Logged> kept = state.tail().subList(0, (int) (last - committed));
    var count = ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, kept.size()));
    write(Op.RESET, Frame.arguments(committed, count, meta), stage(kept));
    observer.metaChanged(this);
  }

  @Override
  public void merge(ShardEntry record) {
    long position = record.getPosition();
    require(position <= committed() && record.getKind() != ShardEntry.Kind.HEAD, "merge", position);
    Row old = state.index().find(state.hash.of(record.getKey()));
    if (old == null
        || old.position() < position
        || (old.position() == position && old.isDamaged())) {
      write(Op.MERGE, record, List.of());
      bookmark.forget();
    }
  }

  @Override
  public void forgetTombstones(long through) {
    if (state.index().mayHaveTombstonesThrough(through)) {
      write(Op.FORGET, through, ByteString.EMPTY);
    }
  }

  @Override
  public void discard(ByteString meta, long through) {
    observer.discarding(this, through);
    write(Op.DISCARD, through, meta);
    observer.metaChanged(this);
  }

  @Override
  public void forgo(long position) {
    write(Op.FORGO, position, ByteString.EMPTY);
    bookmark.forget();
  }

  @Override
  public List<Long> damaged() {
    // Asked for each batch. Damage that a waiting commit brings is told when that is applied.
    return log.hasDamagedRows() && state.indexAsItLies().hasDamage()
        ? state.index().damagedPositions()
        : List.of();
  }

  @Override
  public long bytes() {
    return state.index().bytes();
  }

  @Override
  public long records() {
    return state.index().records();
  }

  @Override
  public void drop() {
    if (isOnDisk()) {
      observer.discarding(this, Long.MAX_VALUE);
      write(Op.DROP, 0, ByteString.EMPTY);
    }
    if (!dropped) {
      dropped = true;
      rollCall.dropped(state);
      state.close();
      onDrop.run();
    }
  }

  boolean isOnDisk() {
    return !dropped && state.lastFrame() != 0;
  }

  /**
   * Writes all but the rows again, the tail included, so that no earlier frame is needed for it.
   */
  void beginSnapshot() {
    ShardEntry arguments = Frame.arguments(state.tailSize(), state.hash.secret(), meta());
    write(Op.SNAPSHOT, arguments, stage(state.tail()));
  }

  void writeRows(ByteString rows) {
    write(Op.ROWS, 0, rows);
  }

  void endSnapshot() {
    write(Op.SNAPSHOT_END, 0, ByteString.EMPTY);
  }

  /** The staged frames must come right before the one that takes them. */
  private List<Logged> stage(Collection<Logged> entries) {
    open();
    vouches.write();
    var staged = new ArrayList<Logged>();
    for (Logged old : entries) {
      long address = log.appendLater(old.bytes(), () -> staged(old));
      staged.add(new Logged(old.front(), address, old.bytes(), old.bodyLost()));
    }
    return staged;
  }

  /** Its length is fixed before its body is read, so zeros stand in for one that is damaged. */
  private Frame staged(Logged old) {
    ByteString body = log.body(old);
    ByteString filling = body != null ? body : ByteString.copyFrom(new byte[old.bodyBytes()]);
    return new Frame(
        Op.STAGE, id, 0, 0, old.front().toBuilder().setBody(filling).build(), body == null);
  }

  private void write(Op op, long position, ByteString head) {
    write(op, Frame.arguments(position, ByteString.EMPTY, head), List.of());
  }

  private void write(Op op, ShardEntry entry, List<Logged> staged) {
    open();
    vouches.write();
    chain(op, entry, staged);
  }

  private void open() {
    if (dropped) {
      throw new IllegalStateException("Replica " + id + " was dropped");
    }
    if (state.lastFrame() == 0) {
      state.shared.hasNewReplica = true;
      chain(Op.CREATE, Frame.arguments(0, state.hash.secret(), ByteString.EMPTY), List.of());
    }
  }

  private void chain(Op op, ShardEntry entry, List<Logged> staged) {
    var frame = new Frame(op, id, state.lastFrame(), committed(), entry, entry.getBodyLost());
    state.apply(frame, log.append(frame), staged);
    rollCall.changed(state);
    rollCall.ledger.add(frame, state);
  }

  private void require(boolean inOrder, String action, long position) {
    if (!inOrder) {
      throw new IllegalArgumentException(
          "Replica %d cannot %s %d: it has committed %d of %d"
              .formatted(id, action, position, committed(), last()));
    }
  }
}
