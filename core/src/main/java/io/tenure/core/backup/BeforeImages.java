package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.work.Permit;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A shard's records as they were at a cut. One that has changed since has its earlier self, its
 * before-image, in a record of its own. That goes into the shard's log ahead of the change, so any
 * replica that has the change has the image too.
 */
final class BeforeImages {
  private final ServedShard served;

  /** Keeps one cut's images apart from those of an earlier one that are still being cleared up. */
  private final String prefix;

  private Async<Done> latest = Async.DONE;

  BeforeImages(ServedShard served, long cut) {
    this.served = served;
    prefix = HexFormat.of().toHexDigits(cut);
  }

  boolean isImage(Key key) {
    return key.kind() == Key.Kind.BEFORE_IMAGE && key.id().startsWith(prefix);
  }

  /** The key of the record that an image is of. */
  Key original(Key image) {
    Key.Kind kind = Key.Kind.of((byte) image.id().charAt(prefix.length()));
    return new Key(kind, image.subject(), image.list(), image.id().substring(prefix.length() + 1));
  }

  /** Takes the record's image, or throws the refusal. False if an earlier change has done so. */
  boolean take(Key key) {
    ByteString imageKey = imageKey(key);
    if (served.primary().head(imageKey) != null) {
      return false;
    }
    ByteString bytes = key.bytes();
    // An empty head reads as no record does.
    ByteString head = Objects.requireNonNullElse(served.primary().head(bytes), ByteString.EMPTY);
    Async<Done> taken =
        served
            .primary()
            .commit(
                new Change.Preserve(
                    imageKey, head, served.primary().body(bytes, Permit.WITHIN_STEP)));
    if (taken.isDone()) {
      taken.now(); // Only a refusal comes at once.
    }
    latest = taken;
    return true;
  }

  /** Completes once the images that have been taken so far have committed. */
  Async<Done> committed() {
    return latest;
  }

  /** Whether this primary has taken any. */
  boolean anyTaken() {
    return !latest.equals(Async.DONE);
  }

  /** Where the record of the cut lies now: in its image, or else in its own place. */
  ByteString place(Key key) {
    ByteString imageKey = imageKey(key);
    return served.primary().head(imageKey) == null ? key.bytes() : imageKey;
  }

  ByteString imageKey(Key key) {
    String id = prefix + (char) key.kind().code() + key.id();
    return new Key(Key.Kind.BEFORE_IMAGE, key.subject(), key.list(), id).bytes();
  }
}
