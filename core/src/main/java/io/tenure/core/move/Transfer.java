package io.tenure.core.move;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Heads;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Head;
import org.jspecify.annotations.Nullable;

/**
 * An object on its way between two seats.
 *
 * @param head the record that the receiver installs
 */
record Transfer(int from, Head head, ByteString state) {
  /** Null unless the answer from a seat carries the object to {@code receiver}. */
  static @Nullable Transfer in(ClusterAnswer answer, int from, int receiver) {
    Head moved = answer.getHead();
    if (moved.getMovedTo() != receiver || moved.getCarrying() == Head.Kind.NONE) {
      return null;
    }
    return new Transfer(from, Heads.arrived(moved), answer.getBody());
  }

  boolean isNewerThan(Head record) {
    return head.getGeneration() > record.getGeneration();
  }
}
