package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.record.Pace;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Does a chore for the keys of a shard, a batch at a time, at the host's {@link Pace}. Run again,
 * it goes on with the keys whose chores failed.
 */
final class Pass {
  /** What a pass is for. */
  interface Chore {
    boolean concerns(Key key);

    /** How much state doing it moves. */
    default int bytes(Key key) {
      return 0;
    }

    Async<?> run(Key key, int bytes);
  }

  private static final int KEYS_SCANNED = 128;
  private static final int BATCH_OF_OBJECTS = 32;
  private static final int BATCH_OF_NAMES = 128;

  /** A host may serve only a few shards, which must fill the link to a distant cluster. */
  private static final int MOST_BATCHES_AT_ONCE = 4;

  /** A run ends after this many failures: whatever they wait for holds up the rest too. */
  private static final int MAX_FAILED = 1024;

  private final Pace pace;
  private final PrimaryHandle.Scan scan;
  private final Chore chore;
  private final BooleanSupplier wanted;
  private final int batch;
  private final ArrayDeque<Key> met = new ArrayDeque<>(0);
  private final List<Key> failed = new ArrayList<>();
  private boolean scanned;
  private int running;

  Pass(Pace pace, ServedShard served, Chore chore, BooleanSupplier wanted) {
    this.pace = pace;
    this.scan = served.primary().scan();
    this.chore = chore;
    this.wanted = () -> served.serving() && wanted.getAsBoolean();
    batch = served.table() == ShardId.DIRECTORY ? BATCH_OF_NAMES : BATCH_OF_OBJECTS;
  }

  /** True once every key's chore has succeeded. */
  Async<Boolean> run() {
    met.addAll(failed);
    failed.clear();
    var result = new Async<Boolean>();
    next(result);
    return result;
  }

  private void next(Async<Boolean> result) {
    boolean stopped = !wanted.getAsBoolean() || failed.size() >= MAX_FAILED;
    if (result.isDone() || stopped || (scanned && met.isEmpty())) {
      if (running == 0) {
        result.complete(!stopped && failed.isEmpty());
      }
      return;
    }
    running++;
    pace.inTurn(() -> step(result))
        .whenDone(
            done -> {
              running--;
              next(result);
            },
            result::refuse);
  }

  private Async<List<Done>> step(Async<Boolean> result) {
    for (int seen = 0; !scanned && met.size() < batch && seen < KEYS_SCANNED; ) {
      List<ByteString> keys = scan.next(batch);
      keys.stream().map(Key::parse).filter(chore::concerns).forEach(met::add);
      seen += keys.size();
      scanned = keys.isEmpty();
    }
    var started = new ArrayList<Async<Done>>();
    if (scanned || met.size() >= batch) {
      int bytes = 0;
      while (!met.isEmpty() && started.size() < batch && bytes < Pace.STEP_BYTES) {
        Key key = met.remove();
        Async<Integer> size = Async.attempt(() -> Async.of(chore.bytes(key)));
        bytes += size.recover(unreadable -> Async.of(0)).now();
        started.add(
            size.then(known -> chore.run(key, known).map(done -> Done.DONE))
                .recover(refusal -> putOff(key)));
      }
      pace.moved(bytes);
      if (running < MOST_BATCHES_AT_ONCE) {
        next(result);
      }
    }
    return Async.all(started);
  }

  private Async<Done> putOff(Key key) {
    failed.add(key);
    return Async.DONE;
  }
}
