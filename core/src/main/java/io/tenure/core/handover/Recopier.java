package io.tenure.core.handover;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.work.Memory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A change waits for one standby. If the other missed it, this notes so in the record's head, and
 * sends it again once that standby answers. What a new primary finds, or what does not fit in
 * memory, is left to the {@link Housekeeper}.
 */
public final class Recopier {
  private static final long ROUND_NANOS = Duration.ofSeconds(10).toNanos();

  /** Few, as their states may be large and nobody waits for them. */
  private static final int MOST_AT_ONCE = 4;

  private static final int NOTE_BYTES = 200;

  private record Missed(ServedShard served, Key key) {}

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Set<Missed> missed = new LinkedHashSet<>();
  private final ArrayDeque<Missed> round = new ArrayDeque<>(0);
  private final Coalesced nextRound;
  private int running;

  public Recopier(Ports ports, ConfigView configView, ClusterRpc rpc, SeatRecords records) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    nextRound = new Coalesced(ports.scheduler(), ROUND_NANOS, this::beginRound);
    records.onChange(this::watch);
  }

  void note(ServedShard served, Key key, Head head) {
    if (head.getMissed()) {
      remember(new Missed(served, key));
    }
  }

  private void watch(SeatRecord changed) {
    var record = new Missed(changed.served(), changed.key());
    long sequence = changed.head().getSequence();
    changed
        .onEveryStandby()
        .whenDone(
            _ -> {},
            _ -> {
              remember(record);
              setMissed(record, sequence, true);
            });
  }

  private void remember(Missed record) {
    if (missed.size() + round.size() < Memory.mostNotes(ports.heapBytes(), NOTE_BYTES)) {
      missed.add(record);
      nextRound.request();
    }
  }

  private void beginRound() {
    if (round.isEmpty()) {
      List<Missed> due = missed.stream().filter(each -> !mustWait(each)).toList();
      due.forEach(missed::remove);
      round.addAll(due);
      startMore();
    }
    if (!missed.isEmpty()) {
      nextRound.request();
    }
  }

  private boolean mustWait(Missed record) {
    return record.served().serving()
        && ConfigView.standbys(currentList(record)).stream().anyMatch(rpc::seemsDark);
  }

  private KeeperList currentList(Missed record) {
    return ConfigView.current(configView.chain(record.served().table(), record.key().subject()));
  }

  private void startMore() {
    while (running < MOST_AT_ONCE && !round.isEmpty()) {
      Missed record = round.remove();
      running++;
      Async<Done> sent = record.served().serving() ? Async.attempt(() -> send(record)) : Async.DONE;
      sent.whenDone(_ -> {}, _ -> remember(record));
      sent.always(
          () -> {
            running--;
            ports.scheduler().after(0, this::startMore);
          });
    }
  }

  /** The turn ends once the copies are on their way, so that no owner waits for them. */
  private Async<Done> send(Missed record) {
    return records
        .left(
            record.served(),
            record.key(),
            turn -> {
              Head head = turn.head();
              // A later list gets every record anyway.
              if (!head.getMissed() || head.getList() != currentList(record).getIndex()) {
                return Async.of(Async.DONE);
              }
              ports.probe().count("record_copied_again");
              return Async.of(
                  turn.copyAgain().then(_ -> setMissed(record, head.getSequence(), false)));
            })
        .then(copied -> copied);
  }

  /** Unless there has been a later change, which has its own copies. */
  private Async<Done> setMissed(Missed record, long sequence, boolean isMissed) {
    return Async.attempt(
        () ->
            records.left(
                record.served(),
                record.key(),
                turn ->
                    turn.head().getKind() == Head.Kind.NONE
                            || turn.head().getSequence() != sequence
                            || turn.head().getUnconfirmed()
                        ? Async.DONE
                        : turn.changeAtHome(turn.head().toBuilder().setMissed(isMissed).build())));
  }
}
