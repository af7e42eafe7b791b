package io.tenure.bench;

import io.tenure.client.Tenure;
import io.tenure.examples.Login;
import io.tenure.examples.Player;
import io.tenure.examples.Trades;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Times the trade and login recipes between two regions. Every outcome is checked. */
public final class RecipeBench {
  private static final int ROUNDS = 9;

  /** For the buyer to think, or the player to queue. It is not counted. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private static final Login.Presence SAVING =
      new Login.Presence() {
        @Override
        public void leave(Player player) {
          player.play(items -> items);
        }

        @Override
        public void disconnect() {}
      };

  private final Tenure home;
  private final Tenure away;
  private final Map<String, List<Double>> waitsMs = new TreeMap<>();
  private long spentNanos;

  private RecipeBench(Tenure home, Tenure away) {
    this.home = home;
    this.away = away;
  }

  /** Takes the address of a host in each region, and prints the median of each wait. */
  public static void main(String[] args) throws InterruptedException {
    try (Tenure home = Tenure.connect(args[0]);
        Tenure away = Tenure.connect(args[1])) {
      var bench = new RecipeBench(home, away);
      for (int round = 0; round < ROUNDS; round++) {
        String name = args[0] + "-" + args[1] + "-" + round;
        bench.trade(name + "-a", false);
        bench.trade(name + "-b", true);
        bench.logins(name);
      }
      System.out.println(bench.medians());
    }
  }

  private void trade(String name, boolean announced) throws InterruptedException {
    try (Player seller = stocked(home, name + "-seller", "sword");
        Player buyer = stocked(away, name + "-buyer", "shield")) {
      var sellers = new Trades(home);
      var buyers = new Trades(away);
      String escrow = timed(() -> sellers.offer(seller, "sword", buyer.id(), "shield"));
      if (announced) {
        buyers.expect(escrow);
      }
      Thread.sleep(PAUSE);
      timed(
          () -> {
            boolean agreed = buyers.accept(buyer, escrow);
            buyers.settle(buyer);
            sellers.settle(seller);
            return agreed;
          });
      requireHas(seller, "shield");
      requireHas(buyer, "sword");
      record(announced ? "tradeAnnounced" : "trade");
    }
  }

  private void logins(String name) throws InterruptedException {
    stocked(home, name + "-free", "sword").close();
    stocked(home, name + "-announced", "sword").close();
    stocked(home, name + "-online", "sword");
    Login.expect(away, name + "-announced");
    Thread.sleep(PAUSE);
    login(name + "-free", "login");
    login(name + "-announced", "loginAnnounced");
    login(name + "-online", "loginWhileOnline");
  }

  private void login(String player, String figure) {
    try (Player inventory = timed(() -> Login.takeOver(away, player, SAVING))) {
      requireHas(inventory, "sword");
    }
    record(figure);
  }

  private static Player stocked(Tenure server, String player, String item) {
    Player inventory = Login.takeOver(server, player, SAVING);
    inventory.play(_ -> List.of(item));
    inventory.save();
    return inventory;
  }

  private static void requireHas(Player player, String item) {
    if (!player.items().equals(List.of(item))) {
      throw new IllegalStateException(player.id() + " should have just a " + item);
    }
  }

  private <T> T timed(Supplier<T> step) {
    long began = System.nanoTime();
    T result = step.get();
    spentNanos += System.nanoTime() - began;
    return result;
  }

  private void record(String figure) {
    waitsMs.computeIfAbsent(figure, _ -> new ArrayList<>()).add(spentNanos / 1e6);
    spentNanos = 0;
  }

  private String medians() {
    return waitsMs.entrySet().stream()
        .map(
            each ->
                "\"%s\": %s"
                    .formatted(
                        each.getKey(), each.getValue().stream().sorted().toList().get(ROUNDS / 2)))
        .collect(Collectors.joining(", ", "{", "}"));
  }
}
