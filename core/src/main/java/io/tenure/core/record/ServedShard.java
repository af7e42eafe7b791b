package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.SendStamp;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One shard while this host serves it. Work on one key takes its lock; other keys go on meanwhile.
 */
public final class ServedShard {

  public static final Key SHARD_MARK = seatMark(0);

  private final PrimaryHandle primary;
  private final KeyLocks locks;
  private final int lockSpace;

  /** The changes to each mark that wait for its next commit. */
  private final Map<Key, Raising> raisings = new HashMap<>();

  /** The seats' marks that have been read since any mark last changed. */
  private final Map<Integer, ShardMark> seatMarks = new HashMap<>();

  private final CopyPatches patches = new CopyPatches();
  private final Set<Async<?>> waits = new LinkedHashSet<>();
  private final int table;
  private final int index;
  private final long leastVersion;
  private final long sincePosition;
  private long stamps;
  private long pinned;
  private @Nullable Witness witness;
  private @Nullable Confirmations confirmations;
  private @Nullable Feed feed;

  /** Sees records before they change, while a backup is taken. */
  public interface Witness {
    /**
     * Completes when the change's outcome may be told, and is never refused. It throws if the
     * change must not be made.
     *
     * @param amended the new head, if the change is to that alone
     */
    Async<Done> beforeChange(ByteString key, @Nullable Head amended);

    boolean needs(Key image);
  }

  private record Raising(List<UnaryOperator<ShardMark.Builder>> changes, Async<Done> committed) {}

  ServedShard(PrimaryHandle primary, KeyLocks locks, long givenUpIn, long sincePosition) {
    this.sincePosition = sincePosition;
    this.primary = primary;
    this.locks = locks;
    lockSpace = locks.newSpace();
    table = primary.shard().table();
    index = primary.shard().index();
    // Under an earlier configuration, an emptied shard would be believed to have had nothing.
    leastVersion = Math.max(givenUpIn, mark(SHARD_MARK).getVersion());
  }

  public static Key seatMark(int seat) {
    return new Key(Key.Kind.MARK, seat, 0, "");
  }

  public static Key sessionMark(long session) {
    return new Key(Key.Kind.MARK, 0, 0, Long.toString(session));
  }

  /** Refuses once the handle is over, so that work which was waiting does not go on. */
  public PrimaryHandle primary() {
    if (!primary.serving()) {
      throw changingPrimary();
    }
    return primary;
  }

  public boolean serving() {
    return primary.serving();
  }

  /**
   * Has a wait refused as soon as the handle ends, since nothing could come of it. Its caller would
   * otherwise turn to the next primary unanswered, and so unsure.
   */
  public <T> Async<T> whileServing(Async<T> wait) {
    waits.add(wait);
    wait.always(() -> waits.remove(wait));
    return wait;
  }

  void refuseWaits() {
    List.copyOf(waits).forEach(wait -> wait.refuse(changingPrimary()));
  }

  private Refusal changingPrimary() {
    return Refusals.unavailable("shard " + primary.shard() + " is changing its primary");
  }

  public int table() {
    return table;
  }

  public int index() {
    return index;
  }

  /**
   * Where the controller's log was when this host began to serve the shard. The log records a term
   * as open only once the last primary can confirm nothing more.
   */
  public long sincePosition() {
    return sincePosition;
  }

  /** The head under a key, or {@code absent}, which also gives its type. */
  public <M extends Message> M read(ByteString key, M absent) {
    return parse(primary().head(key), absent);
  }

  /** The head of a record that is about to be replaced, for which its state may be damaged. */
  Head readToReplace(ByteString key) {
    try {
      return read(key, Head.getDefaultInstance());
    } catch (Refusal unreadable) {
      return primary().headsOfDamaged().stream()
          .filter(entry -> entry.getKey().equals(key))
          .map(entry -> parse(entry.getHead(), Head.getDefaultInstance()))
          .findAny()
          .orElseThrow(() -> unreadable);
    }
  }

  @SuppressWarnings("unchecked") // A message's parser yields its own type.
  public static <M extends Message> M parse(@Nullable ByteString head, M absent) {
    try {
      return head == null ? absent : (M) absent.getParserForType().parseFrom(head);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a record passed its checksum but does not parse", e);
    }
  }

  /** Runs the work when the key is free, and keeps the key until its result is in. */
  public <T> Async<T> withKeyLock(ByteString key, Supplier<Async<T>> work) {
    var result = new Async<T>();
    Consumer<KeyLocks.Lock> locked =
        lock -> {
          Async<T> outcome = Async.attempt(work);
          outcome.always(lock::release);
          outcome.forwardTo(result);
        };
    return lock(key, locked) ? result : Async.refused(crowded());
  }

  /** Runs work on many keys at once, and keeps those that it takes until its result is in. */
  public <T> Async<T> withFreeKeys(Function<KeyBatch, Async<T>> work) {
    var batch = new KeyBatch(this);
    Async<T> result = Async.attempt(() -> work.apply(batch));
    result.always(batch::release);
    return result;
  }

  /** Null if the key is in use. */
  KeyLocks.@Nullable Lock tryLock(ByteString key) {
    return locks.tryLock(lockSpace, key);
  }

  /** The same, and also null if the record must come from the device, which then has the key. */
  KeyLocks.@Nullable Lock tryLockAtHand(ByteString key) {
    KeyLocks.Lock lock = tryLock(key);
    if (lock == null) {
      return null;
    }
    Async<Done> fetched = primary.fetch(key);
    if (fetched.isDone()) {
      return lock;
    }
    fetched.always(lock::release);
    return null;
  }

  /**
   * Runs the work when the key is free, unless the line for it is {@linkplain #crowded too long}.
   * The work must throw no refusal, and must release the lock.
   */
  boolean lock(ByteString key, Consumer<KeyLocks.Lock> work) {
    KeyLocks.Lock free = tryLock(key);
    if (free == null) {
      KeyLocks.Lock held = locks.held(lockSpace, key);
      primary.hurry();
      return held.join(() -> work.accept(held));
    }
    // A record that must come from the device makes only its own key wait.
    primary.fetch(key).always(() -> work.accept(free));
    return true;
  }

  static Refusal crowded() {
    return new Refusal(ErrorCode.OVERLOADED, "too many calls are queued for this object", 100);
  }

  /** Commits a change to a record that a backup may have to see first. */
  Async<Done> commit(Change.Single change) {
    return commit(change, false);
  }

  /** A change that no claim waits for is patient for as long as nothing wants its key's lock. */
  Async<Done> commit(Change.Single change, boolean mayWait) {
    return commitUnwanted(change, mayWait && !locks.held(lockSpace, change.key()).isWanted());
  }

  /** For a key that has only just been locked, so that nothing can want it yet. */
  Async<Done> commitUnwanted(Change.Single change, boolean patient) {
    Async<Done> pause = beforeChange(change);
    return toldAfter(pause, primary().commit(change, patient));
  }

  /**
   * An object's record commits on the full number of replicas. So any one of them that outlives the
   * rest has forgotten only amendments: grants, releases and departures. Only a record that holds a
   * state needs the class's rules to be met too.
   */
  static Change.Single saving(ByteString key, Head head, ByteString body) {
    return head.getKind() == Head.Kind.HELD || !body.isEmpty()
        ? new Change.Save(key, head.toByteString(), body)
        : new Change.SaveHead(key, head.toByteString());
  }

  CopyPatches patches() {
    return patches;
  }

  /** See {@link Confirmations#addTo}. */
  Head withConfirmation(ByteString key, Head stored) {
    return confirmations == null ? stored : confirmations.addTo(key, stored);
  }

  /** Most classes never have one, and their changes are so spared two waits for memory. */
  void noteConfirmation(ByteString key, Head confirmed) {
    confirmations = confirmations == null ? new Confirmations() : confirmations;
    confirmations.note(key, confirmed);
  }

  /** See {@link PrimaryHandle#isCrowded}. */
  public boolean isCrowded() {
    return primary.isCrowded();
  }

  /** Whether a new record could be {@linkplain #saving saved} now. */
  public boolean canSave() {
    try {
      primary().requireRules();
      return true;
    } catch (Refusal unmet) {
      return false;
    }
  }

  public Async<Done> remove(ByteString key) {
    return commit(new Change.Remove(key));
  }

  public void witness(@Nullable Witness next) {
    witness = next;
  }

  /** Null unless the class has history. */
  public @Nullable Feed feed() {
    return feed;
  }

  public void feed(@Nullable Feed next) {
    feed = next;
  }

  public boolean isNeededByFeed(Key kept) {
    return feed != null && feed.needs(kept);
  }

  public boolean isNeededByBackup(Key image) {
    return witness != null && witness.needs(image);
  }

  Async<Done> beforeChange(Change.Single change) {
    if (confirmations != null) {
      confirmations.forget(change.key());
    }
    if (change.key().byteAt(0) == Key.Kind.MARK.code()) {
      seatMarks.clear();
    }
    if (feed != null && change.kind() != ShardEntry.Kind.HEAD) {
      feed.beforeChange(change);
    }
    if (witness == null) {
      return Async.DONE;
    }
    Head amended =
        change.kind() == ShardEntry.Kind.HEAD
            ? parse(change.head(), Head.getDefaultInstance())
            : null;
    return witness.beforeChange(change.key(), amended);
  }

  /** A change that was refused at once changed nothing, and its caller may rely on hearing so. */
  static Async<Done> toldAfter(Async<Done> pause, Async<Done> change) {
    return pause.isDone() || change.isDone() ? change : pause.then(over -> change);
  }

  public ShardMark mark(Key key) {
    return read(key.bytes(), ShardMark.getDefaultInstance());
  }

  /** The same for a seat's, which a standby needs twice for each copy. */
  ShardMark markOfSeat(int seat) {
    ShardMark mark = serving() ? seatMarks.get(seat) : null;
    if (mark == null) {
      mark = mark(seatMark(seat));
      // A change that is under way holds the lock.
      KeyLocks.Lock unused = tryLock(seatMark(seat).bytes());
      if (unused != null) {
        seatMarks.put(seat, mark);
        unused.release();
      }
    }
    return mark;
  }

  /**
   * Commits a change to a mark, unless it changes nothing. Thousands may come at once, so all that
   * wait share one commit.
   */
  public Async<Done> raise(Key key, UnaryOperator<ShardMark.Builder> change) {
    return raise(key, false, change);
  }

  /** The same, as a patient change if it may wait. */
  public Async<Done> raise(Key key, boolean mayWait, UnaryOperator<ShardMark.Builder> change) {
    ShardMark before = mark(key);
    if (change.apply(before.toBuilder()).build().equals(before)) {
      return Async.DONE;
    }
    Raising waiting = raisings.get(key);
    if (waiting != null) {
      waiting.changes.add(change);
      return waiting.committed;
    }
    var raising = new Raising(new ArrayList<>(List.of(change)), new Async<>());
    raisings.put(key, raising);
    Async<Done> committed =
        withKeyLock(
            key.bytes(),
            () -> {
              raisings.remove(key);
              return commitMark(key, raising.changes, mayWait);
            });
    committed.always(() -> raisings.remove(key, raising));
    committed.forwardTo(raising.committed);
    return raising.committed;
  }

  private Async<Done> commitMark(
      Key key, List<UnaryOperator<ShardMark.Builder>> changes, boolean mayWait) {
    ShardMark before = mark(key);
    ShardMark.Builder changed = before.toBuilder();
    for (UnaryOperator<ShardMark.Builder> change : changes) {
      changed = change.apply(changed);
    }
    ShardMark after = changed.build();
    if (after.equals(before)) {
      return Async.DONE;
    }
    return commit(new Change.Mark(key.bytes(), after.toByteString()), mayWait);
  }

  /** Makes sure that no later primary of the shard acts under an earlier configuration. */
  public Async<Done> pin(long version) {
    if (version <= pinned) {
      return Async.DONE;
    }
    return raise(SHARD_MARK, mark -> mark.setVersion(Math.max(mark.getVersion(), version)))
        .map(
            done -> {
              pinned = Math.max(pinned, version);
              return done;
            });
  }

  /**
   * Fails with the refusal, but only once it is certain that this host still speaks for the shard.
   */
  public <T> Async<T> refuse(Refusal refusal) {
    return confirm().then(confirmed -> Async.refused(refusal));
  }

  public Async<Done> confirm() {
    return Refusals.harmless(primary().confirm());
  }

  public SendStamp nextStamp() {
    return SendStamp.newBuilder()
        .setShard(index())
        .setTerm(primary.firstTerm())
        .setCount(++stamps)
        .build();
  }

  long leastVersion() {
    return leastVersion;
  }
}
