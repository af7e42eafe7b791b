package io.tenure.core.handover;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.Debt;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;

/**
 * A change waits for one standby, and its head says that another may have missed it. This clears
 * that note once all have it, and sends it again if need be, which is a {@link Debt}.
 */
public final class Recopier {
  private static final long DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  /** Each takes a round trip to the farthest standby, and an outage leaves thousands. */
  private static final int MOST_AT_ONCE = 64;

  /** No further one starts while states of so many bytes are on their way. */
  private static final int MOST_BYTES = 1 << 20;

  /** The notes of so long are cleared in one commit for each shard. */
  private static final long CLEARING_NANOS = Duration.ofMillis(100).toNanos();

  /** A record that changes again within so long needs no commit for its last change's notes. */
  private static final long QUIET_NANOS = Duration.ofMillis(700).toNanos();

  private record Missed(ServedShard served, Key key) {}

  private record Copied(Head change, long atNanos) {}

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Debt copying;
  private final Coalesced nextClearing;

  /** Each change that every standby has. */
  private final SequencedMap<Missed, Copied> copied = new LinkedHashMap<>();

  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private long bytesUnderWay;

  public Recopier(
      Ports ports, ConfigView configView, ClusterRpc rpc, SeatRecords records, OwedWork owed) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    copying =
        owed.open(
            Debt.Stake.AWAITED,
            MOST_AT_ONCE,
            (_, head) -> mayBeMissed(head) ? DELAY_NANOS : Debt.NEVER,
            (served, key) -> sendInTurn(new Missed(served, key)));
    nextClearing = new Coalesced(ports.scheduler(), CLEARING_NANOS, this::clearAll);
  }

  public void serve() {
    records.onChange(this::watch);
  }

  /** A change is acknowledged before its head says that one standby has it. */
  private static boolean mayBeMissed(Head head) {
    return head.getMissed() || head.getUnconfirmed();
  }

  private void watch(SeatRecord changed) {
    if (hasNote(changed)) {
      var record = new Missed(changed.served(), changed.key());
      Head change = changed.head();
      changed.onEveryStandby().whenDone(_ -> clearSoon(record, change), _ -> noteMiss(record));
    }
  }

  /** The turn stores that one standby has the change, if one does. */
  private void noteMiss(Missed record) {
    copying.owe(record.served(), record.key(), DELAY_NANOS);
    var _ = Async.attempt(() -> records.enter(record.served(), record.key(), _ -> Async.DONE));
  }

  private KeeperList currentList(Missed record) {
    return ConfigView.current(configView.chain(record.served().table(), record.key().subject()));
  }

  private Async<Done> sendInTurn(Missed record) {
    int bytes = record.served().primary().bodyBytes(record.key().bytes());
    var sent = new Async<Done>();
    waiting.add(
        () -> {
          bytesUnderWay += bytes;
          Async.attempt(() -> send(record)).forwardTo(sent);
        });
    sent.always(
        () -> {
          bytesUnderWay -= bytes;
          startWaiting();
        });
    startWaiting();
    return sent;
  }

  private void startWaiting() {
    while (bytesUnderWay < MOST_BYTES && !waiting.isEmpty()) {
      waiting.remove().run();
    }
  }

  /** The turn ends once the copies are on their way, so that no owner waits for them. */
  private Async<Done> send(Missed record) {
    if (ConfigView.standbys(currentList(record)).stream().anyMatch(rpc::seemsDark)) {
      throw Refusals.unavailable("a standby seems dark");
    }
    return records
        .enter(
            record.served(),
            record.key(),
            turn -> {
              Head head = turn.head();
              // A later list gets every record anyway.
              if (!mayBeMissed(head) || head.getList() != currentList(record).getIndex()) {
                return Async.of(Async.DONE);
              }
              ports.probe().count("record_copied_again");
              return Custody.secureIfShort(turn)
                  .map(secure -> turn.copyAgain().map(_ -> clearSoon(record, head)));
            })
        .then(sent -> sent);
  }

  private Done clearSoon(Missed record, Head change) {
    Copied last = copied.get(record);
    if (last == null || Standby.COPY_ORDER.compare(last.change(), change) < 0) {
      copied.putLast(record, new Copied(change, ports.scheduler().nowNanos()));
      nextClearing.request();
    }
    return Done.DONE;
  }

  private void clearAll() {
    var due = new LinkedHashMap<ServedShard, Map<Key, Head>>();
    long now = ports.scheduler().nowNanos();
    while (!copied.isEmpty() && now - copied.firstEntry().getValue().atNanos() >= QUIET_NANOS) {
      Map.Entry<Missed, Copied> first = copied.pollFirstEntry();
      due.computeIfAbsent(first.getKey().served(), _ -> new LinkedHashMap<>())
          .put(first.getKey().key(), first.getValue().change());
    }
    due.forEach(this::clearAll);
    if (!copied.isEmpty()) {
      nextClearing.request();
    }
  }

  private void clearAll(ServedShard served, Map<Key, Head> changes) {
    Async<Set<String>> left =
        records.inBatch(
            served,
            batch -> {
              changes.forEach(
                  (key, change) ->
                      batch.offer(
                          key,
                          turn -> {
                            if (isNoted(turn, change)) {
                              batch.changeAtHome(turn, cleared(turn.head()));
                            }
                            return true;
                          }));
              return batch.commitPatiently();
            });
    left.always(
        () ->
            changes.forEach(
                (key, change) -> {
                  if (served.serving() && (!left.succeeded() || left.now().contains(key.id()))) {
                    clearSoon(new Missed(served, key), change);
                  }
                }));
  }

  /** A later change has its own copies. */
  private static boolean isNoted(SeatRecord record, Head change) {
    return hasNote(record) && Standby.COPY_ORDER.compare(record.head(), change) == 0;
  }

  private static boolean hasNote(SeatRecord record) {
    return mayBeMissed(record.head()) || record.isConfirmationUnsaved();
  }

  private static Head cleared(Head head) {
    return head.toBuilder().clearMissed().clearUnconfirmed().build();
  }
}
