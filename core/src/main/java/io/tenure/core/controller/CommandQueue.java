package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/** Commands that wait to go out, in batches of a bounded size. */
final class CommandQueue {
  private static final int MAX_COMMAND_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  /** What a queued command costs beyond its body, so that tiny ones are bounded too. */
  private static final int OVERHEAD_BYTES = 256;

  record Pending(ControlCommand command, long sinceNanos, Async<ByteString> result) {
    int bytes() {
      return command.getSerializedSize() + OVERHEAD_BYTES;
    }
  }

  private final Deque<Pending> queue = new ArrayDeque<>();
  private int bytes;

  Async<ByteString> add(ControlCommand command, long nowNanos) {
    var pending = new Pending(command, nowNanos, new Async<>());
    if (pending.bytes() > MAX_COMMAND_BYTES) {
      return Async.refused(
          new Refusal(ErrorCode.TOO_LARGE, "a controller command is limited to 4 MiB"));
    }
    if (bytes + pending.bytes() > MAX_QUEUED_BYTES) {
      return Async.refused(
          new Refusal(ErrorCode.OVERLOADED, "too many commands wait for the controller", 200));
    }
    queue.add(pending);
    bytes += pending.bytes();
    return pending.result();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  List<Pending> takeBatch() {
    int before = bytes;
    return takeWhile(next -> before - bytes < BATCH_BYTES);
  }

  List<Pending> takeWhile(Predicate<Pending> wanted) {
    var taken = new ArrayList<Pending>();
    while (!queue.isEmpty() && wanted.test(queue.element())) {
      bytes -= queue.element().bytes();
      taken.add(queue.remove());
    }
    return taken;
  }

  void putBack(List<Pending> batch) {
    for (Pending pending : batch.reversed()) {
      queue.addFirst(pending);
      bytes += pending.bytes();
    }
  }

  static List<ControlCommand> commands(List<Pending> batch) {
    return batch.stream().map(Pending::command).toList();
  }

  static void complete(List<Pending> batch, List<ByteString> results) {
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).result().complete(results.get(i));
    }
  }

  static void refuse(List<Pending> batch, Refusal refusal) {
    batch.forEach(pending -> pending.result().refuse(refusal));
  }
}
