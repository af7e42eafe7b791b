package io.tenure.core.record;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A turn that makes one change to a {@linkplain FlatHead plain} object, and its result. It opens
 * only where a {@link RecordTurn} would have nothing to wait for or to prepare, and then does just
 * what that would. Its holder must commit or {@link #leave} before giving up the thread.
 */
public final class QuickTurn<T> extends Async<T> implements Runnable {
  private final Countersigns countersigns;
  private final ServedShard served;
  private final ByteString key;
  private final FlatHead head;
  private final int list;
  private final KeyLocks.Lock lock;
  private Signature signature = Signature.NEEDLESS;
  private @Nullable T answer;
  private @Nullable Async<Done> commit;

  private QuickTurn(
      Countersigns countersigns,
      ServedShard served,
      ByteString key,
      KeyLocks.Lock lock,
      FlatHead head,
      int list) {
    this.countersigns = countersigns;
    this.served = served;
    this.key = key;
    this.lock = lock;
    this.head = head;
    this.list = list;
  }

  /** Null unless the seat is this cluster's own, has no standby, and has the object at hand. */
  static <T> @Nullable QuickTurn<T> open(
      ConfigView configView, Countersigns countersigns, ServedShard served, int seat, String id) {
    Seat own = configView.group().seat();
    ListChain chain =
        own != null && own.getId() == seat ? configView.findChain(served.table(), seat) : null;
    KeeperList list = chain == null ? null : ConfigView.current(chain);
    if (list == null
        || list.getHolderSince() != 0
        || list.getMembersCount() > 1
        || configView.losses().forgot(seat, served.table(), id)) {
      return null;
    }
    ByteString key = new Key(Key.Kind.HOME, seat, 0, id).bytes();
    KeyLocks.Lock lock = served.tryLockAtHand(key);
    if (lock == null) {
      return null;
    }
    FlatHead head = readIfPlain(served, key);
    if (head == null || head.list() > list.getIndex()) {
      lock.release();
      return null;
    }
    return new QuickTurn<>(countersigns, served, key, lock, head, list.getIndex());
  }

  private static @Nullable FlatHead readIfPlain(ServedShard served, ByteString key) {
    try {
      PrimaryHandle primary = served.primary();
      ByteString stored = primary.head(key);
      return stored == null || primary.isShort(key) ? null : FlatHead.parse(stored);
    } catch (Refusal unreadable) {
      return null;
    }
  }

  public Ownership ownership() {
    return head.ownership();
  }

  /** See {@link Heads#needsHint}. A save the full way reminds the host of that. */
  public boolean needsHint() {
    return !head.hinted() && ownership().generation() > 1;
  }

  public ByteString stamp() {
    return head.stamp();
  }

  /** Null if the state is damaged, or so large that a permit must count it. */
  public @Nullable ByteString smallState() {
    try {
      PrimaryHandle primary = served.primary();
      return Memory.isLarge(primary.bodyBytes(key)) ? null : primary.body(key, Permit.WITHIN_STEP);
    } catch (Refusal unreadable) {
      return null;
    }
  }

  /** Frees the key. */
  public void leave() {
    lock.release();
  }

  /** Has the answer wait for the voters, as {@link SeatRecords#countersign} does. */
  public void countersign(boolean patient) {
    signature = Signature.ask(countersigns, patient, ErrorCode.UNKNOWN);
  }

  /** As {@link SeatRecord#grant}. */
  public void grant(Ownership next, T told) {
    commit(
        new Change.Grant(key, bytes(next, head.list(), head.sequence(), stamp()), this),
        false,
        told);
  }

  /** As {@link SeatRecord#change}. */
  public void save(Ownership next, ByteString stamp, ByteString state, T told) {
    commit(new Change.Save(key, bytes(next, list, head.sequence() + 1, stamp), state), true, told);
  }

  /** As {@link SeatRecord#changeAtHome}. */
  public void amend(Ownership next, T told) {
    commit(new Change.Amend(key, bytes(next, head.list(), head.sequence(), stamp())), true, told);
  }

  private ByteString bytes(Ownership next, int inList, long sequence, ByteString stamp) {
    if (!next.mayFollow(ownership())) {
      throw new IllegalStateException(next + " follows " + ownership());
    }
    return new FlatHead(next, inList, sequence, stamp, head.hinted()).toByteString();
  }

  private void commit(Change.Single change, boolean mayWait, T told) {
    answer = told;
    Async<Done> begun;
    try {
      begun = served.commitUnwanted(change, mayWait);
    } catch (Refusal unchanged) {
      begun = Async.refused(unchanged);
    }
    commit = begun;
    begun.always(this);
  }

  /** When a grant has overtaken a save, and when the commit has an outcome. */
  @Override
  public void run() {
    Refusal refusal = requireNonNull(commit).refusal();
    if (commit.isDone()) {
      leave();
    }
    T told = answer;
    answer = null;
    if (told != null) {
      signature.tell(countersigns, refusal == null ? Async.of(told) : Async.refused(refusal), this);
    }
  }
}
