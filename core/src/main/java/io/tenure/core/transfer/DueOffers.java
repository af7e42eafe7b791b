package io.tenure.core.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.ownership.Owners;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Debt;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.work.Agenda;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.DueList;
import io.tenure.protocol.wire.IfOwned;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Offers the due objects that this loop serves to their class's {@link DueDesks desk}, as fast as
 * that takes them. An offer is a {@link Debt}, but one that is paid as soon as the object stands in
 * its shard's line, so a class that nobody claims holds up no other work. What finds no room there
 * is found again by a scan, which goes no faster than the line. See journal/due-times.md.
 */
final class DueOffers {
  private static final long AGAIN_NANOS = MILLISECONDS.toNanos(Limits.DUE_AGAIN_MS);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(4);
  private static final int MOST_TURNS_AT_ONCE = 256;
  private static final int ENTRY_BYTES = 600;
  private static final int LEAST_ROOM = 16;

  /** What reading a head costs, as so many bytes of state. */
  private static final int HEAD_BYTES = 128;

  private record Offered(ServedShard served, Key key) {}

  private final Ports ports;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Owners owners;
  private final Debt debt;
  private final Agenda<Line> sends;

  /**
   * Those that have been offered. As debts they would take its room for good, if none is cleared.
   */
  private final Agenda<Offered> again;

  private final Map<ServedShard, Line> lines = new HashMap<>();

  DueOffers(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Owners owners,
      OwedWork owed) {
    this.ports = ports;
    this.work = work;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.owners = owners;
    debt = owed.open(Debt.Stake.AWAITED, MOST_TURNS_AT_ONCE, (_, head) -> dueIn(head), this::pay);
    var terms = new Agenda.Terms(Work.OWED, Integer.MAX_VALUE, LONGEST_PAUSE_NANOS);
    sends = new Agenda<>(ports.scheduler(), work, terms, Line::send);
    again = new Agenda<>(ports.scheduler(), work, terms, this::oweAgain);
  }

  /** For a record that has just changed. */
  void note(SeatRecord changed) {
    if (changed.head().getDueMs() != 0) {
      Courier.hintAtTickets(changed.served());
    }
    if (again.size() > 0) {
      again.remove(new Offered(changed.served(), changed.key()));
    }
    debt.review(changed);
  }

  private Async<Done> oweAgain(Offered object) {
    debt.owe(object.served(), object.key(), 0);
    return Async.DONE;
  }

  private long dueIn(Head head) {
    return head.getDueMs() == 0
        ? Debt.NEVER
        : MILLISECONDS.toNanos(Math.max(0, head.getDueMs() - ports.scheduler().wallMillis()));
  }

  /** What a retired cluster still has is its heir's to offer. */
  private boolean isHome(ServedShard served, Key key) {
    ListChain chain = configView.findChain(served.table(), key.subject());
    return key.kind() == Key.Kind.HOME
        && chain != null
        && ConfigView.current(chain).getHolderSince() == key.list();
  }

  private Async<Done> pay(ServedShard served, Key key) {
    Line line = lines.get(served);
    if (line != null && line.ripe.size() >= room()) {
      line.needsScan = true;
      return Async.DONE;
    }
    return isHome(served, key) ? records.enter(served, key, this::joinLine) : Async.DONE;
  }

  private Async<Done> joinLine(SeatRecord record) {
    long inNanos = dueIn(record.head());
    if (inNanos == 0) {
      Refusal owned = owners.obstacle(record, IfOwned.FAIL);
      if (owned != null) {
        throw owned;
      }
      Line line = lines.computeIfAbsent(record.served(), Line::new);
      line.ripe.put(record.key(), record.head().getDueMs());
      line.wake();
    } else if (inNanos != Debt.NEVER) {
      debt.owe(record.served(), record.key(), inNanos);
    }
    return Async.DONE;
  }

  private long room() {
    return Math.max(LEAST_ROOM, mostNotes() / lines.size());
  }

  private long mostNotes() {
    return Memory.mostNotes(ports.heapBytes(), ENTRY_BYTES);
  }

  /** One shard's objects that wait to be offered, with their due times. */
  private final class Line {
    private final ServedShard served;
    private final Map<Key, Long> ripe = new LinkedHashMap<>();

    /** A scan that has yet to begin will find all that is due by then, so none of it is noted. */
    private boolean needsScan;

    private long nextScanNanos = ports.scheduler().nowNanos();
    private Store.@Nullable Keys scan;
    private long found;
    private boolean sending;

    Line(ServedShard served) {
      this.served = served;
    }

    void wake() {
      if (sending) {
        return;
      }
      if (!ripe.isEmpty() || scan != null) {
        sends.add(this, 0);
      } else if (needsScan) {
        sends.add(this, Math.max(0, nextScanNanos - ports.scheduler().nowNanos()));
      } else {
        lines.remove(served);
      }
    }

    Async<Done> send() {
      if (!served.serving() || configView.group().seat() == null) {
        lines.remove(served);
        return Async.DONE;
      }
      sending = true;
      return scanSome()
          .then(_ -> offerFirst())
          .map(
              done -> {
                sending = false;
                wake();
                return done;
              });
    }

    /** It goes past the line's room, so that objects which are offered again cannot hold it up. */
    private Async<Done> scanSome() {
      if (scan == null && needsScan && ports.scheduler().nowNanos() - nextScanNanos >= 0) {
        scan = served.primary().scan();
        needsScan = false;
        found = 0;
      }
      boolean inTime = true;
      while (scan != null && ripe.size() <= room() && inTime) {
        Async<Done> fetched = scan.fetch();
        if (!fetched.isDone()) {
          return fetched;
        }
        List<Store.Front> fronts = scan.fronts(Store.Keys.FETCHED);
        fronts.stream().map(Scanned::of).filter(r -> isHome(served, r.key())).forEach(this::meet);
        inTime = work.moved((long) HEAD_BYTES * fronts.size());
        if (fronts.isEmpty()) {
          ports.probe().count("due_shard_scanned");
          scan = null;
          nextScanNanos = ports.scheduler().nowNanos() + AGAIN_NANOS;
        }
      }
      return Async.DONE;
    }

    private void meet(Scanned record) {
      Head head = record.head(Head.getDefaultInstance());
      long inNanos = dueIn(head);
      if (inNanos <= AGAIN_NANOS) {
        needsScan |= ++found > room();
        if (inNanos == 0 && !hasLiveOwner(head)) {
          ripe.put(record.key(), head.getDueMs());
        } else {
          oweIn(inNanos, record.key());
        }
      }
    }

    private boolean hasLiveOwner(Head head) {
      return head.getOwned() && configView.view().sessions().live(head.getSession()) != null;
    }

    private void oweIn(long nanos, Key key) {
      needsScan |= again.size() >= mostNotes();
      if (!needsScan) {
        again.add(new Offered(served, key), nanos);
      }
    }

    private Async<Done> offerFirst() {
      var first = new LinkedHashMap<Key, Long>();
      ripe.keySet().stream().limit(Limits.DUE_IDS).forEach(key -> first.put(key, ripe.get(key)));
      if (first.isEmpty()) {
        return Async.DONE;
      }
      var offer = DueList.newBuilder();
      first.forEach((key, ms) -> offer.addDue(Due.newBuilder().setId(key.id()).setDueAtMs(ms)));
      int seat = configView.ownSeat();
      return rpc.ask(
              seat, ClusterRpc.request(served.table(), seat, Requests.DUE_DESK).setDue(offer))
          .map(
              _ -> {
                first.forEach(ripe::remove);
                first.keySet().forEach(key -> oweIn(AGAIN_NANOS, key));
                return Done.DONE;
              });
    }
  }
}
