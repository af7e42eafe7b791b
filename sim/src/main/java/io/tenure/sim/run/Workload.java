package io.tenure.sim.run;

import io.tenure.client.Claim;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ObjectClass;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;

/** Game servers in every cluster, joined or not, that compete for a few objects. */
final class Workload {
  private final SimGroup group;
  private final Dice dice;
  private final Plan plan;
  private final Catalog catalog;
  private final CopyWatch copies;
  private final DueWatch dues;
  private final List<SimClient> servers = new ArrayList<>();
  private boolean healed;
  private boolean stopped;

  Workload(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.dice = dice;
    this.plan = plan;
    catalog = new Catalog(dice, plan);
    copies = new CopyWatch(group);
    dues = new DueWatch(group, dice, plan);
  }

  void start() {
    for (String cluster : group.clusters()) {
      for (int count = dice.between(1, 2); count > 0; count--) {
        launch(cluster);
      }
    }
    if (plan.hasLargeStates() && dice.oneIn(4)) {
      flood(6, plan.largestState() - CopyWatch.STAMP_BYTES);
    } else if (plan.shards() == 1
        && group.hosts().getFirst().disk().capacityBytes() >= 16 << 20
        && dice.oneIn(75)) {
      flood(4500, 0);
    }
    if (plan.allows(Trouble.GAME_SERVERS)) {
      harass();
    }
    if (plan.allows(Trouble.CLASS_CHANGES)) {
      for (SimClient server : servers) {
        camp(server, new Catalog.Name(Plan.CHANGING, "camp-" + server.machine().name()));
      }
    }
  }

  void heal() {
    healed = true;
    servers.forEach(server -> server.machine().resume());
  }

  /** Every game server ends its session, and so lets go of everything. A closed class reopens. */
  void stop() {
    var latest = group.configurations().latest();
    if (latest.getClassesList().stream().anyMatch(ObjectClass::getClosed)) {
      String cluster = ConfigurationWatch.joined(latest).getFirst();
      group.change(cluster, new ConfigChange.Close(Plan.CHANGING, false));
    }
    stopped = true;
    servers.forEach(SimClient::close);
  }

  private void launch(String cluster) {
    SimClient server = group.client(cluster);
    servers.add(servers.size() % 2 == 0 ? server : server.likeHttp());
    for (int count = dice.between(1, 3); count > 0; count--) {
      new Player(this, server).next();
    }
  }

  /**
   * The object is kept for as long as its lease allows, through a change of its class too, while
   * one game server after another asks whether it is free.
   */
  private void camp(SimClient server, Catalog.Name name) {
    if (!stopped) {
      server.activate(name.className(), name.id(), Claim.FAIL.orCreate());
      group.world().after(dice.millis(2000, 8000), () -> camp(dice.pick(servers), name));
    }
  }

  /** More bytes than a host lets wait, or more changes than a shard does. */
  private void flood(int objects, int padding) {
    group
        .world()
        .after(
            dice.millis(1000, 30_000),
            () -> new Player(this, dice.pick(servers)).flood(objects, padding));
  }

  private void harass() {
    group.world().after(dice.millis(1000, 15_000), this::strike);
  }

  private void strike() {
    if (healed) {
      return;
    }
    String cluster = dice.pick(plan.exposed());
    SimClient server =
        dice.pick(servers.stream().filter(one -> one.machine().cluster().equals(cluster)).toList());
    Machine<?> machine = server.machine();
    group.world().count("fault_game_server");
    switch (dice.between(0, 2)) {
      case 0 -> {
        machine.kill();
        servers.remove(server);
        launch(cluster);
      }
      case 1 -> {
        machine.pause();
        group.world().after(dice.millis(1000, 30_000), machine::resume);
      }
      default ->
          group.world().after(dice.millis(1000, 30_000), group.isolate(List.of(machine))::heal);
    }
    harass();
  }

  SimGroup group() {
    return group;
  }

  Dice dice() {
    return dice;
  }

  Catalog catalog() {
    return catalog;
  }

  CopyWatch copies() {
    return copies;
  }

  DueWatch dues() {
    return dues;
  }

  /** Mostly none, to keep runs cheap. Sizes are even on a log scale, and a few are the largest. */
  int padding() {
    if (!dice.oneIn(20)) {
      return 0;
    }
    int most = plan.largestState() - CopyWatch.STAMP_BYTES;
    return plan.hasLargeStates() ? most >> dice.between(0, 9) : dice.between(0, most);
  }

  int haste() {
    return plan.haste();
  }

  boolean stopped() {
    return stopped;
  }

  boolean acceptsLoss() {
    // A rebuild begins an era too, and must lose nothing.
    var latest = group.configurations().latest();
    return latest.getEra() > latest.getRebuildsCount()
        // Kept copies go on in a later era, which a history could not tell from a loss.
        && latest.getRebuildsList().stream().allMatch(rebuild -> rebuild.getTrustedIn() == 0);
  }
}
