package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry.Kind;
import java.util.List;

/**
 * What a primary is asked to {@linkplain PrimaryHandle#commit commit}. The type says what it must
 * commit on, and which shortages stop it. Unless it says otherwise, a change that makes a new
 * record is refused while a member's memory is full.
 */
public sealed interface Change {
  Need need();

  /**
   * A change to one record. These are fields, since each commit reads them twenty times, and a call
   * that may go to any of several types is slow.
   */
  abstract sealed class Single implements Change {
    private final Kind kind;
    private final Need need;
    private final ByteString key;
    private final ByteString head;
    private final ByteString body;

    private Single(Kind kind, Need need, ByteString key, ByteString head, ByteString body) {
      this.kind = kind;
      this.need = need;
      this.key = key;
      this.head = head;
      this.body = body;
    }

    public final Kind kind() {
      return kind;
    }

    @Override
    public final Need need() {
      return need;
    }

    public final ByteString key() {
      return key;
    }

    public final ByteString head() {
      return head;
    }

    public final ByteString body() {
      return body;
    }
  }

  /** A record with a state. */
  final class Save extends Single {
    public Save(ByteString key, ByteString head, ByteString body) {
      super(Kind.PUT, Need.RULES, key, head, body);
    }
  }

  /** An object's record with no state. Full disks do not stop it, so that room can be made. */
  final class SaveHead extends Single {
    public SaveHead(ByteString key, ByteString head) {
      super(Kind.PUT, Need.REPLICAS, key, head, ByteString.EMPTY);
    }
  }

  /** A new head for an existing record, which keeps its body. */
  final class Amend extends Single {
    public Amend(ByteString key, ByteString head) {
      super(Kind.HEAD, Need.MEMBERS, key, head, ByteString.EMPTY);
    }
  }

  /**
   * An {@link Amend} that gives an object an owner. It need not wait behind another key's save.
   *
   * <p>{@code synced} is run if every member has synced it while such a save holds up its commit.
   * Only a rebuild can then undo it, and that outwaits every owner. So the owner may be told,
   * though reads show it only once it commits, and the key must stay locked until then.
   */
  final class Grant extends Single {
    private final Runnable synced;

    public Grant(ByteString key, ByteString head, Runnable synced) {
      super(Kind.HEAD, Need.MEMBERS, key, head, ByteString.EMPTY);
      this.synced = synced;
    }

    public Runnable synced() {
      return synced;
    }
  }

  /** A record that is no object's, and has no body. */
  final class Note extends Single {
    public Note(ByteString key, ByteString head) {
      super(Kind.PUT, Need.MEMBERS, key, head, ByteString.EMPTY);
    }
  }

  /** A note of the shard's own, of which there are few. Full memory does not stop it. */
  final class Mark extends Single {
    public Mark(ByteString key, ByteString head) {
      super(Kind.PUT, Need.MEMBERS, key, head, ByteString.EMPTY);
    }
  }

  /**
   * A second copy of what the shard has already. It goes on while a member is short of memory or
   * disk, but only briefly.
   */
  final class Preserve extends Single {
    public Preserve(ByteString key, ByteString head, ByteString body) {
      super(Kind.PUT, Need.MEMBERS, key, head, body);
    }
  }

  /** Removes a record; in time it costs no disk or memory. */
  final class Remove extends Single {
    public Remove(ByteString key) {
      super(Kind.TOMBSTONE, Need.MEMBERS, key, ByteString.EMPTY, ByteString.EMPTY);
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
