package io.tenure.cli.demo;

import io.tenure.cli.CommandFailure;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.examples.Inventory;
import io.tenure.examples.Login;
import io.tenure.examples.Player;
import io.tenure.examples.Trades;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Players who log in at their region's game server, swap items with each other and log out. */
final class Market {
  static final int PLAYERS = 60;
  private static final int ITEMS_EACH = 5;
  private static final int TRADERS = 20;
  private static final double TRAVEL_SHARE = 0.15;
  private static final double CROSS_REGION_SHARE = 0.3;
  private static final Duration PAUSE = Duration.ofMillis(150);

  /** The demo's players have nothing unsaved, and a failed call tells them that they are out. */
  private static final Login.Presence PRESENCE =
      new Login.Presence() {
        @Override
        public void leave(Player player) {}

        @Override
        public void disconnect() {}
      };

  private final List<String> players =
      IntStream.range(0, PLAYERS).mapToObj(n -> "player-" + n).toList();
  private final List<String> offline = new ArrayList<>(players);
  private final Map<String, Tenure> servers = new ConcurrentHashMap<>();
  private final Map<String, String> regionOf = new ConcurrentHashMap<>();
  private final List<FutureTask<Boolean>> traders = new ArrayList<>();
  private final AtomicLong completed = new AtomicLong();
  private final AtomicLong interrupted = new AtomicLong();
  private volatile boolean trading;

  void open(String region, Tenure server) {
    servers.put(region, server);
  }

  /** Sends the region's players elsewhere, and returns those who were there. */
  List<String> shut(String region) {
    Tenure server = servers.remove(region);
    List<String> displaced =
        players.stream().filter(player -> region.equals(regionOf.get(player))).toList();
    if (server != null) {
      server.close();
    }
    return displaced;
  }

  void shutAll() {
    List.copyOf(servers.keySet()).forEach(this::shut);
  }

  long completed() {
    return completed.get();
  }

  long interrupted() {
    return interrupted.get();
  }

  /** Creates the players. Every item is unique, so that a copy cannot hide a loss. */
  List<String> stock() throws InterruptedException {
    return gather(
        players,
        player -> {
          var items = IntStream.range(0, ITEMS_EACH).mapToObj(n -> player + "-item-" + n).toList();
          try (Owned inventory =
              server(player).activate(Login.INVENTORIES, player, Claim.WAIT.orCreate())) {
            inventory.writeAndRelease(new Inventory(items, Map.of()).bytes());
          }
          return items;
        });
  }

  /** Logs everyone in, which settles every trade that was cut short, and lists their items. */
  List<String> audit() throws InterruptedException {
    return itemsOf(players);
  }

  List<String> itemsOf(List<String> some) throws InterruptedException {
    return gather(
        some,
        player -> {
          try (Player online = Login.takeOver(server(player), player, PRESENCE)) {
            return online.items();
          }
        });
  }

  void startTrading() {
    trading = true;
    for (int i = 0; i < TRADERS; i++) {
      var trader = new FutureTask<>(this::keepTrading);
      traders.add(trader);
      Thread.startVirtualThread(trader);
    }
  }

  void stopTrading() throws InterruptedException {
    trading = false;
    for (FutureTask<Boolean> trader : traders) {
      result(trader);
    }
    traders.clear();
  }

  private boolean keepTrading() throws InterruptedException {
    while (trading) {
      List<String> pair = takePair();
      // The pause stands for the login queue.
      pair.forEach(player -> Login.expect(server(player), player));
      Thread.sleep(PAUSE);
      try {
        trade(pair.get(0), pair.get(1));
      } catch (TenureException cutShort) {
        interrupted.incrementAndGet();
      }
      synchronized (offline) {
        offline.addAll(pair);
      }
    }
    return true;
  }

  private List<String> takePair() {
    synchronized (offline) {
      Collections.shuffle(offline);
      String seller = offline.removeLast();
      boolean anywhere = chance(CROSS_REGION_SHARE);
      String buyer =
          offline.stream()
              .filter(
                  other ->
                      anywhere || regionOf.getOrDefault(other, "").equals(regionOf.get(seller)))
              .findFirst()
              .orElse(offline.getLast());
      offline.remove(buyer);
      if (chance(TRAVEL_SHARE)) {
        regionOf.remove(seller);
      }
      return List.of(seller, buyer);
    }
  }

  private void trade(String sellerId, String buyerId) {
    Tenure sellers = server(sellerId);
    Tenure buyers = server(buyerId);
    try (Player seller = Login.takeOver(sellers, sellerId, PRESENCE);
        Player buyer = Login.takeOver(buyers, buyerId, PRESENCE)) {
      String escrow =
          new Trades(sellers).offer(seller, anyOf(seller.items()), buyerId, anyOf(buyer.items()));
      new Trades(buyers).expect(escrow);
      boolean agreed = new Trades(buyers).accept(buyer, escrow);
      new Trades(buyers).settle(buyer);
      new Trades(sellers).settle(seller);
      (agreed ? completed : interrupted).incrementAndGet();
    }
  }

  /** A player with no region, or whose region is shut, goes to any that is open. */
  private Tenure server(String player) {
    Tenure usual = servers.get(regionOf.getOrDefault(player, ""));
    if (usual != null) {
      return usual;
    }
    Map.Entry<String, Tenure> any = anyOf(List.copyOf(servers.entrySet()));
    regionOf.put(player, any.getKey());
    return any.getValue();
  }

  /** Asks for every player at once, each until the answer comes. */
  private static List<String> gather(List<String> some, Function<String, List<String>> itemsOf)
      throws InterruptedException {
    var tasks = new ArrayList<Callable<List<String>>>();
    some.forEach(player -> tasks.add(() -> insist(player, itemsOf)));
    var items = new ArrayList<String>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<String>> answer : threads.invokeAll(tasks)) {
        items.addAll(result(answer));
      }
    }
    return items.stream().sorted().toList();
  }

  private static List<String> insist(String player, Function<String, List<String>> itemsOf)
      throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      try {
        return itemsOf.apply(player);
      } catch (TenureException failure) {
        if (System.nanoTime() - start > Stage.PATIENCE.toNanos()) {
          throw CommandFailure.refused(player + " cannot log in: " + failure.getMessage());
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private static <T> T result(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException failed) {
      throw CommandFailure.unwrap(failed);
    }
  }

  private static <T> T anyOf(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  private static boolean chance(double share) {
    return ThreadLocalRandom.current().nextDouble() < share;
  }
}
