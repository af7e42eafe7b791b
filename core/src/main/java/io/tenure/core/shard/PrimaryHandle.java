package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.work.Permit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This host's use of one shard as its primary, without a break; it outlasts changes of backups. A
 * record is a small head and a large body under a key. A handle starts only when this host's
 * controller position has passed the opening of its term, so it knows of every session death that
 * an earlier one did.
 *
 * <p>Reads show committed records only, and throw an {@code UNAVAILABLE} refusal for a corrupt one.
 * The caller has at most one change to a key under way. Changes commit in the order asked. One that
 * is refused as {@code UNKNOWN} may yet commit, and by then the handle has ended; any other refusal
 * means that nothing was changed.
 */
public interface PrimaryHandle {
  ShardId shard();

  /** Larger for every later handle of the shard. */
  long firstTerm();

  /** Grows with every change that commits. */
  long position();

  /** Once false, for good. */
  boolean serving();

  void onEnd(Runnable listener);

  /** Completes once reading the key is unlikely to hold the thread up. It is never refused. */
  Async<Done> fetch(ByteString key);

  @Nullable ByteString head(ByteString key);

  /** Empty if there is no record. Throws {@code OVERLOADED}, unread, if the permit has no room. */
  ByteString body(ByteString key, Permit permit);

  /** About how large the body is. It reads nothing. */
  int bodyBytes(ByteString key);

  /** Commits the change on what its type {@linkplain Change#need needs}, or is refused. */
  default Async<Done> commit(Change change) {
    return commit(change, false);
  }

  /**
   * The same.
   *
   * @param patient whether no claim waits for it, so that its stages may wait for a {@link
   *     io.tenure.core.work.Pulse}
   */
  Async<Done> commit(Change change, boolean patient);

  /** Whether patient changes have lately waited. */
  boolean isCrowded();

  /** Ends the patience of the changes under way. */
  void hurry();

  /** The strict rule that the members break by where they are, whatever their disks; or null. */
  @Nullable Refusal whyMisplaced();

  /**
   * Throws the {@code RULES_UNMET} refusal that a {@link Change.Save} would give a new record now
   * or soon.
   */
  void requireRules();

  /** Whether a replica is missing, though no strict rule objects to those that are left. */
  boolean lacksOnlyAReplica();

  /** Whether no member is short of memory or disk. */
  boolean hasRoomToSpare();

  /** Completes if the members, asked after this call, still follow this primary. Batched. */
  Async<Done> confirm();

  /** How long a change would queue for a member that is slow; zero if none is. */
  long waitNanos();

  /** Whether every committed record is on the full number of replicas, within the strict rules. */
  boolean isFullyReplicated();

  /** Whether this one is, though a member may have others still to copy. */
  boolean isFullyReplicated(ByteString key);

  /**
   * Whether the key's last whole record may have committed on too few replicas. It was never
   * acknowledged then, and losing those would undo it.
   */
  boolean isShort(ByteString key);

  /** Whether the layout bends a {@code prefer} rule. */
  boolean relaxed();

  /** The keys and heads of the records whose body is damaged on this host. */
  List<ShardEntry> headsOfDamaged();

  /** Whether this host knows of a record that has lost its key and head too. */
  boolean hasUnreadable();

  /** The digests of such records' keys. */
  List<Ruin> ruins();

  default boolean isDamaged(ByteString key) {
    try {
      head(key);
      return false;
    } catch (Refusal _) {
      return true;
    }
  }

  /** Runs the listener once, as soon as this host's copy has a damaged record. */
  void onDamage(Runnable listener);

  /** About how much disk its records need. */
  long bytes();

  long records();

  /** Meets every record that exists throughout the scan at least once. */
  Scan scan();

  /** A pass over the shard's keys, which may be spread over time. */
  interface Scan extends Store.Keys {}
}
