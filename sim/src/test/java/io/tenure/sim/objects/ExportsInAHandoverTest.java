package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.backup.Backups;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.GossipNews;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.wire.PageRequest;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What hosts tell {@code export} and {@code backup} while a retired cluster hands over. */
class ExportsInAHandoverTest {
  private final Stage stage = new Stage(4, List.of("a", "b", "c"));
  private final Machine<Node> entrance = stage.group.hosts("b").getLast();
  private final int leaving = stage.group.node("a").group().seat().getId();

  @Test
  void anExportGoesOnDuringAHandover() {
    retireWithAnOwner();

    assertThat(stage.await(page(entrance)).objects()).hasSize(1);
  }

  @Test
  void oneThatTheHandoverOvertookIsToldToReadAgain() {
    Holding held = retireWithAnOwner();
    String before = stamp(entrance);
    SimNetwork.Fault deaf = finishUnheard(held);

    assertThat(entrance.get().objects().pages().sources("inventory").handingOver()).isTrue();
    assertThat(stage.await(page(entrance)).objects()).isEmpty();

    deaf.heal();
    stage.run(10);
    assertThat(stage.await(page(entrance)).objects()).isEmpty();
    assertThat(stamp(entrance)).isNotEqualTo(before);
  }

  @Test
  void aBackupReadsBothOfTwoClustersThatShareAName() {
    stage.put("a", "inventory", "p", "sword");
    SimNetwork.Fault dark = stage.darken("a");
    stage.retire("b", "a", "b");
    foundAnother("a");
    stage.group.change("b", new ConfigChange.Add(List.of("a")));
    SimNetwork.Fault stalled = stage.drop(ClusterRequest.KindCase.ADOPT, (from, to) -> true);
    dark.heal();
    stage.run(30);

    Backups backups = entrance.get().objects().backupService().backups();
    Backups.Taken taken = stage.await(backups.cut());
    assertThat(taken.sources()).hasSize(4);
    stage.await(backups.end(taken.id(), taken.sources()));

    stalled.heal();
    stage.awaitHandover("b");
    stage.run(30);
    assertThat(stage.await(backups.cut()).sources()).hasSize(3);
  }

  private Holding retireWithAnOwner() {
    Holding held = stage.hold("a", "inventory", "p");
    stage.await(stage.client("a").write(held, "sword"));
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    stage.run(10);
    return held;
  }

  private SimNetwork.Fault finishUnheard(Holding held) {
    SimNetwork.Fault deaf =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.to().equals(entrance)
                        && (flight.from().cluster().equals("b")
                            || flight.body() instanceof GossipNews
                            || flight.body() instanceof GossipReply));
    stage.await(stage.client("a").release(held));
    assertThat(
            stage.world.pollWithin(
                Duration.ofMinutes(3),
                () -> stage.records("a").stream().noneMatch(key -> key.id().equals("p"))))
        .as("the record is dropped")
        .isTrue();
    return deaf;
  }

  private void foundAnother(String cluster) {
    Settings usual = Settings.DEFAULTS;
    var settings =
        new Settings(
            usual.gossipInterval(),
            usual.sessionTtl(),
            usual.hostLease(),
            usual.standing(),
            Stage.ISOLATION,
            true);
    var seeds = new ArrayList<Address>();
    var hosts = new ArrayList<Machine<Node>>();
    for (String name : List.of("n1", "n2", "n3")) {
      Machine<Node> host =
          stage.world.machine(
              cluster,
              name,
              ports -> {
                var node = new Node(ports, settings, Map.of("rack", name), seeds);
                node.start();
                return node;
              });
      stage.group.addStranger(host);
      hosts.add(host);
      seeds.add(host.address());
    }
    seeds.add(stage.group.hosts("b").getFirst().address());
    stage.world.network().cut(hosts, stage.group.site(cluster));
    hosts.forEach(Machine::start);
    stage.await(stage.group.persist(() -> hosts.getFirst().get().controller().init(2)));
    stage.run(20);
  }

  private Async<Pages.Page> page(Machine<Node> through) {
    var all = PageRequest.newBuilder().setEndHash(Pages.HASH_END);
    return through.get().objects().pages().read("inventory", leaving, false, all.build());
  }

  private static String stamp(Machine<Node> host) {
    return host.get().objects().pages().sources("inventory").stamp();
  }
}
