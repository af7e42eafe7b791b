package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Primary;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Does a chore for every key of a shard, a few at a time with a rest between, so that clients come
 * first. Run again, it goes on with the keys whose chores failed.
 */
final class Pass {
  private static final int BATCH = 16;
  private static final long REST_NANOS = Duration.ofMillis(5).toNanos();

  /** A run ends after this many failures: whatever they wait for holds up the rest too. */
  private static final int MAX_FAILED = 1024;

  private final Scheduler scheduler;
  private final Primary.Scan scan;
  private final Function<ByteString, Async<?>> chore;
  private final BooleanSupplier wanted;
  private final ArrayDeque<ByteString> retries = new ArrayDeque<>(0);
  private final List<ByteString> failed = new ArrayList<>();
  private boolean scanned;

  Pass(
      Scheduler scheduler,
      Primary primary,
      Function<ByteString, Async<?>> chore,
      BooleanSupplier wanted) {
    this.scheduler = scheduler;
    this.scan = primary.scan();
    this.chore = chore;
    this.wanted = () -> primary.serving() && wanted.getAsBoolean();
  }

  /** True once every key's chore has succeeded. */
  Async<Boolean> run() {
    retries.addAll(failed);
    failed.clear();
    var result = new Async<Boolean>();
    step(result);
    return result;
  }

  private void step(Async<Boolean> result) {
    if (!wanted.getAsBoolean() || failed.size() >= MAX_FAILED) {
      result.complete(false);
      return;
    }
    Async.attempt(() -> Async.of(nextKeys())).whenDone(keys -> work(keys, result), result::refuse);
  }

  private void work(List<ByteString> keys, Async<Boolean> result) {
    if (keys.isEmpty()) {
      result.complete(failed.isEmpty());
      return;
    }
    Async.all(keys.stream().map(this::attempt).toList())
        .always(() -> scheduler.after(REST_NANOS, () -> step(result)));
  }

  private Async<Boolean> attempt(ByteString key) {
    return Async.attempt(() -> chore.apply(key).map(done -> true))
        .recover(refusal -> Async.of(!failed.add(key)));
  }

  private List<ByteString> nextKeys() {
    var keys = new ArrayList<ByteString>();
    while (keys.size() < BATCH && !retries.isEmpty()) {
      keys.add(retries.remove());
    }
    if (keys.isEmpty() && !scanned) {
      keys.addAll(scan.next(BATCH));
      scanned = keys.isEmpty();
    }
    return keys;
  }
}
