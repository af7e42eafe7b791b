package io.tenure.core.shard.copying;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.CopyNeed;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.Loops;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of this host's incomplete replicas fetch their records next: fewest copies first. A
 * replica whose records no host in reach has goes behind all others, and is tried ever less often.
 */
public final class Copier {
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_IDLE_TICKS = 64;
  private static final int PACED_COPIES = 4;

  /**
   * A copy has one page under way, which on busy hosts spends nearly all its time in queues. So
   * while shards that lack a copy wait, one more runs each second, or they could not use their
   * share of the thread.
   */
  private static final int MOST_PACED_COPIES = 32;

  private static final int TICKS_FOR_ONE_MORE = 4;

  /** A primary that cannot serve until it has its records waits for no pace, and no other copy. */
  private static final int URGENT_COPIES = 16;

  private static final HostPolicy.Reservation UNPACED =
      new HostPolicy.Reservation() {
        @Override
        public Async<Done> pace(long bytes) {
          return Async.DONE;
        }

        @Override
        public void release() {}
      };

  private record Need(
      boolean fruitless, CopyNeed purpose, int soundCopies, long order, Replica replica) {}

  /**
   * Follows an attempt that found nothing.
   *
   * @param state the shard then; a change may mean a new source
   * @param sources the processes that were in reach then
   */
  private record Setback(int idleTicks, long untilTick, ShardState state, List<Peer> sources) {}

  /**
   * Copies of one kind. A need that cannot be met when its turn comes is queued again each tick.
   */
  private static final class Pool {
    int size;
    final Set<Replica> running = new HashSet<>();
    final Queue<Need> queue =
        new PriorityQueue<>(
            Comparator.comparing(Need::fruitless)
                .thenComparing(Need::purpose)
                .thenComparingInt(Need::soundCopies)
                .thenComparingLong(Need::order));

    Pool(int size) {
      this.size = size;
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Views views;
  private final Replicas replicas;
  private final PlacementCheck placementCheck;
  private final CopySteps steps;
  private final PageSize pageSize;
  private final Consumer<Replica> onCopied;
  private final Set<Replica> waiting = new LinkedHashSet<>();
  private final Pool paced = new Pool(PACED_COPIES);
  private final Pool urgent = new Pool(URGENT_COPIES);

  /** Those whose last attempt failed, until the next tick. */
  private final Set<Replica> resting = new HashSet<>();

  private final Map<Replica, Setback> setbacks = new HashMap<>();
  private long ticks;
  private long needs;
  private int ticksBehind;
  private boolean startDue;
  private boolean ticking;

  public Copier(
      Ports ports,
      Messenger messenger,
      Views views,
      Replicas replicas,
      PlacementCheck placementCheck,
      CopySteps steps,
      Consumer<Replica> onCopied) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.replicas = replicas;
    this.placementCheck = placementCheck;
    this.steps = steps;
    pageSize = new PageSize(ports.heapBytes());
    this.onCopied = onCopied;
  }

  public void consider(Replica replica) {
    if (!replica.complete()) {
      waiting.add(replica);
      enqueue(replica);
      startSoon();
    }
  }

  private void enqueue(Replica replica) {
    ShardState state = stateOf(replica);
    if (state != null && !resting.contains(replica) && !backingOff(replica, state)) {
      var need =
          new Need(
              setbacks.containsKey(replica),
              purposeOf(replica),
              steps.soundCopies(state),
              ++needs,
              replica);
      (leads(state) ? urgent : paced).queue.add(need);
    }
  }

  private boolean backingOff(Replica replica, ShardState state) {
    Setback setback = setbacks.get(replica);
    return setback != null
        && ticks < setback.untilTick()
        && setback.state().equals(state)
        && setback.sources().equals(sources(state));
  }

  private void startSoon() {
    if (!startDue) {
      startDue = true;
      ports.scheduler().soon(this::startCopies);
    }
  }

  private void startCopies() {
    startDue = false;
    for (Pool pool : List.of(urgent, paced)) {
      while (!pool.queue.isEmpty() && rivals(pool, pool.queue.element()) < pool.size) {
        tryToStart(pool, pool.queue.remove().replica());
      }
    }
    if (!waiting.isEmpty() && !ticking) {
      ticking = true;
      ports.scheduler().after(TICK_NANOS, this::tick);
    }
  }

  private long rivals(Pool pool, Need need) {
    return pool.equals(paced)
        ? pool.running.stream()
            .filter(other -> purposeOf(other).compareTo(need.purpose()) <= 0)
            .count()
        : pool.running.size();
  }

  private CopyNeed purposeOf(Replica replica) {
    return CopyNeed.of(stateOf(replica), ports.self().name(), replica.bytesToCome());
  }

  private @Nullable ShardState stateOf(Replica replica) {
    return views.current().shard(replica.id.packed());
  }

  /** Only this looks at all that wait. After a rack's loss they are thousands, for a minute. */
  private void tick() {
    ticking = false;
    ticks++;
    resting.clear();
    urgent.queue.clear();
    paced.queue.clear();
    waiting.removeIf(replica -> replica.complete() || !isMember(replica));
    setbacks.keySet().retainAll(waiting);
    waiting.forEach(this::enqueue);
    ticksBehind =
        paced.running.stream().anyMatch(each -> steps.isPressing(each.id)) ? ticksBehind + 1 : 0;
    paced.size = Math.min(MOST_PACED_COPIES, PACED_COPIES + ticksBehind / TICKS_FOR_ONE_MORE);
    startCopies();
  }

  private void tryToStart(Pool pool, Replica replica) {
    ShardState state = stateOf(replica);
    if (state == null
        || urgent.running.contains(replica)
        || resting.contains(replica)
        || replica.complete()
        || !isMember(replica)) {
      return;
    }
    if (pool.equals(urgent)) {
      if (leads(state)) {
        ports.probe().count("shard_primary_filling");
        start(pool, replica, state, UNPACED);
      }
    } else if (!leads(state) && !paced.running.contains(replica) && !state.hasNext()) {
      HostPolicy.Reservation reservation = placementCheck.reserve(state, replica.bytesToCome());
      if (reservation != null) {
        start(pool, replica, state, reservation);
      }
    }
  }

  private boolean leads(ShardState state) {
    return Terms.is(Terms.primary(state), ports.self());
  }

  private void start(
      Pool pool, Replica replica, ShardState state, HostPolicy.Reservation reservation) {
    pool.running.add(replica);
    List<Peer> sources = sources(state);
    boolean allInReach = candidates(state).allMatch(Roster.Host::up);
    List<Long> sought = replica.damage().positions();
    Async<Copy.Outcome> filled =
        new Copy(
                messenger,
                ports.scheduler(),
                steps,
                pageSize,
                replica,
                sources.stream()
                    .map(source -> Loops.address(views.current().hosts(), source, replica.id))
                    .toList(),
                reservation,
                () ->
                    isMember(replica)
                        && placementCheck.hasRoom()
                        && (pool.equals(urgent) || !urgent.running.contains(replica)))
            .run();
    filled.always(
        () -> {
          pool.running.remove(replica);
          boolean finished = filled.now() == Copy.Outcome.FINISHED;
          ports.probe().count(finished ? "shard_copy_finished" : "shard_copy_interrupted");
          if (finished) {
            setbacks.remove(replica);
          } else {
            resting.add(replica);
          }
          if (filled.now() == Copy.Outcome.FRUITLESS) {
            backOff(replica, state, sources);
            replica.damage().soughtInVain(allInReach ? sought : List.of());
          }
          onCopied.accept(replica);
          startSoon();
        });
  }

  private void backOff(Replica replica, ShardState state, List<Peer> sources) {
    Setback last = setbacks.get(replica);
    int idle = last == null ? 1 : Math.min(2 * last.idleTicks(), MAX_IDLE_TICKS);
    setbacks.put(replica, new Setback(idle, ticks + idle, state, sources));
  }

  /** Complete members first, and of those the primary last, since it has the clients to serve. */
  private List<Peer> sources(ShardState state) {
    return candidates(state).filter(Roster.Host::up).map(Roster.Host::peer).toList();
  }

  /** The other hosts that may have a copy, but for those that were declared lost. */
  private Stream<Roster.Host> candidates(ShardState state) {
    var hosts = new LinkedHashSet<>(state.getCompleteList().reversed());
    hosts.addAll(Terms.hosts(Terms.latest(state)));
    hosts.addAll(Terms.hosts(state.getOpen()));
    hosts.addAll(state.getFormerList());
    hosts.remove(ports.self().name());
    return hosts.stream().map(views.current().hosts()::host).filter(Objects::nonNull);
  }

  private boolean isMember(Replica replica) {
    if (!replica.equals(replicas.find(replica.id.packed()))) {
      return false;
    }
    ShardState state = stateOf(replica);
    return state == null
        || replica.promised() > Terms.latest(state).getNumber()
        || Terms.includes(Terms.latest(state), ports.self());
  }
}
