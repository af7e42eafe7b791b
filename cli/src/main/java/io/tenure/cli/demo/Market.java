package io.tenure.cli.demo;

import io.tenure.cli.CommandFailure;
import io.tenure.client.Claim;
import io.tenure.client.Live;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.examples.Bag;
import io.tenure.examples.Barter;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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

  /** After that a player is taken to have left, and the offer waits for their next login. */
  private static final Duration ANSWER = Duration.ofSeconds(2);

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
              server(player).activate(Barter.INVENTORIES, player, Claim.WAIT.orCreate())) {
            inventory.writeAndRelease(Bag.CODEC.encode(new Bag(items, List.of())));
          }
          return items;
        });
  }

  /** Logs everyone in until no item is under way, and lists their items. */
  List<String> audit() throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      itemsOf(players);
      List<String> items = gather(players, this::savedItems);
      if (items.size() >= PLAYERS * ITEMS_EACH
          || System.nanoTime() - start > Stage.PATIENCE.toNanos()) {
        return items;
      }
    }
  }

  /** Logs them in, which takes in their letters, and declines the offers that were left open. */
  List<String> itemsOf(List<String> some) throws InterruptedException {
    return gather(
        some,
        player -> {
          try (Live<Bag> online = Barter.login(server(player), player)) {
            LockSupport.parkNanos(PAUSE.toNanos());
            online.get().offers().forEach(offer -> Barter.decline(online, offer));
            return online.get().items();
          }
        });
  }

  /** Those in letters and offers too, so that neither can hide a duplicate. */
  private List<String> savedItems(String player) {
    try (Owned inventory = server(player).activate(Barter.INVENTORIES, player, Claim.TAKE)) {
      Bag bag = Bag.CODEC.decode(inventory.state());
      var items = new ArrayList<>(bag.items());
      bag.offers().forEach(offer -> items.add(offer.item()));
      inventory.inbox().forEach(letter -> items.add(Barter.itemIn(letter)));
      return items;
    }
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
      pair.forEach(player -> Barter.expect(server(player), player));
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

  private void trade(String sellerId, String buyerId) throws InterruptedException {
    Tenure sellers = server(sellerId);
    Tenure buyers = server(buyerId);
    try (Live<Bag> seller = Barter.login(sellers, sellerId);
        Live<Bag> buyer = Barter.login(buyers, buyerId)) {
      buyer.get().offers().forEach(left -> Barter.decline(buyer, left));
      if (seller.get().items().isEmpty() || buyer.get().items().isEmpty()) {
        return;
      }
      String item = anyOf(seller.get().items());
      String price = anyOf(buyer.get().items());
      if (sellers.equals(buyers)) {
        Barter.swap(sellers, seller, item, buyer, price);
        completed.incrementAndGet();
        return;
      }
      var offer = new Bag.Offer(sellerId, item, price);
      Barter.offer(seller, item, buyerId, price);
      boolean seen = soon(() -> buyer.get().offers().contains(offer));
      if (seen) {
        Barter.accept(buyer, offer);
      }
      (seen && soon(() -> seller.get().items().contains(price)) ? completed : interrupted)
          .incrementAndGet();
    }
  }

  private static boolean soon(BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - start < ANSWER.toNanos()) {
      Thread.sleep(10);
    }
    return condition.getAsBoolean();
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
