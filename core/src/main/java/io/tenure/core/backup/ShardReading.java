package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPageRequest;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.work.Permit;
import io.tenure.core.work.Work;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a shard as it was at a cut, a page at a time. It meets every record that held or
 * carried an object at least once. Each page names the next by a token, so a reader who reaches the
 * last has missed none.
 */
final class ShardReading {
  private static final int KEYS_PER_STEP = 8;

  /** About what a key costs in time, as so many bytes of state. */
  private static final int KEY_BYTES = 256;

  private final Cut cut;
  private final ServedShard served;
  private final BeforeImages images;
  private final List<Store.Front> met = new ArrayList<>();

  /** Begun once the images from before this pass have committed, as it sees no others. */
  private final Async<PrimaryHandle.Scan> scan;

  private long token;
  private long nextToken;
  private Async<CutPage> page;
  private Async<Done> fetched = Async.DONE;
  private long bytesLeft;

  /** The page's last record, if that lacks its state. */
  private @Nullable Key unread;

  private Head unreadHead = Head.getDefaultInstance();

  ShardReading(Cut cut, ServedShard served, BeforeImages images, CutPageRequest first) {
    this.cut = cut;
    this.served = served;
    this.images = images;
    token = first.getToken();
    scan = images.committed().map(_ -> served.primary().scan());
    page = begin(first.getBytes());
  }

  /** The last page may be asked for again. */
  boolean knows(long asked) {
    return asked == token || asked == nextToken;
  }

  Async<CutPage> page(CutPageRequest request) {
    if (request.getToken() != token) {
      token = request.getToken();
      page = begin(request.getBytes());
    }
    return page.map(this::withLastState);
  }

  /**
   * A page is kept for a repeat, so a state that takes it past its size is read only as it goes.
   */
  private CutPage withLastState(CutPage kept) {
    if (unread == null) {
      return kept;
    }
    cut.requireLive();
    CutPage.Builder whole = kept.toBuilder();
    read(
        images.place(unread),
        unreadHead,
        whole.getRecordsBuilder(kept.getRecordsCount() - 1).getObjectBuilder());
    return whole.build();
  }

  private void read(ByteString place, Head head, SavedObject.Builder into) {
    var body = Wrapped.of(head.getWrapping(), served.primary().body(place, Permit.WITHIN_STEP));
    into.setState(body.state()).setEnvelope(body.exported(head));
  }

  /** For an image that is taken after the scan began, which may therefore miss it. */
  void meet(ByteString key) {
    met.add(new Store.Front(key, ByteString.EMPTY, 0));
  }

  private Async<CutPage> begin(int bytes) {
    nextToken = cut.ports.random().nextLong(1, 1L << 53);
    bytesLeft = bytes;
    unread = null;
    return scan.then(_ -> fill(CutPage.newBuilder().setNext(nextToken)));
  }

  private Async<CutPage> fill(CutPage.Builder draft) {
    return fetchNext()
        .then(_ -> cut.work.run(Work.BULK, () -> Async.of(step(draft))))
        .then(full -> full ? Async.of(draft.build()) : fill(draft));
  }

  /** True once the page is full. */
  private boolean step(CutPage.Builder draft) {
    cut.requireLive();
    while (bytesLeft > 0) {
      if (met.isEmpty()) {
        if (!met.addAll(scan.now().fronts(KEYS_PER_STEP))) {
          draft.clearNext();
          return true;
        }
      } else {
        int bytes = KEY_BYTES + visit(met.removeLast(), draft);
        bytesLeft -= bytes;
        if (!cut.work.moved(bytes)) {
          return false;
        }
      }
      if (!fetchNext().isDone()) {
        return false;
      }
    }
    return true;
  }

  /** The next keys, or else the next record's state. */
  private Async<Done> fetchNext() {
    if (fetched.isDone()) {
      fetched = met.isEmpty() ? scan.now().fetch() : served.primary().fetch(met.getLast().key());
    }
    return fetched;
  }

  /** Returns the bytes of state that it added. */
  private int visit(Store.Front found, CutPage.Builder draft) {
    Key stored = Key.parse(found.key());
    boolean isImage = images.isImage(stored);
    Key key = isImage ? images.original(stored) : stored;
    if (key.kind() != Key.Kind.HOME) {
      return 0;
    }
    ByteString place = images.place(key);
    if (!isImage && !place.equals(found.key())) {
      return 0; // Its image is met too.
    }
    // With no image, only its owner can have changed since the scan met it.
    Head head =
        ServedShard.parse(
            isImage ? served.primary().head(place) : found.head(), Head.getDefaultInstance());
    if (mayTellOfALoss(key.id(), head) || barsPosts(head)) {
      draft.addAbsences(Absence.newBuilder().setId(key.id()).setGeneration(head.getGeneration()));
    }
    if (head.getKind() != Head.Kind.HELD && head.getCarrying() != Head.Kind.HELD) {
      return 0;
    }
    int bytes = served.primary().bodyBytes(place);
    unread = bytes > bytesLeft ? key : null;
    // The page's size bounds the others.
    unreadHead = head;
    var object = SavedObject.newBuilder().setId(key.id()).setVersion(head.getVersion());
    if (unread == null) {
      read(place, head, object);
    }
    CutRecord.Builder record =
        CutRecord.newBuilder()
            .setObject(object)
            .setSeat(key.subject())
            .setHolderSince(key.list())
            .setCarriedTo(head.getKind() == Head.Kind.HELD ? 0 : head.getMovedTo())
            .setGeneration(head.getGeneration());
    if (served.feed() != null) {
      record.setStamp(Stamps.of(head));
    }
    draft.addRecords(record);
    return bytes;
  }

  /** Whether it is a tombstone that keeps old posts from the next object of its name. */
  static boolean barsPosts(Head head) {
    return head.getPostsAfterMs() > 0
        && (head.getKind() == Head.Kind.DELETED || head.getCarrying() == Head.Kind.DELETED);
  }

  /** The {@link Sieve} finds out. */
  private boolean mayTellOfALoss(String id, Head head) {
    int table = served.table();
    return switch (head.getKind()) {
      case DELETED -> head.getLost() || cut.losses.isLostUnlessRecorded(table, id);
      case MOVED ->
          head.getLost()
              || cut.losses.mayHaveTaken(table, head.getMovedTo(), id)
              || cut.losses.isLostUnlessRecorded(table, id);
      default -> false;
    };
  }
}
