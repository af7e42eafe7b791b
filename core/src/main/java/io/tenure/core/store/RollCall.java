package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Names the last frame of each replica that changed of late. Without it, a frame too damaged to say
 * whose it was would put in doubt every replica with no later frame. As a batch of its own it also
 * proves that the last change had synced, so that damage there is not taken for a torn write.
 */
final class RollCall {
  /** With one proof, a second flipped bit could make damage look like a torn write. */
  private static final int PROOFS = 2;

  private final Log log;
  private long last;

  /** Each call covers the one before it too, so any one of them can be lost. */
  private long beforeLast;

  private long callsEnd;
  private int proofsOwed;

  RollCall(Log log) {
    this.log = log;
  }

  /** The last frame of each replica named, by its id. */
  static Map<Long, Long> read(Frame frame) {
    var lastFrames = new LinkedHashMap<Long, Long>();
    for (ByteBuffer in = frame.entry().getHead().asReadOnlyByteBuffer(); in.hasRemaining(); ) {
      lastFrames.put(in.getLong(), in.getLong());
    }
    return lastFrames;
  }

  /** The address from which it names every replica that changed. */
  static long since(Frame frame) {
    return frame.entry().getPosition();
  }

  /** Whether the log has frames that too few calls have followed in batches of their own. */
  boolean isDue() {
    return log.appendedBytes() != callsEnd || proofsOwed > 0;
  }

  void write(Collection<LogReplica> replicas) {
    if (log.appendedBytes() != callsEnd) {
      proofsOwed = PROOFS;
    }
    if (log.isSynced()) {
      proofsOwed--;
    }
    ShardEntry arguments = take(replicas);
    beforeLast = last;
    last = log.append(Frame.loose(Frame.Op.ROLL_CALL, 0, arguments));
    callsEnd = log.appendedBytes();
  }

  /** What a call at the log's present end says. */
  ShardEntry take(Collection<LogReplica> replicas) {
    List<LogReplica> changed =
        replicas.stream().filter(replica -> replica.state.lastFrame() > beforeLast).toList();
    var names = ByteBuffer.allocate(changed.size() * 2 * Long.BYTES);
    changed.forEach(replica -> names.putLong(replica.id()).putLong(replica.state.lastFrame()));
    return Frame.arguments(beforeLast, ByteString.EMPTY, ByteString.copyFrom(names.flip()));
  }
}
