import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Change;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The standard workload's mix on 14 simulated regions, with and without announcements. */
public class Waits {
  static final List<String> REGIONS =
      List.of("use usc usw bra uks deu swe uae ind sgp jpn kor aus zaf".split(" "));
  static final String RETIRED = "uks";
  static final String HEIR = "deu";
  static final int RATE = 2_000;
  static final int OBJECTS = 40_000;
  static final int WARM_UP = 15;
  static final int STEADY = 20;
  static final int ADD = 10;
  static final int RETIRE = 25;
  static final ByteString STATE = ByteString.copyFrom(new byte[1536]);

  record Wait(String region, String kind, double dueSeconds, double ms) {}

  record Escrow(String id, int activations) {}

  static final class Region {
    final Queue<Escrow> escrows = new ArrayDeque<>();
    String name;
    double share;
    SimClient client;
  }

  final World world;
  final SimGroup group;
  final SplittableRandom random;
  final double announced;
  final double wrong;
  final List<Region> regions = new ArrayList<>();
  final Set<String> online = new HashSet<>();
  final List<Wait> waits = new ArrayList<>();
  long began;
  long wideBytes;
  int names;

  /** Takes the seed, the share that is announced, and the share of those that is wrong. */
  public static void main(String[] args) throws Exception {
    new Waits(Long.parseLong(args[0]), Double.parseDouble(args[1]), Double.parseDouble(args[2]))
        .run();
  }

  Waits(long seed, double announced, double wrong) throws Exception {
    this.announced = announced;
    this.wrong = wrong;
    world = new World(seed);
    random = new SplittableRandom(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    group.skipComparingMaps();
    List<String[]> table =
        Files.readAllLines(Path.of("cli/src/main/resources/io/tenure/cli/lab/regions.csv")).stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(","))
            .toList();
    for (int row = 1; row < table.size(); row++) {
      group.addCluster(table.get(row)[0], 3, 3);
      for (int column = 1; column < row; column++) {
        long micros = (long) (1_000 * Double.parseDouble(table.get(row)[column]));
        world
            .network()
            .roundTrip(table.get(row)[0], table.get(0)[column], Duration.ofNanos(micros * 1_000));
      }
    }
    group.init(16);
    group.found(REGIONS, List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    double total = IntStream.range(0, REGIONS.size()).mapToDouble(i -> Math.pow(0.845, i)).sum();
    for (String name : REGIONS) {
      var region = new Region();
      region.name = name;
      region.share = Math.pow(0.845, regions.size()) / total;
      region.client = group.client(name);
      regions.add(region);
    }
  }

  void run() {
    preload();
    began = world.nowNanos() + Duration.ofSeconds(WARM_UP).toNanos();
    world
        .network()
        .watch(
            flight -> {
              boolean aboutObjects =
                  flight.body() instanceof ClusterRequest || flight.body() instanceof ClusterAnswer;
              if (aboutObjects
                  && isSteady(seconds())
                  && !flight.from().cluster().equals(flight.to().cluster())) {
                wideBytes += flight.body().getSerializedSize();
              }
            });
    regions.forEach(this::arriveLater);
    world.runFor(Duration.ofSeconds(WARM_UP + STEADY));
    double added = seconds();
    group.change(HEIR, new Change.Add(List.of("can")));
    world.runFor(Duration.ofSeconds(ADD));
    double retired = seconds();
    regions.get(REGIONS.indexOf(RETIRED)).client = group.client(HEIR);
    group.change(HEIR, new Change.Retire(List.of(RETIRED), false, HEIR));
    world.runFor(Duration.ofSeconds(RETIRE + 5));
    group.check();

    List<Wait> steady = waits.stream().filter(wait -> isSteady(wait.dueSeconds())).toList();
    System.out.printf(
        "announced %.1f, wrong %.1f: p99 local %.1f, all %.1f; minted p50 %.1f, p99 %.1f; %.2f%% took over 10 ms;"
            + " %d wide-area bytes each; worst 5 s: steady %.1f, add %.1f, retire %.1f;"
            + " %d of %d prefetches given up%n",
        announced,
        wrong,
        percentile(steady, wait -> wait.kind().equals("local"), 0.99),
        percentile(steady, wait -> true, 0.99),
        percentile(steady, wait -> wait.kind().equals("minted"), 0.5),
        percentile(steady, wait -> wait.kind().equals("minted"), 0.99),
        100.0 * steady.stream().filter(wait -> wait.ms() > 10).count() / steady.size(),
        wideBytes / steady.size(),
        worstFiveSeconds(0, STEADY),
        worstFiveSeconds(added, retired),
        worstFiveSeconds(retired, retired + RETIRE),
        world.probe("prefetch_given_up"),
        world.probe("prefetch_given_up") + world.probe("prefetch_done"));
  }

  void preload() {
    for (int batch = 0; batch * 200 < OBJECTS * regions.getFirst().share; batch++) {
      var done = new ArrayList<Async<?>>();
      for (Region region : regions) {
        for (int i = batch * 200; i < Math.min(batch * 200 + 200, size(region)); i++) {
          done.add(
              region
                  .client
                  .activate("inventory", region.name + i, Claim.FAIL.orCreate())
                  .then(holding -> region.client.writeAndRelease(holding, STATE)));
        }
      }
      done.forEach(world::await);
    }
  }

  void arriveLater(Region region) {
    world.after(
        Duration.ofNanos((long) (1e9 / RATE / region.share * random.nextExponential())),
        () -> {
          arrive(region);
          arriveLater(region);
        });
  }

  void arrive(Region region) {
    if (chance(0.15)) {
      trade(region);
    } else if (chance(0.005)) {
      String id = "new" + names++;
      announce(region, "inventory", id, id + "-unused", () -> play(region, "new", id));
    } else if (chance(0.03)) {
      String id = traveller(region);
      announce(region, "inventory", id, traveller(region), () -> play(region, "roaming", id));
    } else {
      play(
          region,
          "local",
          offline(() -> region.name + random.nextInt(size(region) / 10, size(region))));
    }
  }

  /** A tenth of the players travel. Here every one drawn comes from a neighbour's list. */
  String traveller(Region to) {
    Region from = neighbour(to);
    return offline(() -> from.name + random.nextInt(size(from) / 10));
  }

  void trade(Region region) {
    Region source = chance(0.03) ? neighbour(region) : region;
    Escrow open = source.escrows.poll();
    int activations = open == null ? 1 : open.activations() + 1;
    Consumer<Holding> then =
        holding -> {
          if (activations == 3) {
            region.client.delete(holding);
          } else {
            region
                .client
                .writeAndRelease(holding, STATE)
                .always(() -> region.escrows.add(new Escrow(holding.id(), activations)));
          }
        };
    if (open == null) {
      visit(region, "minted", region.client.mint("escrow"), then);
    } else if (source == region) {
      visit(region, "local", region.client.activate("escrow", open.id(), Claim.WAIT), then);
    } else {
      announce(
          region,
          "escrow",
          open.id(),
          open.id() + "0",
          () ->
              visit(
                  region,
                  "roaming",
                  region.client.activate("escrow", open.id(), Claim.WAIT),
                  then));
    }
  }

  void announce(Region region, String className, String id, String mistaken, Runnable visit) {
    if (chance(announced)) {
      region.client.prefetch(className, chance(wrong) ? mistaken : id, id.startsWith("new"));
      world.after(Duration.ofSeconds(2), visit);
    } else {
      visit.run();
    }
  }

  void play(Region region, String kind, String id) {
    online.add(id);
    visit(
        region,
        kind,
        region.client.activate("inventory", id, Claim.WAIT.orCreate()),
        holding -> region.client.writeAndRelease(holding, STATE).always(() -> online.remove(id)));
  }

  /** A refusal counts as a minute, and a contended activation not at all. */
  void visit(Region region, String kind, Async<Holding> claim, Consumer<Holding> end) {
    double due = seconds();
    claim.whenDone(
        holding -> {
          if (!holding.grant().getContended()) {
            waits.add(new Wait(region.name, kind, due, 1_000 * (seconds() - due)));
          }
          world.after(
              Duration.ofMillis((long) (20 * Math.pow(100, random.nextDouble()))),
              () -> end.accept(holding));
        },
        refusal -> waits.add(new Wait(region.name, kind, due, 60_000)));
  }

  String offline(Supplier<String> draw) {
    String id = draw.get();
    return online.contains(id) ? offline(draw) : id;
  }

  Region neighbour(Region region) {
    int distance = 1;
    while (distance < regions.size() - 1 && random.nextBoolean()) {
      distance++;
    }
    int at = regions.indexOf(region) + (random.nextBoolean() ? distance : -distance);
    return regions.get(Math.floorMod(at, regions.size()));
  }

  /** Without the retired cluster's own players. */
  double worstFiveSeconds(double from, double until) {
    return IntStream.rangeClosed(0, (int) (until - from - 5))
        .mapToDouble(
            start ->
                percentile(
                    waits,
                    wait ->
                        !wait.region().equals(RETIRED)
                            && wait.dueSeconds() >= from + start
                            && wait.dueSeconds() < from + start + 5,
                    0.99))
        .max()
        .orElseThrow();
  }

  static double percentile(List<Wait> waits, Predicate<Wait> wanted, double share) {
    double[] sorted = waits.stream().filter(wanted).mapToDouble(Wait::ms).sorted().toArray();
    return sorted[(int) (sorted.length * share)];
  }

  static boolean isSteady(double seconds) {
    return seconds >= 0 && seconds < STEADY;
  }

  static int size(Region region) {
    return (int) (OBJECTS * region.share);
  }

  double seconds() {
    return (world.nowNanos() - began) / 1e9;
  }

  boolean chance(double share) {
    return random.nextDouble() < share;
  }
}
