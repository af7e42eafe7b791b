package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.util.List;

/**
 * What a primary is asked to {@linkplain PrimaryHandle#commit commit}. The type says what it must
 * commit on, and which shortages stop it. Unless it says otherwise, a change that makes a new
 * record is refused while a member's memory is full.
 */
public sealed interface Change {
  Need need();

  /** A change to one record. */
  sealed interface Single extends Change {
    ByteString key();

    ByteString head();

    default ByteString body() {
      return ByteString.EMPTY;
    }

    default ShardEntry.Kind kind() {
      return ShardEntry.Kind.PUT;
    }

    @Override
    default Need need() {
      return Need.MEMBERS;
    }
  }

  /** A record with a state. */
  record Save(ByteString key, ByteString head, ByteString body) implements Single {
    @Override
    public Need need() {
      return Need.RULES;
    }
  }

  /** An object's record with no state. Full disks do not stop it, so that room can be made. */
  record SaveHead(ByteString key, ByteString head) implements Single {
    @Override
    public Need need() {
      return Need.REPLICAS;
    }
  }

  /** A new head for an existing record, which keeps its body. */
  record Amend(ByteString key, ByteString head) implements Single {
    @Override
    public ShardEntry.Kind kind() {
      return ShardEntry.Kind.HEAD;
    }
  }

  /**
   * An {@link Amend} that gives an object an owner. It need not wait behind another key's save.
   *
   * @param synced is run if every member has synced it while such a save holds up its commit. Only
   *     a rebuild can then undo it, and that outwaits every owner. So the owner may be told, though
   *     reads show it only once it commits, and the key must stay locked until then
   */
  record Grant(ByteString key, ByteString head, Runnable synced) implements Single {
    @Override
    public ShardEntry.Kind kind() {
      return ShardEntry.Kind.HEAD;
    }
  }

  /** A record that is no object's, and has no body. */
  record Note(ByteString key, ByteString head) implements Single {}

  /** A note of the shard's own, of which there are few. Full memory does not stop it. */
  record Mark(ByteString key, ByteString head) implements Single {}

  /**
   * A second copy of what the shard has already. It goes on while a member is short of memory or
   * disk, but only briefly.
   */
  record Preserve(ByteString key, ByteString head, ByteString body) implements Single {}

  /** Removes a record; in time it costs no disk or memory. */
  record Remove(ByteString key) implements Single {
    @Override
    public ByteString head() {
      return ByteString.EMPTY;
    }

    @Override
    public ShardEntry.Kind kind() {
      return ShardEntry.Kind.TOMBSTONE;
    }
  }

  /**
   * Changes to different keys; at least one. They are refused together, but this is not atomic:
   * after {@code UNKNOWN} only the first few may turn out to have committed.
   */
  record Batch(List<Single> changes) implements Change {
    @Override
    public Need need() {
      Need most = Need.MEMBERS;
      for (Single change : changes) {
        most = change.need().compareTo(most) > 0 ? change.need() : most;
      }
      return most;
    }
  }
}
