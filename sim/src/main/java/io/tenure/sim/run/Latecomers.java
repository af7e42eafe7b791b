package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Work that begins before a restore and goes on after it. Game servers move, save and delete the
 * objects to be restored, while hosts pause and some messages are held until the group has opened.
 */
final class Latecomers {
  private static final int OBJECTS = 18;
  private static final List<Predicate<SimNetwork.Flight>> KINDS =
      List.of(
          flight -> flight.body() instanceof ClusterRequest request && request.hasPurge(),
          flight ->
              flight.body() instanceof ClusterRequest request
                  && request.getCopy().getHead().getKind() == Head.Kind.HELD,
          flight ->
              flight.body() instanceof ClusterAnswer answer
                  && answer.getHead().getCarrying() == Head.Kind.HELD,
          flight ->
              flight.body() instanceof ClusterRequest || flight.body() instanceof ClusterAnswer);

  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final List<String> joined;
  private final SimClient minter;
  private final List<Keeper.Name> names = new ArrayList<>();
  private final List<Machine<Node>> paused = new ArrayList<>();
  private SimNetwork.Fault held = () -> {};
  private boolean playing;

  /** Mints the objects, in the cluster {@code home}. */
  Latecomers(SimGroup group, Dice dice, List<String> joined, String home) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.joined = joined;
    minter = group.client(home);
    for (int count = 0; count < OBJECTS; count++) {
      String className = (count % 3 == 0 ? SimGroup.INVENTORY : SimGroup.ESCROW).name();
      Holding minted = world.await(minter.mint(className, ByteString.copyFromUtf8("saved before")));
      world.await(minter.release(minted));
      names.add(new Keeper.Name(className, minted.id()));
    }
  }

  /** Runs the world, sometimes for long enough that deleted ids are forgotten. */
  void setOut() {
    Predicate<SimNetwork.Flight> kind = dice.pick(KINDS);
    int oneIn = dice.pick(List.of(2, 4));
    playing = true;
    held = world.network().hold(flight -> playing && kind.test(flight) && dice.oneIn(oneIn));
    List<SimClient> clients = joined.stream().map(group::client).toList();
    for (Keeper.Name name : names) {
      boolean roams = dice.oneIn(2);
      for (int visits = dice.between(1, 4); visits > 0; visits--) {
        world.after(dice.millis(1, 3_000), () -> play(roams ? dice.pick(clients) : minter, name));
      }
    }
    world.runFor(dice.oneIn(2) ? dice.millis(3_000, 6_000) : dice.millis(30_000, 70_000));
    clients.forEach(SimClient::close);
    minter.close();
    playing = false;
    if (dice.oneIn(2)) {
      pauseAHost();
    }
  }

  /** Lets all that was held back arrive. */
  void arrive() {
    held.heal();
    paused.forEach(Machine::resume);
  }

  private void play(SimClient client, Keeper.Name name) {
    if (!client.equals(minter) && dice.oneIn(2)) {
      client.prefetch(name.className(), name.id(), false);
      return;
    }
    boolean deletes = dice.oneIn(2);
    client
        .activate(name.className(), name.id(), Claim.WAIT)
        .then(
            holding ->
                client
                    .write(holding, "saved after the backup")
                    .then(saved -> deletes ? client.delete(holding) : client.release(holding)));
  }

  /** A cluster with no spare rack saves nothing meanwhile, so the pause has an end of its own. */
  private void pauseAHost() {
    Machine<Node> host = dice.pick(group.hosts(dice.pick(joined)));
    world.count("fault_pause_across_restore");
    paused.add(host);
    host.pause();
    world.after(dice.millis(1_000, 30_000), host::resume);
  }
}
