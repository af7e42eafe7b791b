package io.tenure.core.handover;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.Places;
import io.tenure.core.directory.Keeping;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.work.Agenda;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;

/**
 * Scans one shard at a time for {@link OwedWork}. A <b>sweep</b> also removes the records of
 * finished lists: a while after the shard came here, when a list of this cluster finishes, and
 * hourly. A <b>search</b> is for work that somebody awaits, and so is prompt: when such work did
 * not fit in memory, or, in a shard that has had open tickets or due times, when that comes here or
 * the wall clock steps ahead.
 */
public final class Housekeeper {
  private static final long TICK_NANOS = SECONDS.toNanos(30);
  private static final long ROUND_NANOS = HOURS.toNanos(1);

  /** The calls that waited for the failover go first. */
  private static final long FIRST_SEARCH_NANOS = SECONDS.toNanos(1);

  /** Between two searches of a shard, each of which tries all work that still waits. */
  private static final long REST_NANOS = SECONDS.toNanos(8);

  private static final long ROOM_POLL_NANOS = MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final Chores chores;
  private final OwedWork owed;
  private final Pace sweeping;
  private final Pace searching;
  private final Agenda<PrimaryHandle> sweeps;
  private final Agenda<PrimaryHandle> newcomers;
  private final Agenda<PrimaryHandle> searches;

  /** The superseded lists that this cluster is on, until they are seen to be finished. */
  private final Set<ConfigView.Superseded> watched = new LinkedHashSet<>();

  private long watchedVersion;

  public Housekeeper(
      Scheduler scheduler,
      WorkScheduler work,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards,
      Chores chores,
      OwedWork owed) {
    this.scheduler = scheduler;
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
    this.chores = chores;
    this.owed = owed;
    sweeping = new Pace(scheduler, work, Work.TIDY);
    searching = new Pace(scheduler, work, Work.OWED);
    var prompt = new Agenda.Terms(Work.OWED, 1, REST_NANOS);
    sweeps = new Agenda<>(scheduler, work, new Agenda.Terms(Work.TIDY, 1, TICK_NANOS), this::sweep);
    newcomers = new Agenda<>(scheduler, work, prompt, this::searchIfItHadTickets);
    searches = new Agenda<>(scheduler, work, prompt, this::search);
    shards.onServe(this::welcome);
    owed.onOverflow(this::searchIn);
    configView.views().onListsChange(this::watchNewLists);
  }

  public void start() {
    scheduler.every(ROUND_NANOS, () -> shards.primaries().forEach(this::sweepSoon));
    scheduler.every(TICK_NANOS, this::tick);
  }

  /** For a shard that may have garbage. */
  public void sweepSoon(PrimaryHandle primary) {
    sweeps.add(primary, TICK_NANOS / 2);
  }

  private void welcome(PrimaryHandle primary) {
    sweepSoon(primary);
    newcomers.add(primary, FIRST_SEARCH_NANOS);
    primary.onEnd(
        () -> {
          sweeps.remove(primary);
          searches.remove(primary);
        });
  }

  private void searchIn(ServedShard served, long inNanos) {
    if (served.serving()) {
      searches.add(served.primary(), Math.max(inNanos, REST_NANOS));
    }
  }

  private void watchNewLists() {
    if (watchedVersion != configView.version()) {
      watchedVersion = configView.version();
      watched.addAll(configView.unfinishedOfOurs());
    }
  }

  private void tick() {
    noticeFinishedLists();
    if (owed.clockHasSteppedAhead()) {
      shards.primaries().forEach(primary -> newcomers.add(primary, 0));
    }
  }

  private void noticeFinishedLists() {
    watchNewLists();
    var tables = new BitSet();
    for (Iterator<ConfigView.Superseded> each = watched.iterator(); each.hasNext(); ) {
      ConfigView.Superseded list = each.next();
      if (configView.group().finished(list.chain(), list.list())) {
        if (leavesGarbage(list)) {
          tables.set(list.chain().getTable());
        }
        each.remove();
      }
    }
    if (!tables.isEmpty()) {
      shards.primaries().stream()
          .filter(primary -> tables.get(primary.shard().table()))
          .forEach(primary -> sweeps.add(primary, 0));
    }
  }

  private boolean leavesGarbage(ConfigView.Superseded finished) {
    ListChain chain = finished.chain();
    return !ChainId.isDirectory(chain)
        || Keeping.isOver(configView, chain.getSubject(), Places.keyIndex(finished.list()));
  }

  private Async<Done> sweep(PrimaryHandle primary) {
    return withServed(
        primary,
        served -> scan(sweeping, served, chores.tidy(served, kept -> offer(served, kept, false))));
  }

  private Async<Done> searchIfItHadTickets(PrimaryHandle primary) {
    return withServed(
        primary,
        served -> {
          if (served.mark(ServedShard.SHARD_MARK).getHadTickets()) {
            searches.add(primary, 0);
          }
          return Async.DONE;
        });
  }

  private Async<Done> search(PrimaryHandle primary) {
    return withServed(primary, served -> scan(searching, served, new Search(served)));
  }

  private Async<Done> withServed(PrimaryHandle primary, Function<ServedShard, Async<Done>> task) {
    ServedShard served = primary.serving() ? servedShards.at(primary.shard()) : null;
    return served == null ? Async.DONE : task.apply(served);
  }

  private Async<Done> scan(Pace pace, ServedShard served, Pass.Chore chore) {
    return owed.scan(served, () -> Pass.over(pace, served, chore, () -> true));
  }

  private boolean offer(ServedShard served, Scanned record, boolean mayWait) {
    return record.key().kind() != Key.Kind.HOME
        || owed.offer(served, record.key(), record.head(Head.getDefaultInstance()), mayWait);
  }

  /** It waits for room, so that the first records' work cannot keep the later ones' out. */
  private final class Search implements Pass.Chore {
    private final ServedShard served;

    Search(ServedShard served) {
      this.served = served;
    }

    @Override
    public boolean concerns(Scanned record) {
      return !offer(served, record, true);
    }

    @Override
    public Async<Done> run(Key key, int bytes) {
      return owed.offer(served, key, served.read(key.bytes(), Head.getDefaultInstance()), true)
          ? Async.DONE
          : Delays.after(scheduler, ROOM_POLL_NANOS).then(_ -> run(key, bytes));
    }
  }
}
