package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import io.tenure.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The shard replicas on one host's disk.
 *
 * <p>Every change shows in reads at once. Changes become durable in the order made, over all
 * replicas, and each is all or nothing: a crash leaves the store as it was after some call, no
 * earlier than the last finished {@link #sync}. Only {@link Replica#commit} may be forgotten out of
 * turn, which puts entries back in the tail, and only if no call on that replica but {@link
 * Replica#append} followed it. And a {@link Replica#vouch} takes its turn only at the next sync.
 *
 * <p>Bytes that fail their checksum are never returned. If the store can tell whose they were, that
 * record is {@link Replica#damaged}. If not, each replica that may be affected must come back as it
 * was at some earlier time, or not at all; it must never come back with a silent hole.
 */
public interface Store {
  /** What a read that meets damage throws. */
  static Refusal damage() {
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "This host's copy of the record is damaged, and is being rebuilt. Try again. If that lasts, no"
            + " replica has it: see `tenure config give-up --dry-run`, and \"A record damaged on every"
            + " replica\" in docs/recovery.md.",
        200);
  }

  /** Whether it is the key that the record had. */
  static boolean isKeyOf(Ruin ruin, ByteString key) {
    return KeyHash.withSecret(ruin.getSecret())
        .of(key)
        .equals(new KeyHash.Digest(ruin.getHigh(), ruin.getLow()));
  }

  /** Every replica that has been changed and not dropped, in order of id. */
  List<Replica> replicas();

  /** Whether a replica belongs here, and not with another of the host's loops. */
  boolean isPlaceOf(long id);

  /** The replica with that id; if there is none, an empty one that costs no disk until changed. */
  Replica replica(long id);

  /**
   * Calls back, in the order asked, once every change so far is durable, and no damage to it can
   * pass for a torn write. Syncs are shared.
   */
  void sync(Runnable synced);

  /** As {@link #sync}, and tells for how many nanoseconds the changes waited after their write. */
  void timedSync(LongConsumer synced);

  /**
   * After a {@link #sync}, calls back once that holds even if its proof is damaged as well. It
   * takes one more write, which is shared.
   */
  void seal(Runnable sealed);

  /** A {@link #sync} and then a {@link #seal}. */
  default void syncSealed(Runnable synced, Runnable sealed) {
    sync(
        () -> {
          synced.run();
          seal(sealed);
        });
  }

  /**
   * Calls back once no file has any state that was replaced or deleted by now. All records are
   * written anew for that, when the host has time and room. A restart forgets the wish.
   */
  void purge(Runnable purged);

  /**
   * Whether the log ended in bad bytes when this process started. A torn write leaves those, and so
   * does damage to both the last changes and their mark. Any replica may then have lost those.
   */
  boolean inDoubt();

  /**
   * Whether this process found a mark unreadable, and nothing to show that the log was never
   * longer. Only then can a write that had synced be missing from its end.
   */
  boolean mayLackLastWrite();

  /** For how long the disk has been over one write, of the log or a mark; 0 if it has none. */
  long stuckNanos();

  /** What has been appended, and may not show in the disk's free space yet. */
  long unsyncedBytes();

  /** Whether so much waits in the heap for the disk that other hosts' states had better not. */
  boolean isSwamped();

  /** False while the disk is nearly full. Take no new bodies then, or the host may stop. */
  boolean hasRoom();

  /** Whether it has no room and has gone on growing. Take no new records then, however small. */
  boolean isOvergrown();

  /** What a copy should leave free, so that the store goes on having room. */
  long clearanceBytes();

  /**
   * A wish that garbage take none of so much of the disk. It is asked from time to time, and is
   * given what would be free with no garbage at all.
   */
  void keepFree(LongUnaryOperator wantedBytes);

  /**
   * The room for writes that cannot be refused which the store has not yet taken from the disk.
   * Zero unless something is to be {@linkplain #keepFree kept free}.
   *
   * @param moreBytes of records that it is taken to have besides its own
   */
  long owedBytes(long moreBytes);

  /** Told, never from inside a call to the store, when a replica has a newly damaged record. */
  void onDamage(Consumer<Replica> listener);

  /**
   * Committed records, each with the position of its latest change, and a tail of entries that may
   * yet be replaced. Reads throw an {@code UNAVAILABLE} refusal when they meet damage.
   */
  interface Replica {
    long id();

    /** Opaque, and a few hundred bytes at most as a rule. Empty for a new replica. */
    ByteString meta();

    void setMeta(ByteString meta);

    /**
     * As {@link #setMeta}, of a {@link ReplicaMeta} in which only {@code unvouched_from} changes.
     * It takes a write even if that is no news.
     */
    void vouch(long unvouchedFrom);

    /** The position that the tail follows. */
    long committed();

    /** The position of the tail's last entry, or {@link #committed} if it has none. */
    long last();

    /**
     * Adds the entry at {@code last() + 1} to the tail. Reads do not show it. Here and in {@link
     * #merge}, a {@code PUT} with {@code body_lost} makes a damaged record.
     */
    void append(ShardEntry entry);

    /** The same for one of {@link Frames}, which is copied. */
    void append(ByteBuffer frames, int at);

    /**
     * Applies the tail up to a position, which is at most {@link #last}; does nothing for one that
     * is already committed. A {@code HEAD} entry keeps the record's body, damaged or not, and gives
     * the record its own position. Needs no write of its own.
     */
    void commit(long position);

    /** Begins a pass over the tail, which is good until the replica next changes. */
    Tail tail();

    /**
     * In one step, sets the metadata and throws away the tail's entries after {@code last}. It may
     * also move {@link #committed} forward without changing any record, and then keeps no entry:
     * {@code last} must be the same.
     */
    void reset(ByteString meta, long committed, long last);

    /**
     * Takes a {@code PUT} or {@code TOMBSTONE} copied from another replica, at or below {@link
     * #committed}. The higher position wins; at the same position it replaces a damaged record.
     */
    void merge(ShardEntry record);

    /**
     * The committed records and tombstones with positions in {@code (after, through]}, lowest
     * first. Stops before a damaged record, and after the record that takes it past {@code
     * maxBytes}; or sooner, if the records are small or slow to read.
     */
    Page copy(long after, long through, int maxBytes);

    /** Completes once that {@link #copy} is unlikely to wait for the device. */
    Async<Done> fetchPage(long after, long through, int maxBytes);

    /** Frees the tombstones at or below a position. A crash may bring them back. */
    void forgetTombstones(long through);

    /** In one step, sets the metadata and removes all records and tombstones up to a position. */
    void discard(ByteString meta, long through);

    /**
     * Completes once reading the key's record is unlikely to wait for the device; as a rule, at
     * once. Only a hint: the record may change meanwhile.
     */
    Async<Done> fetch(ByteString key);

    /** Null if there is no committed record, or only a tombstone. */
    @Nullable ByteString head(ByteString key);

    /** Empty if there is no committed record. */
    ByteString body(ByteString key);

    /** About how large {@link #body} is, without reading it. */
    int bodyBytes(ByteString key);

    /** Of the record's latest committed change; zero if there is none. */
    long position(ByteString key);

    /** Meets every committed record that exists throughout the scan at least once. */
    Keys keys();

    /** The positions of the committed records known to be damaged, ascending. Usually empty. */
    List<Long> damaged();

    /** Those damaged records that have lost only their body, without it. */
    List<ShardEntry> headsOfDamaged();

    /** The other damaged records, which have lost their key. */
    List<Ruin> ruins();

    /** Every damaged record, as if it had lost its key. */
    List<Ruin> digestsOfDamaged();

    /** Removes the record at a position, and leaves no tombstone. */
    void forgo(long position);

    /** The positions of the records that these had replaced, if it has any. It reads every key. */
    List<Long> replacedBy(List<Ruin> ruins);

    /** Those for which it has neither that record nor a later one. It may read every key. */
    List<Ruin> stillMissing(List<Ruin> ruins);

    /** About how much disk the records need. */
    long bytes();

    /** How many committed records there are, tombstones aside. */
    long records();

    /** Removes everything. This object is not used again; the id may be. */
    void drop();
  }

  /**
   * A tail's entries, one at a time, as their bodies together may be larger than the heap. No
   * position is below the one asked for before.
   */
  interface Tail {
    /** As it was appended. */
    ShardEntry entry(long position);

    /** With a {@code HEAD} entry turned into a {@code PUT} of the whole record. */
    ShardEntry whole(long position);

    /** Without its body, so it meets no damage. */
    ShardEntry front(long position);

    /** About how large {@link #whole} is. It reads nothing, so it meets only known damage. */
    int wholeBytes(long position);
  }

  /**
   * Part of a copy.
   *
   * @param through every record asked for up to this position is in the page
   */
  record Page(List<ShardEntry> records, long through) {}

  /** A pass over a replica's keys, which may be spread over time. */
  interface Keys {
    /** How many records one {@link #fetch} is good for. */
    int FETCHED = 64;

    /**
     * Completes once reading the next records is unlikely to hold the thread up. It is never
     * refused.
     */
    default Async<Done> fetch() {
      return Async.DONE;
    }

    /** About {@code limit} more records, as they are now; empty only at the end. */
    List<Front> fronts(int limit);

    /** The same, for the keys alone. */
    default List<ByteString> next(int limit) {
      return fronts(limit).stream().map(Front::key).toList();
    }
  }

  /**
   * A record without its body.
   *
   * @param bytes about how large the whole record is
   */
  record Front(ByteString key, ByteString head, int bytes) {}
}
