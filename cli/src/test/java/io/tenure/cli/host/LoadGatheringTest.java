package io.tenure.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterLoad;
import io.tenure.core.wire.ClusterLoadRequest;
import io.tenure.core.wire.HostLoadRequest;
import io.tenure.host.http.Router;
import io.tenure.host.monitor.Monitor;
import io.tenure.host.monitor.Spotlight;
import io.tenure.host.net.Guard;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The console's polling in a simulated cluster. It is here as only this module sees both. */
class LoadGatheringTest {
  private static final int HOSTS = 200;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private int polls;

  @Test
  void hostsArePolledOnceForAllViewersAndOnlyWhileOneLooks() {
    group.addCluster("use", HOSTS, 10);
    group.init(8);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group
        .hosts()
        .forEach(
            host ->
                Monitor.watch(
                    host.get(),
                    List.of(
                        new Spotlight(
                            host.get().ports().self(),
                            host.get().loop().ports().scheduler(),
                            _ -> {})),
                    Guard.NONE,
                    new Router(),
                    Runnable::run,
                    Map::of));
    world
        .network()
        .drop(
            flight -> {
              polls += flight.body() instanceof HostLoadRequest ? 1 : 0;
              return false;
            });

    assertThat(look(1).getFirst().getHosts()).as("the first look sets the baseline").isZero();
    world.runFor(Duration.ofSeconds(2));
    assertThat(look(50)).allMatch(load -> load.getHosts() == HOSTS);
    world.runFor(Duration.ofMinutes(1));

    assertThat(polls).as("two rounds, and the leader needs no packet").isEqualTo(2 * (HOSTS - 1));
    assertThat(look(1).getFirst().getHosts()).as("the baseline is forgotten").isZero();
  }

  private List<ClusterLoad> look(int viewers) {
    return world.await(
        Async.all(group.hosts().stream().limit(viewers).map(LoadGatheringTest::ask).toList()));
  }

  private static Async<ClusterLoad> ask(Machine<Node> host) {
    var request = ClusterLoadRequest.getDefaultInstance();
    long patience = Duration.ofSeconds(2).toNanos();
    return host.get().messenger().call(host.address(), request, ClusterLoad.class, patience);
  }
}
