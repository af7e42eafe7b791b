package io.tenure.core.record;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Agenda;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/**
 * The work that this host's records are owed, by due time. Their stored heads are the truth, and
 * this is only a cache of them: a scan of a shard fills it when the shard opens, and again if some
 * of it did not fit. See journal/owed-work.md.
 *
 * <p>Each {@link Debt} may take as much room as is still free, so none shuts another out. Work that
 * fails or is far off may have half of that, and a scan may fill three quarters. So new work finds
 * room, and a scan that waits for room comes to every record in its turn.
 */
public final class OwedWork {
  /** With the id of a minted object. */
  private static final int ENTRY_BYTES = 280;

  /** It has the room of so many of the heap's lists of notes. */
  private static final int LISTS = 3;

  private static final long FAR_NANOS = MINUTES.toNanos(1);

  /** An hourly sweep comes before then. */
  private static final long HORIZON_NANOS = HOURS.toNanos(2);

  private static final long AWAITED_PAUSE_NANOS = SECONDS.toNanos(16);

  private static final long CLOCK_STEP_MS = 1_000;

  private record Place(ServedShard served, Key key) {}

  private final Ports ports;
  private final WorkScheduler work;
  private final List<Account> accounts = new ArrayList<>();

  /** The number of each shard's last scan that came to its end, among all that this host began. */
  private final Map<ServedShard, Long> lastScans = new WeakHashMap<>();

  /** The least that the wall clock has been ahead of the steady one, of late. */
  private long leastLeadMs = Long.MAX_VALUE;

  private long scansBegun;
  private ObjLongConsumer<ServedShard> search = (_, _) -> {};

  public OwedWork(Ports ports, WorkScheduler work) {
    this.ports = ports;
    this.work = work;
  }

  /** From now on scans look for this debt. To follow changes, call its {@link Debt#review}. */
  public Debt open(Debt.Stake stake, int mostAtOnce, Debt.Due due, Debt.Payment payment) {
    var account = new Account(stake, mostAtOnce, due, payment);
    accounts.add(account);
    return account;
  }

  /** The listener is told of a shard with awaited work that is not here, and how soon it is due. */
  public void onOverflow(ObjLongConsumer<ServedShard> listener) {
    search = listener;
  }

  /** Runs a scan that offers every object's record of the shard. */
  public Async<Done> scan(ServedShard served, Supplier<Async<Done>> pass) {
    long number = ++scansBegun;
    Async<Done> ended = pass.get();
    ended.whenDone(_ -> lastScans.merge(served, number, Math::max), _ -> {});
    return ended;
  }

  /**
   * For a record that a scan has met.
   *
   * @param mayWait whether the scan will offer it again if awaited work finds no room
   * @return false if it must
   */
  public boolean offer(ServedShard served, Key key, Head head, boolean mayWait) {
    boolean taken = true;
    for (Account account : accounts) {
      long inNanos = account.due.inNanos(key, head);
      if (inNanos != Debt.NEVER) {
        taken &= account.offer(new Place(served, key), inNanos, mayWait);
      }
    }
    return taken;
  }

  /**
   * Whether work that falls due by the wall clock may be due sooner than was noted. Says so once.
   */
  public boolean clockHasSteppedAhead() {
    long leadMs = noteClock();
    boolean stepped = leadMs - leastLeadMs > CLOCK_STEP_MS;
    leastLeadMs = stepped ? leadMs : leastLeadMs;
    return stepped;
  }

  private long noteClock() {
    long leadMs =
        ports.scheduler().wallMillis() - NANOSECONDS.toMillis(ports.scheduler().nowNanos());
    leastLeadMs = Math.min(leastLeadMs, leadMs);
    return leadMs;
  }

  private long freeRoom() {
    long free = LISTS * Memory.mostNotes(ports.heapBytes(), ENTRY_BYTES);
    for (Account account : accounts) {
      free -= account.agenda.size();
    }
    return free;
  }

  private final class Account implements Debt {
    private final Stake stake;
    private final Due due;
    private final Payment payment;
    private final Agenda<Place> agenda;

    /** How many scans had begun when some of a shard's work last found no room. */
    private final Map<ServedShard, Long> lastGaps = new WeakHashMap<>();

    Account(Stake stake, int mostAtOnce, Due due, Payment payment) {
      this.stake = stake;
      this.due = due;
      this.payment = payment;
      long pauseNanos = stake == Stake.AWAITED ? AWAITED_PAUSE_NANOS : HORIZON_NANOS;
      var terms = new Agenda.Terms(Work.OWED, mostAtOnce, pauseNanos);
      agenda = new Agenda<>(ports.scheduler(), work, terms, this::pay);
    }

    @Override
    public void review(SeatRecord changed) {
      if (agenda.size() > 0) {
        agenda.remove(new Place(changed.served(), changed.key()));
      }
      long inNanos = due.inNanos(changed.key(), changed.head());
      if (inNanos != NEVER) {
        owe(changed.served(), changed.key(), inNanos);
      }
    }

    @Override
    public void owe(ServedShard served, Key key, long inNanos) {
      var place = new Place(served, key);
      noteClock();
      if (inNanos > HORIZON_NANOS) {
        leaveToScan(place, inNanos);
      } else if (agenda.contains(place) || hasRoom(inNanos > FAR_NANOS ? 0.5 : 1)) {
        agenda.add(place, inNanos);
      } else if (agenda.lastDueInNanos() > Math.max(inNanos, FAR_NANOS)) {
        leaveToScan(agenda.last(), agenda.lastDueInNanos());
        agenda.remove(agenda.last());
        agenda.add(place, inNanos);
      } else {
        leaveToScan(place, inNanos);
      }
    }

    @Override
    public Async<?> settle(ServedShard served) {
      if (lastScans.getOrDefault(served, 0L) <= lastGaps.getOrDefault(served, 0L)) {
        throw Refusals.unavailable("the shard has yet to be scanned for what it owes");
      }
      List<Place> owing = agenda.unfinished().filter(each -> each.served().equals(served)).toList();
      return Async.all(
          owing.stream()
              .map(
                  each -> Async.attempt(() -> payment.make(served, each.key()).map(_ -> Done.DONE)))
              .toList());
    }

    boolean offer(Place place, long inNanos, boolean mayWait) {
      if (inNanos > FAR_NANOS || agenda.contains(place) || hasRoom(0.75)) {
        owe(place.served(), place.key(), inNanos);
      } else if (mayWait && stake == Stake.AWAITED) {
        return false;
      } else {
        leaveToScan(place, inNanos);
      }
      return true;
    }

    private Async<?> pay(Place place) {
      if (!place.served().serving()) {
        return Async.DONE;
      }
      return Async.attempt(() -> payment.make(place.served(), place.key()))
          .handle(
              _ -> Async.DONE,
              refusal -> {
                if (!isStillOwed(place)) {
                  return Async.DONE;
                }
                if (hasRoom(0.5)) {
                  throw refusal;
                }
                leaveToScan(place, 0);
                return Async.DONE;
              });
    }

    /** The record may have been removed, as when its list was finished. */
    private boolean isStillOwed(Place place) {
      Head stored = place.served().read(place.key().bytes(), Head.getDefaultInstance());
      return due.inNanos(place.key(), stored) != NEVER;
    }

    /** Whether it has less than that share of what it may take. */
    private boolean hasRoom(double share) {
      return agenda.size() < share * (agenda.size() + freeRoom()) / 2;
    }

    private void leaveToScan(Place place, long inNanos) {
      lastGaps.put(place.served(), scansBegun);
      if (stake == Stake.AWAITED) {
        ports.probe().count("owed_work_left_to_scan");
        search.accept(place.served(), inNanos);
      }
    }
  }
}
