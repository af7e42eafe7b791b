package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Feed;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.CutMark;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPageRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cut on one shard. For as long as the shard's log has the cut's mark, every change after
 * the cut follows its {@linkplain BeforeImages before-image}. So any later primary can go on.
 */
final class ShardCut implements ServedShard.Witness {
  private static final ByteString MARK = new Key(Key.Kind.MARK, 0, 1, "").bytes();

  private final Cut cut;
  private final ServedShard served;
  private final BeforeImages images;
  private final boolean inherited;
  private final CutMark mark;
  private @Nullable ShardReading reading;

  /** Whether the mark has committed, and with it every change that is in the cut. */
  private boolean marked;

  private boolean markSent;

  ShardCut(Cut cut, ServedShard served, boolean inherited) {
    this.cut = cut;
    this.served = served;
    this.inherited = inherited;
    images = new BeforeImages(served, cut.id);
    var fresh = CutMark.newBuilder().setCut(cut.id).setVersion(cut.version);
    Feed feed = served.feed();
    mark =
        inherited
            ? inherited(served)
            : (feed == null ? fresh : fresh.setPosition(feed.position())).build();
    marked = inherited;
    markSent = inherited;
  }

  /** The cut that an earlier primary left the shard keeping; a blank if there is none. */
  static CutMark inherited(ServedShard served) {
    try {
      return served.read(MARK, CutMark.getDefaultInstance());
    } catch (Refusal damaged) {
      // The backup fails, and never the game. No replica's sound mark may outlast that.
      if (served.primary().commit(new Change.Remove(MARK)).isDone()) {
        throw damaged;
      }
      return CutMark.getDefaultInstance();
    }
  }

  /** Commits the mark, and so completes after every change that was begun before. */
  Async<Done> commitMark() {
    markSent = true;
    Async<Done> committed = served.primary().commit(new Change.Mark(MARK, mark.toByteString()));
    committed.whenDone(_ -> marked = true, _ -> {});
    return committed;
  }

  boolean isMarked() {
    return marked;
  }

  boolean mayHaveImages() {
    return inherited || images.anyTaken();
  }

  /** False if the log is too full to be told, so that images must still be taken. */
  boolean drop() {
    reading = null;
    if (markSent && served.serving() && served.primary().commit(new Change.Remove(MARK)).isDone()) {
      return false;
    }
    served.witness(null);
    return true;
  }

  @Override
  public Async<Done> beforeChange(ByteString bytes, @Nullable Head amended) {
    Key key = Key.parse(bytes);
    boolean object = key.kind() == Key.Kind.HOME;
    if (!object && !key.equals(ServedShard.seatMark(key.subject()))) {
      return Async.DONE;
    }
    if (cut.isOver() && cut.drop(served)) {
      return Async.DONE;
    }
    try {
      if (amended != null && isSameObject(served.read(bytes, Head.getDefaultInstance()), amended)) {
        return Async.DONE;
      }
      if (images.take(key) && reading != null) {
        reading.meet(images.imageKey(key));
      }
    } catch (Refusal noImage) {
      if (noImage.code() == ErrorCode.OVERLOADED || !served.serving()) {
        throw noImage; // The change itself would fare no better.
      }
      // The backup fails, and never the game.
      cut.end("a record could not be kept as it was: " + noImage.reason());
      if (!cut.drop(served)) {
        throw noImage;
      }
    }
    return object ? cut.pause : Async.DONE;
  }

  @Override
  public boolean needs(Key image) {
    return images.isImage(image);
  }

  /** What the seat's holder had of a name at the cut, and which lists it knew to be finished. */
  ClusterAnswer lookUp(Key key) {
    ByteString seatMark = images.place(ServedShard.seatMark(key.subject()));
    return ClusterAnswer.newBuilder()
        .setHead(served.read(images.place(key), Head.getDefaultInstance()))
        .setFinishedBelow(served.read(seatMark, ShardMark.getDefaultInstance()).getFinishedBelow())
        .build();
  }

  /** A token that this primary does not know begins the shard again. */
  Async<CutPage> page(CutPageRequest request) {
    if (reading == null || !reading.knows(request.getToken())) {
      reading = new ShardReading(cut, served, images, request);
    }
    ShardReading asked = reading;
    Async<CutPage> page = asked.page(request);
    page.whenDone(full -> forgetIf(full.getNext() == 0, asked), _ -> forgetIf(true, asked));
    return mark.hasPosition()
        ? page.map(full -> full.toBuilder().setPosition(mark.getPosition()).build())
        : page;
  }

  private void forgetIf(boolean over, ShardReading asked) {
    if (over && reading == asked) {
      reading = null;
    }
  }

  /** A grant or a release changes nothing that a backup has, so it need not wait. */
  private static boolean isSameObject(Head head, Head amended) {
    return head.getKind() == amended.getKind()
        && head.getCarrying() == amended.getCarrying()
        && head.getGeneration() == amended.getGeneration()
        && head.getVersion() == amended.getVersion();
  }
}
