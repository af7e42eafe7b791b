package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.check.Checker;
import io.tenure.check.Report;
import io.tenure.check.Violation;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Items that a shop posts and traders pass between a few purses, beside a run's other work. Nothing
 * ever destroys one, so in the end each must be in exactly one place.
 */
final class Market {
  static final String PREFIX = "purse";
  private static final int ORDERS = 40;

  final SimGroup group;
  final Dice dice;
  final List<Catalog.Name> purses = new ArrayList<>();
  final Whereabouts whereabouts = new Whereabouts();
  private final World world;
  private final Plan plan;
  private final List<SimClient> servers = new ArrayList<>();
  private final List<Order> orders = new ArrayList<>();

  /** By item, when its post was first acknowledged. */
  private final Map<String, Long> boughtUs = new TreeMap<>();

  /** Apart from the group's, since an operator may go on from older copies of the purses. */
  private final List<Call> history = new ArrayList<>();

  private final Set<Catalog.Name> lost = new HashSet<>();
  private int sold;
  private boolean healed;
  private boolean stopped;

  private record Order(String item, Catalog.Name to, long issuedAtMs) {}

  Market(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.dice = dice;
    this.plan = plan;
    world = group.world();
    int each = dice.between(2, 5);
    for (var type : plan.classes()) {
      IntStream.range(0, each).forEach(i -> purses.add(new Catalog.Name(type.name(), PREFIX + i)));
    }
  }

  void start() {
    world.count("market_opened");
    group.clusters().stream().filter(_ -> servers.isEmpty() || dice.oneIn(2)).forEach(this::launch);
    sell();
    if (plan.allows(Trouble.GAME_SERVERS)) {
      world.after(dice.millis(1000, 15_000), this::killOne);
    }
  }

  void heal() {
    healed = true;
  }

  /** The traders die where they stand, so hosts must finish everything alone. */
  void stop() {
    stopped = true;
    servers.forEach(server -> server.machine().kill());
  }

  boolean stopped() {
    return stopped;
  }

  /** Only clocks tell a lost purse's orders from later ones, so with wrong ones the shop stops. */
  void noteLoss(Catalog.Name purse) {
    lost.add(purse);
    if (plan.allows(Trouble.CLOCKS)) {
      orders.removeIf(order -> order.to().equals(purse));
    }
  }

  /** In a healed group. */
  void count() {
    count(Long.MAX_VALUE);
    if (!keptOlder()) {
      Report report = new Checker(Duration.ZERO, Set.of()).check(history);
      if (!report.passed()) {
        Violation first = report.examples().getFirst();
        throw new BrokenInvariant(first.promise().name(), first.describe());
      }
    }
  }

  /**
   * @param dueBeforeUs what was bought later need not be there, as after a restore
   */
  void count(long dueBeforeUs) {
    var stocktaking = new Stocktaking(group, purses);
    stocktaking.awaitCouriers();
    SimClient clerk = stocktaking.clerk();
    Async<?> repeated =
        Async.all(
            orders.stream().map(order -> post(clerk, order).recover(_ -> Async.DONE)).toList());
    world.runUntil(repeated::isDone);
    Map<String, List<Catalog.Name>> places = stocktaking.places(clerk, this::noteLoss);
    if (keptOlder()) {
      return;
    }
    places.forEach(
        (item, where) -> {
          if (where.size() > 1) {
            throw new BrokenInvariant("NO_ITEM_TWICE", item + " is in " + where);
          }
        });
    boughtUs.forEach(
        (item, us) -> {
          if (us < dueBeforeUs
              && !places.containsKey(item)
              && !whereabouts.mayBeInAny(item, lost)) {
            throw new BrokenInvariant("NO_ITEM_VANISHES", item + " was bought, and is nowhere");
          }
        });
    world.count(lost.isEmpty() ? "market_counted" : "market_counted_after_a_loss");
  }

  /** An operator who goes on from an older copy accepts that it may have what it had passed on. */
  private boolean keptOlder() {
    return group.configurations().latest().getRebuildsList().stream()
        .anyMatch(each -> each.getTrustedIn() != 0);
  }

  private void launch(String cluster) {
    SimClient server = group.client(cluster).recordingTo(history::add);
    servers.add(dice.oneIn(3) ? server.likeHttp() : server);
    new Trader(this, server).next();
  }

  private void killOne() {
    if (!healed) {
      SimClient server = servers.remove(dice.between(0, servers.size() - 1));
      server.machine().kill();
      launch(server.machine().cluster());
      world.after(dice.millis(1000, 15_000), this::killOne);
    }
  }

  /** Any order may be repeated at any time, whatever has become of its purse. */
  private void sell() {
    if (stopped) {
      return;
    }
    if (orders.isEmpty() || (sold < ORDERS && dice.oneIn(2))) {
      orders.add(new Order("i" + sold++, dice.pick(purses), world.wallMillis()));
    }
    post(dice.pick(servers), dice.oneIn(2) ? orders.getLast() : dice.pick(orders));
    world.after(dice.millis(50, 2000), this::sell);
  }

  private Async<Done> post(SimClient shop, Order order) {
    ByteString body = ByteString.copyFromUtf8(order.item());
    whereabouts.mayBeIn(order.to(), List.of(order.item()), world.nowNanos());
    return shop.post(
            order.to().className(), order.to().id(), order.item(), order.issuedAtMs(), body)
        .map(
            posted -> {
              world.count(posted.getRepeat() ? "market_post_repeated" : "market_post");
              boughtUs.putIfAbsent(order.item(), world.nowNanos() / 1000);
              return Done.DONE;
            });
  }

  /** A state or a letter is a list of items, with spaces between. */
  static List<String> items(ByteString text) {
    return text.isEmpty() ? List.of() : List.of(text.toStringUtf8().split(" ", -1));
  }

  static ByteString text(List<String> items) {
    return ByteString.copyFromUtf8(String.join(" ", items));
  }
}
