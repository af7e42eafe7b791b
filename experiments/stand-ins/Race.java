import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Times activations on 40 simulated hosts, through 10 s of one fault: {@code Race FAULT SEED}.
 * Messages and syncs take time there, and computing does not.
 */
final class Race {
  private static final int RATE = 2_000;
  private static final int SECONDS = 10;
  private static final ByteString STATE = ByteString.copyFrom(new byte[1_536]);

  private record Wait(double dueSecond, double ms) {}

  private final World world;
  private final SimGroup group;
  private final Random dice;
  private final SimClient game;
  private final ArrayDeque<String> free = new ArrayDeque<>();
  private final List<Wait> waits = new ArrayList<>();
  private long syncs;

  private Race(long seed) {
    world = new World(seed);
    dice = new Random(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    group.skipComparingMaps();
    group.addCluster("use", 40, 5);
    group.init(256);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.watchDisks((_, _) -> syncs++);
    game = group.client("use");
    world.await(game.session());
    for (int n = 0; n < 4_000; n++) {
      game.mint("inventory").then(held -> game.release(held).map(_ -> free.add(held.id())));
      world.runFor(Duration.ofMillis(1));
    }
    // Until new hosts have their full share of the work.
    world.runFor(Duration.ofSeconds(30));
    play(2);
    world.runFor(ms(20));
  }

  static void main(String[] arguments) {
    new Race(Long.parseLong(arguments[1])).run(arguments[0]);
  }

  private void run(String fault) {
    waits.clear();
    long packets = world.network().sent();
    long synced = syncs;
    long copies = world.probe("shard_copy_finished");
    List<Long> terms = terms();
    inflict(fault);
    play(SECONDS);
    world.runFor(Duration.ofSeconds(1));
    double calls = RATE * SECONDS;
    System.out.printf(
        "%.1f %.1f %.1f %.1f %.2f %.2f %d %d %d%n",
        percentile(0, 5, 0.99),
        percentile(2, SECONDS, 0.99),
        percentile(0, SECONDS, 0.999),
        percentile(0, SECONDS, 1),
        (world.network().sent() - packets) / calls,
        (syncs - synced) / calls,
        world.probe("shard_copy_finished") - copies,
        terms().stream().filter(term -> term > Collections.max(terms)).count(),
        (long) calls - waits.size());
  }

  private void inflict(String fault) {
    Machine<Node> one =
        group.hosts().reversed().stream()
            .filter(host -> !host.get().controller().leading())
            .findFirst()
            .orElseThrow();
    switch (fault) {
      case "calm" -> {}
      case "late", "disk", "stalls", "starved" -> sicken(one, fault);
      case "killed" -> one.kill();
      case "silent" -> one.powerOff();
      // Each host stands still for 50 ms once in 20 s, or once in 4 s.
      case "rare-pauses" -> every(500, () -> pause(anyHost()));
      case "many-pauses" -> every(100, () -> pause(anyHost()));
      case "slow-syncs" -> every(100, () -> world.after(ms(50), sicken(anyHost(), "disk")));
      case "tenth" ->
          every(
              1_250,
              () -> {
                String how = List.of("late", "disk", "stalls", "starved").get(dice.nextInt(4));
                world.after(ms(5_000), sicken(anyHost(), how));
              });
      default -> throw new IllegalArgumentException("no fault is called " + fault);
    }
  }

  /** Returns the cure. */
  private Runnable sicken(Machine<Node> host, String how) {
    return switch (how) {
      case "late" -> {
        host.sendLate(ms(20));
        yield () -> host.sendLate(Duration.ZERO);
      }
      case "disk" -> {
        host.disk().latency(ms(40));
        yield () -> host.disk().latency(SimDisk.USUAL_LATENCY);
      }
      case "stalls" -> host.stutter(ms(200), ms(1_000));
      default -> host.stutter(ms(45), ms(50));
    };
  }

  private void pause(Machine<Node> host) {
    host.pause();
    world.after(ms(50), host::resume);
  }

  private void every(long millis, Runnable task) {
    task.run();
    world.after(ms(millis), () -> every(millis, task));
  }

  private Machine<Node> anyHost() {
    return group.hosts().get(dice.nextInt(group.hosts().size()));
  }

  private void play(int seconds) {
    long began = world.nowNanos();
    for (int n = 0; n < RATE * seconds; n++) {
      long due = world.nowNanos();
      String id = free.remove();
      game.activate("inventory", id, Claim.WAIT)
          .then(
              held -> {
                waits.add(new Wait((due - began) / 1e9, (world.nowNanos() - due) / 1e6));
                return game.write(held, STATE).then(_ -> game.release(held));
              })
          .always(() -> free.add(id));
      world.runFor(Duration.ofNanos((long) (dice.nextExponential() * 1e9 / RATE)));
    }
  }

  private double percentile(int fromSecond, int toSecond, double share) {
    double[] sorted =
        waits.stream()
            .filter(wait -> wait.dueSecond() >= fromSecond && wait.dueSecond() < toSecond)
            .mapToDouble(Wait::ms)
            .sorted()
            .toArray();
    return sorted[(int) ((sorted.length - 1) * share)];
  }

  /** Each shard's open term. */
  private List<Long> terms() {
    return group.node("use").shards().map().states().stream()
        .map(state -> state.getOpen().getNumber())
        .toList();
  }

  private static Duration ms(long millis) {
    return Duration.ofMillis(millis);
  }
}
