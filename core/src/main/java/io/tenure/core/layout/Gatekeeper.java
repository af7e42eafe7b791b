package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.CopyNeed;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.store.Store;
import io.tenure.core.view.ClusterView;
import io.tenure.core.view.Views;
import io.tenure.core.wire.DiskNotice;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.work.Memory;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import io.tenure.protocol.wire.ErrorCode;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's last word on what it holds. It judges the strict rules by its own disk as it is now,
 * sets room aside before each copy, and tells the leader for as long as either is in the way.
 *
 * <p>Reservations are the target's own memory of its own copies, so no other host's death can leak
 * one, and a restart clears them with the copies.
 */
public final class Gatekeeper implements HostPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(Gatekeeper.class);
  private static final long NOTICE_NANOS = SECONDS.toNanos(1);
  private static final long MAX_REFUSAL_NANOS = SECONDS.toNanos(16);
  private static final long RECALL_NANOS = NOTICE_NANOS / 10;
  private static final long WARY_NANOS = SECONDS.toNanos(600);
  private static final int MOST_HEADROOMS = 3;
  // Whatever the rules say, copies leave this much of the disk for the writes of clients.
  private static final int FLOOR_PERCENT = 2;
  private static final long MAX_FLOOR_BYTES = 1L << 30;

  private final Ports ports;
  private final Messenger messenger;
  private final Views views;
  private final OwnRules disk;
  private final Tables tables;

  private final Memory memory;
  private final Store store;
  private final Throttle throttle;
  private final TermJudge terms;
  private final Lender lender;
  // Worse news goes at once, as the leader's own reading may be old.
  private final Coalesced notice;
  private final Coalesced repeat;
  private final Map<Integer, Integer> toldTightness = new HashMap<>();
  // What each substitute whose copy waits has yet to take in.
  private final Object2LongMap<ShardId> expected = new Object2LongOpenHashMap<>(0);
  // By table, the last copy that was turned away and would be again.
  private final Map<Integer, Long> refusedBytes = new TreeMap<>();
  // A refusal that is soon followed by another stands for longer, or moves would go to and fro.
  private long refusalNanos;
  private long refusedAtNanos;
  // How often it has begun to turn copies away since the hosts or the operator's orders changed.
  private int refusals;
  private AtomicLong reserved = new AtomicLong();
  private long expectedBytes;
  private long waryUntilNanos;
  private boolean toldExhausted;
  private final Map<Integer, DiskNotice> noticesByLoop = new TreeMap<>();
  private Gatekeeper first = this;
  private @Nullable Hop toFirst;

  public Gatekeeper(Ports ports, Messenger messenger, Views views, Memory memory, Store store) {
    this.store = store;
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    tables = Tables.of(views);
    disk = new OwnRules(ports, store, views, tables);
    this.memory = memory;
    throttle = new Throttle(ports.scheduler());
    throttle.follow(views.current().hints().orders());
    views.onHostsChange(() -> refusals = 0);
    notice = new Coalesced(ports.scheduler(), 0, this::notifyLeader);
    repeat = new Coalesced(ports.scheduler(), NOTICE_NANOS, this::notifyLeader);
    waryUntilNanos = ports.scheduler().nowNanos();
    terms = new TermJudge(views, tables);
    lender = new Lender(ports, messenger, views, disk, this::reservedBytes, notice::request);
    views.onShardChange(shard -> expectedBytes -= expected.removeLong(ShardId.unpack(shard)));
    views.onChange(this::follow);
  }

  /** For a further shard loop. The first lends the room, paces the copies and tells the leader. */
  public void deferTo(Gatekeeper ofFirstLoop, Hop hop) {
    first = ofFirstLoop;
    toFirst = hop;
    reserved = ofFirstLoop.reserved;
  }

  private Async<Done> atFirst(Supplier<Async<Done>> step) {
    return toFirst == null ? step.get() : toFirst.ask(step);
  }

  /** What this host has set aside for copies under way. */
  public long reservedBytes() {
    return reserved.get();
  }

  /** Whether no rule keeps the third host from states that all these ends of a route may hold. */
  public boolean mayCarry(Roster.Host third, List<Roster.Host> ends) {
    return tables.all().stream()
        .allMatch(
            table -> allows(table, third) || !ends.stream().allMatch(end -> allows(table, end)));
  }

  private static boolean allows(Tables.Table table, Roster.Host host) {
    return Exclusion.of(table, Terrain.site(host)) == null;
  }

  @Override
  public @Nullable String objection(int table) {
    if (store.hasRoom() && disk.excluding(table, 0, 2 * Terrain.HEADROOM) == null) {
      return null;
    }
    checkRoom();
    if (disk.tightness(table) > toldTightness.getOrDefault(table, 0)) {
      notice.request();
    }
    Rule rule = disk.excluding(table, 0, 0);
    return rule == null
        ? null
        : "%s breaks '%s' (%s)".formatted(ports.self(), rule, rule.reading(disk.site(0)));
  }

  @Override
  public boolean hasDiskBound(int number) {
    Tables.Table table = tables.find(number);
    if (table != null) {
      for (Rule rule : table.policy().rules()) {
        if (rule.strict() && rule.tag().equals(Site.FREEDISK)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean putsOff(int table, long bytes, boolean lacksStates) {
    return lender.putsOff(table, bytes, lacksStates);
  }

  @Override
  public long wantedFreeBytes(long reachableBytes) {
    return disk.wantedFreeBytes(reachableBytes);
  }

  @Override
  public @Nullable String breach(int table, ShardTerm term) {
    return terms.breach(table, term);
  }

  @Override
  public @Nullable Reservation reserve(ShardState shard, long bytes) {
    // A substitute is still a member for a moment after the host that it stood in for is back.
    boolean placed = shard.getPlacement().getHostsList().contains(ports.self().name());
    if (!placed) {
      return null;
    }
    // No host may meet a vacant shard's rules. Like the directory, it has no state to keep off one.
    boolean vacant = Terms.isVacant(shard);
    int table = vacant ? ShardId.DIRECTORY : shard.getPlacement().getTable();
    // Its copy is a few marks, and its class's first saves wait for it.
    boolean paced = !vacant;
    if (paced && Progress.waiting(shard)) {
      expect(ShardId.of(shard.getPlacement()), bytes);
      return null;
    }
    var need = CopyNeed.of(shard, ports.self().name(), bytes);
    if (paced && (isPaused() || first.throttle.behind(need, ports.scheduler().nowNanos()))) {
      return null;
    }
    // A shard's last copy is worth half of the headroom.
    double headroom = shard.getCompleteCount() > 1 ? Terrain.HEADROOM : Terrain.HEADROOM / 2;
    // Turning one away makes the planner take back those under way too, so they finish first.
    if ((reserved.get() > 0 && !fits(table, bytes, headroom)) || !admit(table, bytes, headroom)) {
      return null;
    }
    return new Room(ShardId.of(shard.getPlacement()), table, bytes, headroom, paced);
  }

  private boolean isPaused() {
    return views.current().hints().orders().getPaused();
  }

  private void follow(ClusterView last, ClusterView next) {
    if (!next.hints().orders().equals(last.hints().orders())) {
      throttle.follow(next.hints().orders());
      refusals = 0;
    }
    if (!next.shards().equals(last.shards())) {
      shardsChanged();
    }
  }

  private void shardsChanged() {
    // While nothing is being written, nothing asks for an objection.
    checkRoom();
    if (waryUntilNanos - ports.scheduler().nowNanos() <= 0 && disk.isNearABound()) {
      notice.request();
    }
  }

  private void checkRoom() {
    if (!store.hasRoom() && !toldExhausted) {
      notice.request();
    }
  }

  /** A substitute's copy waits, but clients' writes fill it meanwhile, so it needs its room now. */
  private void expect(ShardId shard, long bytes) {
    expectedBytes += bytes - expected.put(shard, bytes);
    if (!fits(shard.table(), expectedBytes, Terrain.HEADROOM)) {
      turnAway(shard.table(), bytes);
    }
  }

  private boolean admit(int table, long bytes, double headroom) {
    boolean fits = fits(table, bytes, headroom);
    if (fits) {
      reserved.addAndGet(bytes);
    } else {
      turnAway(table, bytes);
    }
    return fits;
  }

  private void turnAway(int table, long bytes) {
    if (refusedBytes.isEmpty()) {
      long now = ports.scheduler().nowNanos();
      boolean again = refusalNanos > 0 && now - refusedAtNanos < 4 * MAX_REFUSAL_NANOS;
      refusalNanos = again ? Math.min(2 * refusalNanos, MAX_REFUSAL_NANOS) : NOTICE_NANOS;
      refusedAtNanos = now;
      refusals++;
    }
    if (refusedBytes.put(table, bytes) == null) {
      ports.probe().count("layout_copy_turned_away");
      LOG.info("turning copies of table {} away: there is no room for {} more bytes", table, bytes);
      notice.request();
    }
  }

  private boolean fits(int table, long bytes, double headroom) {
    long floor = Math.min(MAX_FLOOR_BYTES, ports.disk().capacityBytes() / 100 * FLOOR_PERCENT);
    return memory.level() == Memory.Level.ROOMY
        && ports.disk().freeBytes() - reserved.get() - bytes
            > Math.max(floor, store.clearanceBytes())
        && disk.excluding(table, reserved.get() + bytes, headroom) == null;
  }

  /** Goes on after the replicas have gone, or a stale reading would bring them straight back. */
  private void notifyLeader() {
    boolean exhausted = !store.hasRoom();
    if (exhausted) {
      tables.all().forEach(table -> refusedBytes.putIfAbsent(table.number(), 0L));
    }
    if (refusalNanos <= NOTICE_NANOS
        || ports.scheduler().nowNanos() - refusedAtNanos >= refusalNanos) {
      // The planner sends several replicas at once and takes them back together. So a host that
      // asked for more as soon as one would fit would be sent the same ones for ever.
      double headroom = Terrain.HEADROOM * Math.clamp(refusals, 1, MOST_HEADROOMS);
      refusedBytes
          .entrySet()
          .removeIf(last -> fits(last.getKey(), last.getValue() + expectedBytes, headroom));
    }
    long now = ports.scheduler().nowNanos();
    if (!refusedBytes.isEmpty() || !lender.shortTables().isEmpty() || disk.isNearABound()) {
      waryUntilNanos = now + WARY_NANOS;
    }
    boolean wary = waryUntilNanos - now > 0;

    ports.probe().count("layout_disk_notice");
    DiskNotice own =
        DiskNotice.newBuilder()
            .setFreeBytes(disk.freeBytes(0))
            .setCapacityBytes(ports.disk().capacityBytes())
            .setExhausted(exhausted)
            .setWary(wary)
            .addAllShortTables(lender.shortTables())
            .addAllCrampedTables(lender.crampedTables())
            .addAllFullTables(refusedBytes.keySet())
            .build();
    var _ = atFirst(() -> first.tellLeader(ports.self().address().loop(), own));
    toldExhausted = exhausted;
    toldTightness.clear();
    tables
        .all()
        .forEach(table -> toldTightness.put(table.number(), disk.tightness(table.number())));
    if (wary || toldTightness.values().stream().anyMatch(each -> each > 0)) {
      repeat.request();
    }
  }

  private Async<Done> tellLeader(int loop, DiskNotice latest) {
    noticesByLoop.remove(loop);
    DiskNotice.Builder sum = latest.toBuilder();
    for (DiskNotice other : noticesByLoop.values()) {
      sum.mergeFrom(other.toBuilder().clearFreeBytes().clearCapacityBytes().build());
    }
    noticesByLoop.put(loop, latest);
    Address leader = views.current().leader();
    if (leader != null) {
      messenger.send(leader, sum.build());
    }
    return Async.DONE;
  }

  /** Completes once no loan stands in a page's way, and the throttle lets it pass. */
  private Async<Done> clear(int table, long bytes, boolean paced, CopyNeed need) {
    if (disk.excluding(table, lender.lentBytes(table) + bytes, 0) != null) {
      // Loans that were made before this copy was admitted shrink as they are renewed.
      lender.recallAbove(0);
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "the room is lent"));
    }
    return paced ? throttle.spend(bytes, need) : Async.DONE;
  }

  private final class Room implements Reservation {
    private final ShardId shard;
    private final int table;
    private final double headroom;
    private final boolean paced;
    private long leftBytes;

    Room(ShardId shard, int table, long bytes, double headroom, boolean paced) {
      this.shard = shard;
      this.paced = paced;
      this.table = table;
      this.headroom = headroom;
      leftBytes = bytes;
    }

    @Override
    public Async<Done> pace(long bytes) {
      long used = Math.min(bytes, leftBytes);
      leftBytes -= used;
      reserved.addAndGet(-used);
      // The size was an estimate, and clients write meanwhile, so the room is checked at each page.
      if (!admit(table, 0, headroom / 2)) {
        return Async.refused(
            new Refusal(ErrorCode.RULES_UNMET, ports.self() + " has no more room"));
      }
      var need = CopyNeed.of(views.current().shard(shard.packed()), ports.self().name(), leftBytes);
      return atFirst(() -> first.clear(table, bytes, paced, need))
          .handle(
              _ ->
                  paced && isPaused()
                      ? Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "repair is paused"))
                      : Async.DONE,
              lent -> Delays.after(ports.scheduler(), RECALL_NANOS).then(_ -> pace(0)));
    }

    @Override
    public void release() {
      reserved.addAndGet(-leftBytes);
      leftBytes = 0;
    }
  }
}
