package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ClassPreviewReply;
import io.tenure.core.wire.ClassPreviewRequest;
import io.tenure.core.wire.DiskNotice;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** One host of the second cluster still runs 0.3.1, which sends states to an excluded member. */
class RulesInAnUpgradeTest {
  private static final String TWO_OF_THEM = "at least 2 where host != h3";

  private final SimGroup group = new SimGroup(new World(1), Settings.DEFAULTS);

  RulesInAnUpgradeTest() {
    List.of("use", "eu").forEach(cluster -> group.addCluster(cluster, 4, 4));
    group.host("eu/h2").install(Release.V0_3_1);
    group.init(4);
    group.found(List.of("use", "eu"), Rig.classes(BY_RACK, TWO_OF_THEM, "disk != hdd"));
  }

  @Test
  void aRuleThatExcludesHostsIsRefusedUntilTheUpgradeIsDone() {
    assertThatThrownBy(() -> apply(3, BY_RACK, "host != h3"))
        .hasMessageContainingAll("eu may have", "host != h3", "finish the upgrade", "'prefer'");

    apply(3, BY_RACK, "prefer host != h3", "freedisk > 1MiB");
    group.host("eu/h2").install(Release.CURRENT);
    group.host("eu/h2").restart();
    group.world().runFor(ofSeconds(10));
    apply(3, BY_RACK, "host != h3");

    assertThat(group.configurations().latest().getClasses(0).getRulesList()).contains("host != h3");
  }

  @Test
  void soIsACountThatWouldWithFewerReplicas() {
    assertThatThrownBy(() -> apply(2, BY_RACK, TWO_OF_THEM)).hasMessageContaining(TWO_OF_THEM);
  }

  /** That release refuses a change if any cluster says so, even by force. */
  @Test
  void anOlderHostThatPreviewsItIsToldThatThereIsNoRoom() {
    assertThat(noRoomFor("host != h3")).contains("must wait", "host != h3", "finish the upgrade");
    assertThat(noRoomFor("prefer host != h3")).isEmpty();
  }

  /** A leader of that release spares no other host, so its primaries would send this one states. */
  @Test
  void anUpgradedHostThatIsExcludedSaysItIsShortOfRoomUntilTheUpgradeIsDone() {
    var shortOfRoom = new TreeSet<String>();
    group
        .world()
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof DiskNotice notice
                  && notice.getShortTablesList().contains(1)) {
                shortOfRoom.add(flight.from().name());
              }
            });
    group.tags(group.host("eu/h4")).put("disk", "hdd");
    group.host("eu/h4").restart();
    group.world().runFor(ofSeconds(10));
    shortOfRoom.clear();
    group.world().runFor(ofSeconds(2));
    assertThat(shortOfRoom).containsExactly("h4");

    group.host("eu/h2").install(Release.CURRENT);
    group.host("eu/h2").restart();
    group.world().runFor(ofSeconds(10));
    shortOfRoom.clear();
    group.world().runFor(ofSeconds(2));
    assertThat(shortOfRoom).isEmpty();
  }

  private String noRoomFor(String rule) {
    var type = group.configurations().latest().getClasses(0).toBuilder().addRules(rule);
    var request = ClassPreviewRequest.newBuilder().addClasses(type).build();
    Messenger older = group.host("eu/h2").get().messenger();
    Address newer = group.host("use/h1").address();
    var reply = new Async<ClassPreviewReply>();
    group
        .host("eu/h2")
        .submit(
            () ->
                older
                    .call(newer, request, ClassPreviewReply.class, ofSeconds(4).toNanos())
                    .forwardTo(reply));
    return group.world().await(reply).getNoRoom();
  }

  private void apply(int replicas, String... rules) {
    var spec = new ClassSpec(Rig.CLASS, replicas, false, List.of(rules));
    group.change("use", new ConfigChange.ApplyClasses(List.of(spec)));
  }
}
