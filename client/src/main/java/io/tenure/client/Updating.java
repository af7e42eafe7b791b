package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Updated;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** Sends updates, each under a key of its own, and as a caller that has no other under way. */
final class Updating {
  private final Context context;
  private final SessionKeeper keeper;

  /** The latest is used first, so that an object need remember few of them. */
  private final Deque<String> idleCallers = new ArrayDeque<>();

  Updating(Context context, SessionKeeper keeper) {
    this.context = context;
    this.keeper = keeper;
  }

  void start(
      ObjectName name,
      String tag,
      ByteString state,
      OptionalLong dueAtMs,
      Callback<Updated> callback) {
    String caller = idleCallers.isEmpty() ? random() : idleCallers.pop();
    Update.Builder update =
        Update.newBuilder()
            .setOf(Requests.name(name.className(), name.id()))
            .setTag(tag)
            .setKey(random())
            .setCaller(caller)
            .setState(state)
            .setWriter(context.options().label());
    dueAtMs.ifPresent(update::setDueAtMs);
    Errand.run(
        keeper,
        context.deadline(),
        update.getOf(),
        Request.newBuilder().setUpdate(update),
        Callback.of(
            (Response answer) -> {
              idleCallers.push(caller);
              callback.done(answer.getUpdated());
            },
            failure -> {
              idleCallers.push(caller);
              callback.failed(asConflict(failure));
            }));
  }

  /** The two differ only after an unknown attempt, and the verdict is then {@code UNKNOWN}. */
  private static Failure asConflict(Failure failure) {
    return failure.getCode() == ErrorCode.WRONG_VERSION
        ? failure.toBuilder().setCode(ErrorCode.CONFLICT).build()
        : failure;
  }

  private String random() {
    return Long.toHexString(context.ports().random().nextLong());
  }
}
