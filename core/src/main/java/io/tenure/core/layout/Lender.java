package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.view.Views;
import io.tenure.core.wire.RoomLent;
import io.tenure.core.wire.RoomRecall;
import io.tenure.core.wire.RoomRequest;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lends this host's room above each strict {@code freedisk} bound to the hosts that send it saves,
 * itself among them. Each request replaces its sender's last loan, and one that is not renewed is
 * forgotten. Half of the room is shared out unasked; the rest is for states that are larger than a
 * share.
 */
final class Lender {
  /** Twice what one host's primaries may have under way, so a roomy disk never holds them up. */
  private static final long MOST_BYTES = 128 << 20;

  private static final long SHORTAGE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Time for the planner to take a replica away, but not for its shard to count as stalled. */
  private static final long PUT_OFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Between two such waits, at least so long passes in which everything fits. */
  private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Misfits(long firstNanos, long lastNanos) {}

  private record Denial(long bytes, long atNanos) {}

  private record Borrower(Peer process, int loop, int table) {}

  private record Lent(long request, long bytes, boolean wanting, long atNanos) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Views views;
  private final OwnRules disk;
  private final LongSupplier reservedBytes;
  private final Map<Borrower, Lent> loans = new LinkedHashMap<>();
  private final Runnable onShortage;
  private final Map<Integer, Denial> denials = new TreeMap<>();
  private final Map<Integer, Misfits> misfits = new TreeMap<>();
  private final Set<Integer> cramped = new TreeSet<>();
  private final Set<Borrower> recalled = new HashSet<>();

  /**
   * @param reservedBytes what copies have been promised
   */
  Lender(
      Ports ports,
      Messenger messenger,
      Views views,
      OwnRules disk,
      LongSupplier reservedBytes,
      Runnable onShortage) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.disk = disk;
    this.reservedBytes = reservedBytes;
    this.onShortage = onShortage;
    messenger.serve(
        RoomRequest.class,
        Messenger.Scope.CLUSTER,
        (from, request) -> Async.of(lend(from, request)));
  }

  private RoomLent lend(Peer from, RoomRequest request) {
    int table = request.getTable();
    var borrower = new Borrower(from, from.address().loop(), table);
    Lent last = loans.get(borrower);
    if (last != null && last.request() >= request.getNumber()) {
      return RoomLent.getDefaultInstance();
    }
    loans.remove(borrower);
    recalled.remove(borrower);
    long reserved = reservedBytes.getAsLong();
    long room = disk.roomBytes(table, reserved);
    long unlent = Math.max(0, room - lentBytes(table));
    int borrowers = Math.max(loans.size() + 1, views.current().hosts().hosts().size());
    long share = Math.min(MOST_BYTES, Math.min(room / borrowers, unlent) / 2);
    long wanted = request.getUnderWayBytes() + request.getWantedBytes();
    long bytes = wanted <= unlent ? Math.max(share, wanted) : share;
    if (bytes < wanted) {
      recallAbove(room / borrowers / 2);
    }
    // The borrower goes on spending its last loan until it has heard of this one.
    long held = Math.max(bytes, request.getUnderWayBytes() + request.getUnspentBytes());
    boolean wanting = request.getWantedBytes() > 0;
    loans.put(borrower, new Lent(request.getNumber(), held, wanting, ports.scheduler().nowNanos()));

    RoomLent.Builder lent = RoomLent.newBuilder().setBytes(bytes);
    Rule rule = disk.excluding(table, reserved + room + 1, 0);
    // A save needs a loan from each member, so rivals that each hold one could wait for ever.
    long rivals = Math.max(1, loans.values().stream().filter(Lent::wanting).count());
    if (rule != null && bytes < wanted && request.getWantedBytes() > room / 2 / rivals) {
      deny(table, request.getWantedBytes() * rivals);
      lent.setMostBytes(room / 2 / rivals)
          .setShortage(
              "%s is too near to breaking '%s' (%s)"
                  .formatted(ports.self(), rule, rule.reading(disk.site(reserved))));
    }
    return lent.build();
  }

  /** See {@link HostPolicy#putsOff}. */
  boolean putsOff(int table, long bytes, boolean lacksStates) {
    Rule rule =
        lacksStates ? disk.excluding(table, bytes, 0) : disk.excludingRewritten(table, bytes);
    if (rule == null || !rule.tag().equals(Site.FREEDISK)) {
      if (!lacksStates) {
        // Each state that it takes frees an equal one, so waiting has helped, and will again.
        misfits.remove(table);
      }
      return false;
    }
    deny(table, bytes);
    if (lacksStates && cramped.add(table)) {
      onShortage.run();
    }
    long now = ports.scheduler().nowNanos();
    Misfits last = misfits.get(table);
    long first = last == null || now - last.lastNanos() > CALM_NANOS ? now : last.firstNanos();
    misfits.put(table, new Misfits(first, now));
    return now - first < PUT_OFF_NANOS;
  }

  Set<Integer> crampedTables() {
    cramped.retainAll(shortTables());
    return cramped;
  }

  private void deny(int table, long bytes) {
    if (denials.put(table, new Denial(bytes, ports.scheduler().nowNanos())) == null) {
      onShortage.run();
    }
  }

  /**
   * Those for which it has lately denied room, until it has twice what it lacked: compactions make
   * the room come and go. No reading of the disk shows that.
   */
  Set<Integer> shortTables() {
    long now = ports.scheduler().nowNanos();
    denials
        .entrySet()
        .removeIf(
            each ->
                now - each.getValue().atNanos() > SHORTAGE_NANOS
                    || disk.roomBytes(each.getKey(), reservedBytes.getAsLong()) / 4
                        >= each.getValue().bytes());
    return denials.keySet();
  }

  /** What may yet be written for the table, and for those whose bound is no lower. */
  long lentBytes(int table) {
    long now = ports.scheduler().nowNanos();
    loans
        .entrySet()
        .removeIf(
            each ->
                now - each.getValue().atNanos() > HostPolicy.LOAN_NANOS
                    || isDown(each.getKey().process()));
    recalled.retainAll(loans.keySet());
    Int2LongMap byTable = new Int2LongOpenHashMap();
    loans.forEach((borrower, lent) -> byTable.mergeLong(borrower.table(), lent.bytes(), Long::sum));
    long tooMuch = disk.roomBytes(table, 0) + 1;
    return byTable.int2LongEntrySet().stream()
        .filter(
            each ->
                each.getIntKey() == table || disk.excluding(each.getIntKey(), tooMuch, 0) != null)
        .mapToLong(Int2LongMap.Entry::getLongValue)
        .sum();
  }

  /** Loans that were made when there was more room would otherwise stand for seconds. */
  void recallAbove(long bytes) {
    loans.forEach(
        (borrower, lent) -> {
          if (lent.bytes() > bytes && recalled.add(borrower)) {
            messenger.send(
                borrower.process().address(),
                RoomRecall.newBuilder().setTable(borrower.table()).build());
          }
        });
  }

  /** Its shards have other primaries, or are about to. */
  private boolean isDown(Peer process) {
    Roster.Host host = views.current().hosts().host(process.name());
    return host != null && !host.up() && host.peer().incarnation() == process.incarnation();
  }
}
