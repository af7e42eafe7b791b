package io.tenure.core.handover;

import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Does a chore for the records of a shard, at the host's {@link Pace}. It gathers the records of
 * each list into lots, and does each lot in one step. What that leaves is done a key at a time. Run
 * again, it goes on with the records whose chores failed.
 */
public final class Pass {
  /** What a pass is for. */
  public interface Chore {
    default Store.Keys scan(ServedShard served) {
      return served.primary().scan();
    }

    boolean concerns(Scanned record);

    /** Whether doing it reads and sends each record's state. */
    default boolean movesStates() {
      return false;
    }

    /** Does it for records of one list together, and gives the ids that must be done alone. */
    default Async<Set<String>> runAll(List<Scanned> lot) {
      return Async.of(lot.stream().map(record -> record.key().id()).collect(Collectors.toSet()));
    }

    default Async<?> run(Key key, int bytes) {
      throw Refusals.unavailable("a record is in use");
    }
  }

  /** A step asks for so many at a time, until its slice of the thread is used up. */
  private static final int KEYS_PER_READ = 32;

  /** What reading a key costs, as so many bytes of state. */
  private static final int KEY_BYTES = 128;

  /** Likewise for sending a record's key and head. */
  private static final int HEAD_BYTES = 256;

  private static final int BATCH_OF_STATES = 32;
  private static final int BATCH_OF_HEADS = 128;

  /** A host may serve only a few shards, which must fill the link to a distant cluster. */
  private static final int MOST_STEPS_AT_ONCE = 4;

  /** A run ends after this many failures: whatever they wait for holds up the rest too. */
  private static final int MAX_FAILED = 1024;

  private final Pace pace;
  private final ServedShard served;
  private final Store.Keys scan;
  private final Chore chore;
  private final BooleanSupplier wanted;
  private final boolean readsBodies;
  private final Lots lots;
  private final ArrayDeque<Scanned> alone = new ArrayDeque<>(0);
  private final List<Scanned> failed = new ArrayList<>();
  private @Nullable Refusal lastFailure;
  private boolean scanned;
  private int running;

  Pass(Pace pace, ServedShard served, Chore chore, BooleanSupplier wanted) {
    this.pace = pace;
    this.served = served;
    scan = chore.scan(served);
    this.chore = chore;
    lots = new Lots(this::bytes, pace::lotBytes);
    this.wanted = () -> served.serving() && wanted.getAsBoolean();
    readsBodies = chore.movesStates() && served.table() != ShardId.DIRECTORY;
  }

  /** Does the chore for every record of the shard, or is refused as one of them was. */
  public static Async<Done> over(
      Pace pace, ServedShard served, Chore chore, BooleanSupplier wanted) {
    var pass = new Pass(pace, served, chore, wanted);
    return pass.run().then(whole -> whole ? Async.DONE : Async.refused(pass.whyLeft()));
  }

  private Refusal whyLeft() {
    return lastFailure == null ? Refusals.unavailable("the sweep was called off") : lastFailure;
  }

  /** True once every record's chore has succeeded. */
  Async<Boolean> run() {
    failed.forEach(lots::add);
    failed.clear();
    var result = new Async<Boolean>();
    next(result);
    return result;
  }

  /**
   * After a run: whether all records have been tried, and none of those that failed is of a kind.
   */
  boolean isThroughWith(Predicate<Key> kind) {
    return scanned
        && lots.isEmpty()
        && alone.isEmpty()
        && failed.stream().map(Scanned::key).noneMatch(kind);
  }

  private void next(Async<Boolean> result) {
    boolean stopped = !wanted.getAsBoolean() || failed.size() >= MAX_FAILED;
    if (result.isDone() || stopped || (scanned && lots.isEmpty() && alone.isEmpty())) {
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

  private Async<?> step(Async<Boolean> result) {
    Async<?> started;
    if (!alone.isEmpty()) {
      started = runSomeAlone();
    } else if (lots.hasFull() || (scanned && !lots.isEmpty())) {
      started = runTogether(lots.take());
    } else {
      return scanSome();
    }
    if (running < MOST_STEPS_AT_ONCE) {
      next(result);
    }
    return started;
  }

  /** Ends early at what must come from the device, and completes once that is here. */
  private Async<?> scanSome() {
    var fetches = new ArrayList<Async<Done>>(0);
    boolean inTime = true;
    while (inTime && !scanned && !lots.hasFull() && fetches.isEmpty()) {
      Async<Done> fetched = scan.fetch();
      if (!fetched.isDone()) {
        return fetched;
      }
      List<Store.Front> fronts = scan.fronts(KEYS_PER_READ);
      for (Store.Front front : fronts) {
        Scanned record = Scanned.of(front);
        if (chore.concerns(record)) {
          lots.add(record);
          if (readsBodies) {
            fetches.add(served.primary().fetch(front.key()));
          }
        }
      }
      fetches.removeIf(Async::isDone);
      scanned = fronts.isEmpty();
      inTime = pace.moved((long) KEY_BYTES * fronts.size());
    }
    return Async.all(fetches);
  }

  private Async<Done> runTogether(List<Scanned> lot) {
    pace.moved(lot.stream().mapToLong(this::bytes).sum());
    return Async.attempt(() -> chore.runAll(lot))
        .handle(
            left -> {
              lot.stream().filter(record -> left.contains(record.key().id())).forEach(alone::add);
              return left.size() < lot.size() ? Async.of(advanced()) : Async.DONE;
            },
            refusal -> putOff(lot, refusal));
  }

  private Async<List<Done>> runSomeAlone() {
    var started = new ArrayList<Async<Done>>();
    int batch = readsBodies ? BATCH_OF_STATES : BATCH_OF_HEADS;
    int bytes = 0;
    while (!alone.isEmpty() && started.size() < batch && bytes < Pace.STEP_BYTES) {
      Scanned record = alone.remove();
      bytes += bytes(record);
      started.add(
          Async.attempt(() -> chore.run(record.key(), bytes(record)).map(done -> advanced()))
              .recover(refusal -> putOff(List.of(record), refusal)));
    }
    pace.moved(bytes);
    return Async.all(started);
  }

  private Done advanced() {
    pace.advanced();
    return Done.DONE;
  }

  private int bytes(Scanned record) {
    return chore.movesStates() ? HEAD_BYTES + record.front().bytes() : 0;
  }

  private Async<Done> putOff(List<Scanned> records, Refusal why) {
    lastFailure = why;
    failed.addAll(records);
    return Async.DONE;
  }
}
