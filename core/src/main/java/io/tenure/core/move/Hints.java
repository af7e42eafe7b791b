package io.tenure.core.move;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.directory.Directory;
import io.tenure.core.port.Release;
import io.tenure.core.record.Access;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Debt;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.Head;

/**
 * Sees to it that the directory hears of every name that has come to a seat here. The record is
 * owed that until it says {@code hinted}: a majority of the keepers has a hint at its arrival, or a
 * later one. A head that is made anew lacks the word, so a mistake only costs another hint.
 */
public final class Hints {
  /** For what no claim in another cluster waits for, and for a hint that failed. */
  private static final long DELAY_NANOS = SECONDS.toNanos(30);

  /** An earlier release does not ship a hint that a keeper has without the name's first home. */
  private static final long UNTIL_UPGRADED_NANOS = MINUTES.toNanos(10);

  private static final int MOST_AT_ONCE = 64;

  private final ConfigView configView;
  private final SeatRecords records;
  private final Directory directory;
  private final Debt debt;

  public Hints(ConfigView configView, SeatRecords records, Directory directory, OwedWork owed) {
    this.configView = configView;
    this.records = records;
    this.directory = directory;
    debt = owed.open(Debt.Stake.AWAITED, MOST_AT_ONCE, this::dueInNanos, this::pay);
    records.onChange(
        record -> {
          // An owner's saves do not put it off.
          long inNanos = dueInNanos(record.key(), record.head());
          if (inNanos != Debt.NEVER) {
            debt.owe(record.served(), record.key(), inNanos);
          }
        });
  }

  /** For an object that has just come from another cluster, and is safe here. */
  void tellNow(SeatRecord record) {
    if (configView.minted(record.id()).isEmpty()) {
      tell(record.served(), record.key(), record.head(), Priority.FOREGROUND);
    }
  }

  /** Completes once the directory has heard of all that has come to the shard so far. */
  Async<?> tellAll(ServedShard served) {
    if (!areKept()) {
      throw Refusals.unavailable("hints prove nothing until every cluster runs 0.5");
    }
    return debt.settle(served);
  }

  private boolean areKept() {
    return configView.groupRuns(Release.V0_5);
  }

  private long dueInNanos(Key key, Head head) {
    if (!Heads.needsHint(head) || configView.minted(key.id()).isPresent()) {
      return Debt.NEVER;
    }
    return areKept() ? DELAY_NANOS : UNTIL_UPGRADED_NANOS;
  }

  private Async<Done> pay(ServedShard served, Key key) {
    var chain = configView.chain(served.table(), key.subject());
    if (key.list() != ConfigView.current(chain).getHolderSince()) {
      return Async.DONE; // The record's heir owes it now.
    }
    if (!areKept()) {
      debt.owe(served, key, UNTIL_UPGRADED_NANOS);
      return Async.DONE;
    }
    return records
        .enter(served, key.subject(), key.id(), Access.CURRENT, record -> Async.of(record.head()))
        .then(head -> Heads.needsHint(head) ? tell(served, key, head, Priority.SWEEP) : Async.DONE);
  }

  /** No turn lasts while the keepers are asked, so that no owner waits for them. */
  private Async<Done> tell(ServedShard served, Key key, Head head, Priority priority) {
    // A seat that has a pointer itself had the object at the generation before.
    long generation = head.getGeneration() - (head.getKind() == Head.Kind.MOVED ? 1 : 0);
    String name = Directory.name(served.table(), key.id());
    return Async.attempt(() -> directory.raiseHint(name, key.subject(), generation, priority))
        .then(
            _ ->
                records.enter(
                    served,
                    key.subject(),
                    key.id(),
                    Access.CURRENT,
                    record -> markHinted(record, head)));
  }

  /** A record that has another generation by now is owed a hint for that. */
  private Async<Done> markHinted(SeatRecord record, Head told) {
    Head head = record.head();
    return areKept() && Heads.needsHint(head) && head.getGeneration() == told.getGeneration()
        ? record.changeAtHome(head.toBuilder().setHinted(true).build())
        : Async.DONE;
  }
}
