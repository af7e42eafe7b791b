import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.examples.Inventory;
import io.tenure.examples.Login;
import io.tenure.examples.Player;
import io.tenure.examples.Trades;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Plays the recipes of docs/trades.md for {@code blackbox/drills/recipes.py}, and decides nothing.
 *
 * <p>The only argument, if any, is a certificate. A line in is {@code VERB ARGUMENT…}. Its answer
 * is a line for each player or trade, with tabs between the values, and then an empty one.
 */
final class Recipes {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Visit> online = new ArrayList<>();
  private final List<String> certificate;

  private Recipes(List<String> certificate) {
    this.certificate = certificate;
  }

  public static void main(String[] args) throws Exception {
    var recipes = new Recipes(List.of(args));
    var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        recipes.obey(line.split("\t")).forEach(System.out::println);
        System.out.println();
      }
    } finally {
      recipes.threads.shutdownNow();
    }
  }

  private List<String> obey(String[] words) throws Exception {
    return switch (words[0]) {
      case "trade" -> trade(words[1], words[2], Stream.of(words).skip(3).toList());
      case "hold" -> hold(words[1], Integer.parseInt(words[2]), words[3].equals("True"));
      case "take" -> take(words[1]);
      default -> throw new IllegalArgumentException("no such verb: " + words[0]);
    };
  }

  /** A trade for each {@code LAG,LINGER}: from accepting to the login, and to leave, in µs. */
  private List<String> trade(String sellersHosts, String buyersHosts, List<String> timings)
      throws Exception {
    try (var sellers = connect(sellersHosts);
        var buyers = connect(buyersHosts);
        var next = connect(buyersHosts)) {
      var trades = new ArrayList<Callable<String>>();
      for (String timing : timings) {
        long[] nanos =
            Stream.of(timing.split(",")).mapToLong(n -> 1000 * Long.parseLong(n)).toArray();
        trades.add(() -> trade(sellers, buyers, next, timing, nanos[0], nanos[1]));
      }
      return staggered(trades, Duration.ofMillis(450));
    }
  }

  private String trade(Tenure sellers, Tenure buyers, Tenure next, String id, long lag, long linger)
      throws Exception {
    var seller = new Visit(sellers, "seller" + id, 0);
    var buyer = new Visit(buyers, "buyer" + id, linger);
    seller.gain("lamp");
    seller.player.save();
    buyer.gain("rope");
    buyer.player.save();
    String escrow = new Trades(sellers).offer(seller.player, "lamp", buyer.id, "rope");
    new Trades(buyers).expect(escrow);

    long start = System.nanoTime() + Duration.ofMillis(700).toNanos();
    Future<String> accepting =
        threads.submit(
            () -> {
              parkUntil(start);
              return outcome(() -> new Trades(buyers).accept(buyer.player, escrow))
                  + ","
                  + outcome(() -> new Trades(buyers).settle(buyer.player));
            });
    parkUntil(start + lag);
    var again = new Visit(next, buyer.id, 0);
    String outcomes = accepting.get();
    for (int pass = 0; pass < 2; pass++) {
      new Trades(sellers).settle(seller.player);
      new Trades(next).settle(again.player);
    }
    seller.player.close();
    again.player.close();
    return String.join("\t", id, outcomes, saved(sellers, seller.id), saved(next, buyer.id));
  }

  /** Each player has a game server. A warm one has learnt its routes before it activates. */
  private List<String> hold(String hosts, int players, boolean warm) throws Exception {
    var warmed = new ArrayList<Tenure>();
    while (warm && warmed.size() < players) {
      warmed.add(connect(hosts));
    }
    Thread.sleep(2000);
    for (int n = 0; n < players; n++) {
      online.add(new Visit(warm ? warmed.get(n) : connect(hosts), "player-" + warm + n, 0));
    }
    return List.of();
  }

  /** For each: what its server had heard before, what it has heard since, and the login's items. */
  private List<String> take(String hosts) throws Exception {
    try (var next = connect(hosts)) {
      var logins = new ArrayList<Callable<String>>();
      for (Visit old : online) {
        String before = String.join(",", old.heard);
        logins.add(
            () -> {
              String items = String.join(",", new Visit(next, old.id, 0).player.items());
              Thread.sleep(500);
              return String.join("\t", old.id, before, String.join(",", old.heard), items);
            });
      }
      online.clear();
      return staggered(logins, Duration.ofMillis(40));
    }
  }

  private List<String> staggered(List<Callable<String>> jobs, Duration gap) throws Exception {
    var running = new ArrayList<Future<String>>();
    for (var job : jobs) {
      running.add(threads.submit(job));
      Thread.sleep(gap);
    }
    var lines = new ArrayList<String>();
    for (var job : running) {
      lines.add(job.get());
    }
    return lines;
  }

  private Tenure connect(String hosts) throws Exception {
    return GameServer.connect("recipes", hosts, certificate);
  }

  private static String saved(Tenure tenure, String player) {
    try (var owned = tenure.activate(Login.INVENTORIES, player)) {
      return String.join(",", Inventory.of(owned.read()).items());
    }
  }

  private static String outcome(Runnable step) {
    try {
      step.run();
      return "OK";
    } catch (TenureException refusal) {
      return refusal.code().toString();
    }
  }

  private static void parkUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  /** A player on one server. They find a coin as they leave, so a last save is always due. */
  private static final class Visit implements Login.Presence {
    final List<String> heard = new CopyOnWriteArrayList<>();
    final String id;
    final Player player;
    private final long linger;

    Visit(Tenure tenure, String id, long linger) {
      this.id = id;
      this.linger = linger;
      player = Login.takeOver(tenure, id, this);
    }

    void gain(String item) {
      gain(player, item);
    }

    private static void gain(Player player, String item) {
      player.play(items -> Stream.concat(items.stream(), Stream.of(item)).toList());
    }

    @Override
    public void leave(Player leaving) {
      heard.add("leave");
      parkUntil(System.nanoTime() + linger);
      gain(leaving, "coin");
    }

    @Override
    public void disconnect() {
      heard.add("disconnect");
    }
  }
}
