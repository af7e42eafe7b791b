package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlMark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the log is applied to. It follows the leader too, so it may be ahead of this voter. */
public interface Machine {
  /** The result of each command, or null if the entry had been applied already. */
  @Nullable List<ByteString> apply(ControlEntry entry);

  ControlImage image();

  /** A {@link #serializedImage} will soon be wanted, so its work may be done off this thread. */
  default void prepareImage() {}

  /** It may be an earlier image, whose tail leads on to {@link #applied}. */
  default ByteString serializedImage() {
    return image().toByteString();
  }

  /** Copies nothing, since two messages' bytes in a row parse as the two merged. */
  static ByteString withTail(ByteString image, Iterable<ControlEntry> more) {
    return image.concat(ControlImage.newBuilder().addAllTail(more).build().toByteString());
  }

  /** Takes from the image whatever is later than {@link #applied}. */
  void install(ControlImage image);

  ControlMark applied();
}
