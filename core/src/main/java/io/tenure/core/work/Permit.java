package io.tenure.core.work;

import com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work's right to keep large states in the heap. No state can be read without one. It
 * refuses and never waits, and a permit that is alone in its use is never refused, so its work must
 * have a bound of its own.
 */
public final class Permit {
  /**
   * For a state that is dropped, sent, or handed to a shard's tail before the thread does anything
   * else. There is one such at a time, so it is not counted.
   */
  public static final Permit WITHIN_STEP = new Permit(null, Memory.Use.READING);

  private final Memory.Use use;

  /** Null once it counts nothing more. */
  private @Nullable Memory memory;

  private long heldBytes;

  Permit(@Nullable Memory memory, Memory.Use use) {
    this.memory = memory;
    this.use = use;
  }

  /** Counts a state until the permit is closed, or throws {@code OVERLOADED}. */
  public void take(int bytes) {
    if (memory != null && Memory.isLarge(bytes)) {
      memory.require(use, bytes, heldBytes);
      memory.count(use, bytes);
      heldBytes += bytes;
    }
  }

  /** The same, for an answer that has brought states from another host, which still has them. */
  public <M extends MessageLite> M keep(M answer) {
    take(answer.getSerializedSize());
    return answer;
  }

  public void close() {
    if (memory != null && heldBytes > 0) {
      memory.count(use, -heldBytes);
    }
    memory = null;
  }
}
