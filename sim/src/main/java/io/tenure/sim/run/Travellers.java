package io.tenure.sim.run;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Many objects that each move seldom, by a way of its own. So one order of faults meets many orders
 * of moves, and no later visit mends a trail before a recovery has had to rely on it.
 */
final class Travellers {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** For how long after its answer a claim that failed may yet move the object. */
  static final long LINGERING_US = 30_000_000;

  private static final int FUGITIVES = 9;

  private final Workload load;
  private final SimGroup group;
  private final Dice dice;
  private final Map<String, SimClient> servers = new HashMap<>();

  private final SequencedMap<Catalog.Name, String> lastGrantedIn = new LinkedHashMap<>();
  private final Map<Catalog.Name, String> fugitives = new LinkedHashMap<>();
  private int underWay;

  Travellers(Workload load) {
    this.load = load;
    group = load.group();
    dice = load.dice();
    group.clusters().forEach(cluster -> servers.put(cluster, group.client(cluster, TIMEOUT)));
  }

  /** Has so many objects set out for the cluster, a few of them new. */
  void send(int count, String cluster) {
    for (int index = 0; index < count; index++) {
      setOut(load.catalog().pick(), cluster);
    }
  }

  /** The same for some of those that were last granted in another, so that trails grow longer. */
  void sendOn(int count, String from, String to) {
    var there = new ArrayList<>(lastGrantedIn.keySet());
    there.removeIf(name -> !from.equals(lastGrantedIn.get(name)));
    for (int left = count; left > 0 && !there.isEmpty(); left--) {
      int first = dice.oneIn(2) ? 0 : there.size() * 3 / 4;
      setOut(there.remove(dice.between(first, there.size() - 1)), to);
    }
  }

  /**
   * A few objects keep just ahead of the losses, which chance moves almost never do twice in a row.
   * This brings some of them to a cluster that will come back with them.
   */
  void lure(String cluster) {
    for (int number = 0; number < FUGITIVES; number++) {
      if (dice.oneIn(2)) {
        flee(load.catalog().apart(number), cluster);
      }
    }
  }

  /** Most of those that are in the cluster leave it, so that it forgets where they went. */
  void evacuate(String cluster, Supplier<String> refuge) {
    for (Catalog.Name name : List.copyOf(fugitives.keySet())) {
      if (cluster.equals(fugitives.get(name)) && !dice.oneIn(6)) {
        flee(name, refuge.get());
      }
    }
  }

  private void flee(Catalog.Name name, String cluster) {
    SimClient server = server(cluster);
    underWay++;
    claim(server, name)
        .then(
            holding -> {
              fugitives.put(name, cluster);
              return save(server, holding).then(_ -> server.release(holding));
            })
        .always(() -> underWay--);
  }

  private void setOut(Catalog.Name name, String cluster) {
    underWay++;
    group
        .world()
        .after(dice.millis(1, 1000), () -> anyCall(server(cluster), name).always(() -> underWay--));
  }

  /** Runs until every visit has ended. */
  void rest() {
    group.world().runWithin(Duration.ofMinutes(1), () -> underWay == 0);
  }

  /** Those that the cluster's present seat has granted and got back, with no other claim near. */
  List<Catalog.Name> restingIn(String cluster) {
    Map<String, List<Call>> byObject = group.history().stream().collect(groupingBy(Call::object));
    int seat = Objects.requireNonNull(group.node(cluster).group().seat()).getId();
    return load.catalog().touched().stream()
        .filter(name -> restsIn(seat, byObject.getOrDefault(name.toString(), List.of())))
        .toList();
  }

  private static boolean restsIn(int seat, List<Call> calls) {
    return calls.stream()
        .filter(call -> call.ok(Op.RELEASE) && Ids.seatOf(call.session()) == seat)
        .anyMatch(
            release ->
                calls.stream()
                    .filter(call -> call.op() == Op.ACTIVATE || call.op() == Op.DELETE)
                    .filter(call -> !call.outcome().equals(Call.PENDING))
                    .allMatch(
                        call ->
                            call.ok(Op.ACTIVATE)
                                ? call.epoch() <= release.epoch()
                                : call.endUs() < release.startUs() - LINGERING_US));
  }

  /** Makes a new object, and saves it. */
  Async<?> mint(String cluster) {
    return mint(server(cluster), load.catalog().anyClass());
  }

  /** Claims, saves and releases the object. */
  Async<?> visit(String cluster, Catalog.Name name) {
    SimClient server = server(cluster);
    return server
        .activate(name.className(), name.id(), Claim.FAIL)
        .then(holding -> save(server, holding).then(_ -> server.release(holding)));
  }

  void stop() {
    group.clusters().forEach(cluster -> server(cluster).close());
  }

  private SimClient server(String cluster) {
    return Objects.requireNonNull(servers.get(cluster));
  }

  private Async<?> anyCall(SimClient server, Catalog.Name name) {
    if (dice.oneIn(10)) {
      return server.look(name.className(), name.id());
    }
    if (dice.oneIn(8)) {
      return mint(server, name.className());
    }
    return claim(server, name).then(holding -> use(server, holding));
  }

  private Async<?> mint(SimClient server, String className) {
    return server
        .mint(className)
        .then(
            holding -> {
              load.catalog().minted(new Catalog.Name(className, holding.id()));
              return use(server, holding);
            });
  }

  /** A loss is accepted only once it has been answered, so that the history shows it. */
  private Async<Holding> claim(SimClient server, Catalog.Name name) {
    Claim claim = name.id().startsWith("~") ? Claim.FAIL : Claim.FAIL.orCreate();
    return server
        .activate(name.className(), name.id(), claim)
        .recover(
            refusal ->
                refusal.code() == ErrorCode.LOST && dice.oneIn(2)
                    ? server.activate(name.className(), name.id(), claim.acceptingLoss())
                    : Async.refused(refusal));
  }

  private Async<?> use(SimClient server, Holding holding) {
    lastGrantedIn.putLast(
        new Catalog.Name(holding.className(), holding.id()), server.machine().cluster());
    Async<?> used = save(server, holding);
    // Some owners stay, and are there when the next fault or snapshot comes.
    for (int more = dice.oneIn(8) ? dice.between(1, 3) : 0; more > 0; more--) {
      used = used.then(_ -> pause()).then(_ -> save(server, holding));
    }
    boolean deletes = dice.oneIn(16);
    return used.handle(
        _ -> deletes ? server.delete(holding) : server.release(holding),
        _ -> server.release(holding));
  }

  private Async<?> save(SimClient server, Holding holding) {
    ByteString state = load.copies().stamp(0);
    Async<?> written = server.write(holding, state);
    written.whenDone(_ -> load.copies().acknowledged(holding.className(), state), _ -> {});
    return written;
  }

  private Async<?> pause() {
    var over = new Async<Boolean>();
    group.world().after(dice.millis(500, 8000), () -> over.complete(true));
    return over;
  }
}
