package io.tenure.cli.apply;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Patience;
import io.tenure.cli.data.Ticker;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rides out hosts that are still starting, and says what it waits for.
 *
 * @param limit for each wait
 */
record Waits(Duration limit, Consumer<String> progress) {
  /** Asks until there is no obstacle. A host that does not answer is one. */
  void until(Supplier<@Nullable String> obstacle) {
    var ticker = new Ticker(progress);
    new Patience(limit)
        .await(
            () -> {
              String found = orPassingFailure(obstacle);
              if (found != null) {
                ticker.accept("waiting: " + found);
              }
              return found;
            });
  }

  /** Only for a call that changes nothing, or that names the version which it changes. */
  <T> T answer(Supplier<T> call) {
    var answer = new AtomicReference<T>();
    until(
        () -> {
          answer.set(call.get());
          return null;
        });
    return requireNonNull(answer.get());
  }

  static boolean passes(CommandFailure failure) {
    return failure.code() == null
        ? failure.status() == CommandFailure.REFUSED
        : failure.code() == ErrorCode.UNAVAILABLE
            || failure.code() == ErrorCode.CHANGE_PENDING
            || failure.code() == ErrorCode.NOT_JOINED
            || failure.code() == ErrorCode.OVERLOADED;
  }

  private static @Nullable String orPassingFailure(Supplier<@Nullable String> obstacle) {
    try {
      return obstacle.get();
    } catch (CommandFailure failure) {
      if (!passes(failure)) {
        throw failure;
      }
      return explain(failure);
    }
  }

  /** Without the advice about options, since here the file names the hosts. */
  static String explain(CommandFailure failure) {
    return String.valueOf(failure.getMessage()).replace(HostClient.NAME_ANOTHER, "");
  }
}
