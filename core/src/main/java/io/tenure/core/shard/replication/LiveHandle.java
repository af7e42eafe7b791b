package io.tenure.core.shard.replication;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Need;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.work.Permit;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The face that a {@link Primary} shows to the layers above, until a change's outcome is in doubt.
 */
final class LiveHandle implements PrimaryHandle {
  /** Lasts until a member that is short of room has been replaced, and fits in its reserve. */
  private static final int MOST_PRESERVED_IN_SHORTAGE = 256 << 10;

  /** About what a record takes besides its body. */
  private static final int RECORD_BYTES = 256;

  private final Primary primary;
  private final long number;
  private final List<Runnable> endListeners = new ArrayList<>();
  private final List<Runnable> damageListeners = new ArrayList<>(1);
  private boolean serving = true;
  private long preservedInShortage;

  LiveHandle(Primary primary, long number) {
    this.primary = primary;
    this.number = number;
  }

  void end() {
    serving = false;
    endListeners.forEach(Runnable::run);
    endListeners.clear();
  }

  @Override
  public ShardId shard() {
    return primary.replica().id;
  }

  @Override
  public long firstTerm() {
    return number;
  }

  @Override
  public long position() {
    return serving ? disk().committed() : Long.MAX_VALUE;
  }

  @Override
  public boolean serving() {
    return serving;
  }

  @Override
  public void onEnd(Runnable listener) {
    if (serving) {
      endListeners.add(listener);
    } else {
      listener.run();
    }
  }

  @Override
  public Async<Done> fetch(ByteString key) {
    return serving ? disk().fetch(key) : Async.DONE;
  }

  @Override
  public @Nullable ByteString head(ByteString key) {
    return diskFor(key).head(key);
  }

  @Override
  public ByteString body(ByteString key, Permit permit) {
    permit.take(bodyBytes(key));
    return diskFor(key).body(key);
  }

  @Override
  public int bodyBytes(ByteString key) {
    return disk().bodyBytes(key);
  }

  @Override
  public Async<Done> save(ByteString key, ByteString head, ByteString body) {
    return put(key, head, body, Need.RULES);
  }

  @Override
  public @Nullable Refusal whyMisplaced() {
    return primary.whyMisplaced();
  }

  @Override
  public Async<Done> saveHead(ByteString key, ByteString head) {
    return put(key, head, ByteString.EMPTY, Need.REPLICAS);
  }

  @Override
  public void requireRules() {
    Refusal refusal = serving ? primary.whyCannotSave() : ended();
    if (refusal == null) {
      refusal = primary.whyCannotGrow(MemoryState.MEMORY_TIGHT);
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  @Override
  public Async<Done> amend(ByteString key, ByteString head) {
    return change(ShardEntry.Kind.HEAD, key, head, ByteString.EMPTY, Need.MEMBERS);
  }

  @Override
  public Async<Done> note(ByteString key, ByteString head) {
    return put(key, head, ByteString.EMPTY, Need.MEMBERS);
  }

  @Override
  public Async<Done> mark(ByteString key, ByteString head) {
    return change(ShardEntry.Kind.PUT, key, head, ByteString.EMPTY, Need.MEMBERS);
  }

  @Override
  public Async<Done> preserve(ByteString key, ByteString head, ByteString body) {
    if (!serving) {
      return Async.refused(ended());
    }
    Refusal shortage = primary.whyCannotGrow(MemoryState.MEMORY_FULL);
    shortage = shortage == null ? primary.whyAMemberObjects() : shortage;
    if (shortage != null && preservedInShortage > MOST_PRESERVED_IN_SHORTAGE) {
      return Async.refused(shortage);
    }
    Refusal noRoom = shortage == null ? primary.whyHasNoRoomFor(RECORD_BYTES + body.size()) : null;
    if (noRoom != null) {
      return Async.refused(noRoom);
    }
    preservedInShortage = shortage == null ? 0 : preservedInShortage + RECORD_BYTES + body.size();
    return change(ShardEntry.Kind.PUT, key, head, body, Need.MEMBERS);
  }

  @Override
  public Async<Done> remove(ByteString key) {
    return change(ShardEntry.Kind.TOMBSTONE, key, ByteString.EMPTY, ByteString.EMPTY, Need.MEMBERS);
  }

  @Override
  public Async<Done> changeAll(List<ShardEntry.Builder> changes, Need need) {
    return Async.attempt(
        () -> {
          requireRoomFor(changes, need);
          var proposals = new ArrayList<Tail.Proposal>(changes.size());
          for (ShardEntry.Builder change : changes) {
            long position = primary.tail().last() + 1 + proposals.size();
            proposals.add(propose(change.setPosition(position).build()));
          }
          return primary.append(proposals, need);
        });
  }

  private void requireRoomFor(List<ShardEntry.Builder> changes, Need need) {
    Store.Replica disk = disk();
    Refusal unmet = primary.whyCannotMeet(need);
    if (unmet != null) {
      throw unmet;
    }
    Refusal full = primary.whyCannotGrow(MemoryState.MEMORY_FULL);
    if (full != null && changes.stream().anyMatch(change -> disk.position(change.getKey()) == 0)) {
      throw full;
    }
    if (primary.tail().full()) {
      throw primary.overloaded();
    }
  }

  @Override
  public Async<Done> confirm() {
    return serving ? primary.confirm() : Async.refused(ended());
  }

  @Override
  public long waitNanos() {
    return primary.waitNanos();
  }

  @Override
  public boolean isFullyReplicated() {
    return serving && primary.isFullyReplicated();
  }

  @Override
  public boolean isFullyReplicated(ByteString key) {
    return serving && primary.isFullyReplicated(key);
  }

  @Override
  public boolean isShort(ByteString key) {
    return primary.replica().shortRecords().contains(key);
  }

  @Override
  public boolean relaxed() {
    return primary.term().getRelaxed();
  }

  @Override
  public List<ShardEntry> headsOfDamaged() {
    return disk().headsOfDamaged();
  }

  @Override
  public boolean hasUnreadable() {
    return headsOfDamaged().size() < primary.replica().damaged().size();
  }

  @Override
  public void onDamage(Runnable listener) {
    damageListeners.add(listener);
    checkDamage();
  }

  void checkDamage() {
    if (serving && !disk().damaged().isEmpty()) {
      List<Runnable> due = List.copyOf(damageListeners);
      damageListeners.clear();
      due.forEach(Runnable::run);
    }
  }

  @Override
  public Scan scan() {
    Store.Keys keys = disk().keys();
    return limit -> {
      if (!serving) {
        throw ended();
      }
      primary.replica().requireAllKnown();
      return keys.fronts(limit);
    };
  }

  private Async<Done> put(ByteString key, ByteString head, ByteString body, Need need) {
    Refusal unmet = serving ? primary.whyCannotMeet(need) : null;
    if (unmet != null) {
      return Async.refused(unmet);
    }
    Refusal full = serving ? primary.whyCannotGrow(MemoryState.MEMORY_FULL) : null;
    return full != null && disk().position(key) == 0
        ? Async.refused(full)
        : change(ShardEntry.Kind.PUT, key, head, body, need);
  }

  private Async<Done> change(
      ShardEntry.Kind kind, ByteString key, ByteString head, ByteString body, Need need) {
    if (!serving) {
      return Async.refused(ended());
    }
    if (primary.tail().full()) {
      return Async.refused(primary.overloaded());
    }
    ShardEntry entry =
        ShardEntry.newBuilder()
            .setPosition(primary.tail().last() + 1)
            .setKind(kind)
            .setKey(key)
            .setHead(head)
            .setBody(body)
            .build();
    return Async.attempt(() -> primary.append(List.of(propose(entry)), need));
  }

  /**
   * Alone, a head would outrank the record that is being copied, and hide its body. That is read
   * again as it is sent, but damage found here costs only this change.
   */
  private Tail.Proposal propose(ShardEntry entry) {
    boolean needsBody =
        entry.getKind() == ShardEntry.Kind.HEAD && primary.needsBody(entry.getKey());
    return new Tail.Proposal(entry, needsBody, needsBody ? disk().body(entry.getKey()).size() : 0);
  }

  private Store.Replica diskFor(ByteString key) {
    Store.Replica disk = disk();
    primary.replica().requireKnown(key);
    return disk;
  }

  /** After the handle the disk may belong to another term, or be gone. */
  private Store.Replica disk() {
    if (!serving) {
      throw ended();
    }
    return primary.replica().disk();
  }

  private Refusal ended() {
    return new Refusal(ErrorCode.UNAVAILABLE, "this host no longer serves shard " + shard(), 20);
  }
}
