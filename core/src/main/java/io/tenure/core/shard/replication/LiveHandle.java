package io.tenure.core.shard.replication;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.Damage;
import io.tenure.core.shard.Need;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.Ruin;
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

  /** About what an entry takes besides its key, head and body. */
  private static final int ENTRY_BYTES = 12;

  private final Primary primary;
  private final Replica replica;
  private final Damage damage;
  private final Store.Replica disk;
  private final long number;
  private final boolean hasPostponedGrants;
  private final List<Runnable> endListeners = new ArrayList<>();
  private final List<Runnable> damageListeners = new ArrayList<>(1);
  private boolean serving = true;
  private long preservedInShortage;

  LiveHandle(Primary primary, long number) {
    this.primary = primary;
    replica = primary.replica;
    disk = primary.disk;
    damage = replica.damage();
    this.number = number;
    hasPostponedGrants = primary.lodgings.hasPostponed();
  }

  void end() {
    serving = false;
    endListeners.forEach(Runnable::run);
    endListeners.clear();
  }

  @Override
  public ShardId shard() {
    return replica.id;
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
  public @Nullable Refusal whyMisplaced() {
    return primary.members().whyMisplaced();
  }

  @Override
  public void requireRules() {
    Refusal refusal = serving ? primary.members().whyCannotSave() : ended();
    if (refusal == null) {
      refusal = primary.members().whyCannotGrow(MemoryState.MEMORY_TIGHT);
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  @Override
  public boolean lacksOnlyAReplica() {
    Members members = primary.members();
    return members.areShortHanded()
        && members.whyMisplaced() == null
        && members.whyOneObjects() == null;
  }

  @Override
  public boolean hasRoomToSpare() {
    Members members = primary.members();
    return members.whyCannotGrow(MemoryState.MEMORY_TIGHT) == null
        && members.whyOneObjects() == null;
  }

  @Override
  public Async<Done> commit(Change change, boolean patient) {
    Refusal refusal = serving ? whyNot(change) : ended();
    if (refusal != null) {
      return Async.refused(refusal);
    }
    if (primary.tail.full()) {
      return Async.refused(primary.overloaded());
    }
    int bytes;
    try {
      bytes = Math.clamp(bytesOf(change), 0, Integer.MAX_VALUE);
    } catch (Refusal damaged) {
      return Async.refused(damaged);
    }
    Refusal noRoom = whyNoRoom(change, bytes);
    if (noRoom != null) {
      primary.count("shard_save_without_room");
      return Async.refused(noRoom);
    }
    append(change, patient && primary.gainsByPatience(bytes));
    return primary.await(bytes, change.need());
  }

  @Override
  public boolean isCrowded() {
    return primary.isCrowded();
  }

  @Override
  public void hurry() {
    if (serving) {
      primary.hurry();
    }
  }

  /**
   * With the body that an incomplete member needs, since a head alone would outrank the record that
   * is being copied, and hide its body. That is read again as it is sent, but damage found here
   * costs only this change.
   */
  private long bytesOf(Change change) {
    return switch (change) {
      case Change.Single single ->
          ENTRY_BYTES
              + single.key().size()
              + single.head().size()
              + (needsBody(single) ? disk().body(single.key()) : single.body()).size();
      case Change.Batch batch -> batch.changes().stream().mapToLong(this::bytesOf).sum();
    };
  }

  private @Nullable Refusal whyNoRoom(Change change, int bytes) {
    if (change.need() == Need.RULES) {
      return primary.loans.whyCannotCover(bytes);
    }
    return change instanceof Change.Single single && needsBody(single)
        ? primary.loans.whyNewcomersCannotCover(bytes, primary.members().backups)
        : null;
  }

  private boolean needsBody(Change.Single change) {
    return change.kind() == ShardEntry.Kind.HEAD && primary.needsBody(change.key());
  }

  private void append(Change change, boolean patient) {
    switch (change) {
      case Change.Single single -> primary.append(single, needsBody(single), patient);
      case Change.Batch batch -> batch.changes().forEach(each -> append(each, patient));
    }
  }

  private @Nullable Refusal whyNot(Change change) {
    return switch (change) {
      case Change.Amend _, Change.Grant _, Change.Mark _, Change.Remove _ -> null;
      case Change.Preserve copy -> whyCannotPreserve(RECORD_BYTES + copy.body().size());
      case Change.Save _, Change.SaveHead _, Change.Note _, Change.Batch _ -> {
        Refusal unmet = primary.members().whyCannotMeet(change.need());
        if (unmet != null) {
          yield unmet;
        }
        Refusal full = primary.members().whyCannotGrow(MemoryState.MEMORY_FULL);
        yield full != null && addsRecord(change) ? full : null;
      }
    };
  }

  private boolean addsRecord(Change change) {
    return switch (change) {
      case Change.Single single -> disk().position(single.key()) == 0;
      case Change.Batch batch ->
          batch.changes().stream().filter(this::addsRecord).count()
              > batch.changes().stream().filter(Change.Remove.class::isInstance).count();
    };
  }

  private @Nullable Refusal whyCannotPreserve(int bytes) {
    Refusal shortage = primary.members().whyCannotGrow(MemoryState.MEMORY_FULL);
    shortage = shortage == null ? primary.members().whyOneObjects() : shortage;
    if (shortage != null && preservedInShortage > MOST_PRESERVED_IN_SHORTAGE) {
      return shortage;
    }
    Refusal noRoom = shortage == null ? primary.loans.whyCannotCover(bytes) : null;
    if (noRoom == null) {
      preservedInShortage = shortage == null ? 0 : preservedInShortage + bytes;
    }
    return noRoom;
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
    return serving && primary.savesFromACompleteCopy() && primary.members().backupsComplete();
  }

  @Override
  public boolean isFullyReplicated(ByteString key) {
    return serving && primary.savesFromACompleteCopy() && !primary.needsBody(key);
  }

  @Override
  public boolean isShort(ByteString key) {
    return (!serving || primary.hasShortRecords()) && replica.shortRecords().contains(key);
  }

  @Override
  public boolean relaxed() {
    return primary.members().relaxed;
  }

  @Override
  public List<ShardEntry> headsOfDamaged() {
    return disk().headsOfDamaged().stream().filter(head -> !lacksItsGrant(head.getKey())).toList();
  }

  @Override
  public boolean hasUnreadable() {
    return headsOfDamaged().size() < damage.positions().size();
  }

  @Override
  public List<Ruin> ruins() {
    return serving ? damage.keyless() : List.of();
  }

  @Override
  public void onDamage(Runnable listener) {
    damageListeners.add(listener);
    checkDamage();
  }

  void checkDamage() {
    if (serving && !damage.positions().isEmpty()) {
      List<Runnable> due = List.copyOf(damageListeners);
      damageListeners.clear();
      due.forEach(Runnable::run);
    }
  }

  @Override
  public long bytes() {
    return disk().bytes();
  }

  @Override
  public long records() {
    return disk().records();
  }

  @Override
  public Scan scan() {
    Store.Keys keys = disk().keys();
    return new Scan() {
      @Override
      public Async<Done> fetch() {
        return serving ? keys.fetch() : Async.DONE;
      }

      @Override
      public List<Store.Front> fronts(int limit) {
        if (!serving) {
          throw ended();
        }
        damage.requireAllKnown();
        if (hasPostponedGrants) {
          throw Store.damage();
        }
        return keys.fronts(limit);
      }
    };
  }

  private Store.Replica diskFor(ByteString key) {
    Store.Replica served = disk();
    damage.requireKnown(key);
    if (lacksItsGrant(key)) {
      throw Store.damage();
    }
    return served;
  }

  private boolean lacksItsGrant(ByteString key) {
    return hasPostponedGrants && primary.lodgings.isPostponed(key);
  }

  /** After the handle the disk may belong to another term, or be gone. */
  private Store.Replica disk() {
    if (!serving) {
      throw ended();
    }
    return disk;
  }

  private Refusal ended() {
    return new Refusal(ErrorCode.UNAVAILABLE, "this host no longer serves shard " + shard(), 20);
  }
}
