package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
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
 * means that nothing was changed. A new record is refused while a member's memory is full.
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

  /** Commits on the class's full number of replicas, all within the strict rules, or is refused. */
  Async<Done> save(ByteString key, ByteString head, ByteString body);

  /**
   * Commits a record with an empty body on the full number of replicas, or is refused. Goes on when
   * their disks break the rules, so that room can be made.
   */
  Async<Done> saveHead(ByteString key, ByteString head);

  /** The strict rule that the members break by where they are, whatever their disks; or null. */
  @Nullable Refusal whyMisplaced();

  /**
   * Throws the {@code RULES_UNMET} refusal that {@link #save} would give a new record now or soon.
   */
  void requireRules();

  /** Replaces an existing record's head and keeps its body. Goes on when the rules are unmet. */
  Async<Done> amend(ByteString key, ByteString head);

  /** Commits a record with an empty body. Goes on when the rules are unmet. */
  Async<Done> note(ByteString key, ByteString head);

  /**
   * A {@link #note} of the shard's own, of which there are few. Goes on when memory is full too.
   */
  Async<Done> mark(ByteString key, ByteString head);

  /**
   * Commits a second copy of what the shard has already. Goes on when the rules are unmet, but only
   * briefly while a member is short of memory or disk.
   */
  Async<Done> preserve(ByteString key, ByteString head, ByteString body);

  /** Removes a record; in time it costs no disk or memory. Goes on when the rules are unmet. */
  Async<Done> remove(ByteString key);

  /**
   * Commits changes to different keys. They are refused together, but after {@code UNKNOWN} only
   * the first few may turn out to have committed.
   *
   * @param changes without their positions; at least one
   */
  Async<Done> changeAll(List<ShardEntry.Builder> changes, Need need);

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

  /** Runs the listener once, as soon as this host's copy has a damaged record. */
  void onDamage(Runnable listener);

  /** Meets every record that exists throughout the scan at least once. */
  Scan scan();

  /** A pass over the shard's keys, which may be spread over time. */
  interface Scan extends Store.Keys {}
}
