package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Origin;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Addresses that lead to a host of another group or cluster. */
class StrangerTest {
  private static final Origin OURS = origin("prod", "eu");
  private static final Origin OTHER_GROUP = origin("test", "eu");
  private static final Origin OTHER_CLUSTER = origin("prod", "us");

  @Test
  void aStrangerThatTakesOverAnAddressIsSentNoCall() {
    for (Origin stranger : List.of(OTHER_GROUP, OTHER_CLUSTER, Origin.getDefaultInstance())) {
      Rig rig = start(OURS, OURS);
      Holding held = rig.hold("p", 1);
      rig.replace("b:1", stranger);
      rig.write(held, "sword");
      rig.pass(14_000);
      assertThat(rig.called).containsExactly("a:1");
      assertThat(held.isOwned()).isTrue();
    }
  }

  @Test
  void aGroupThatIsFoundedAnewAtEveryAddressIsSentNoCall() {
    Rig rig = start(OURS, OURS);
    rig.replace("a:1", OTHER_GROUP);
    rig.replace("b:1", OTHER_GROUP);
    rig.pass(20_000);
    var claim = rig.activate("p", Claim.FAIL);
    rig.pass(20_000);
    assertThat(claim.code).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(rig.called).isEmpty();
  }

  @Test
  void mostOfTheSeedsSayWhichClusterIsMeant() {
    Rig rig = start(OTHER_GROUP, OURS, OURS);
    rig.pass(1_000);
    assertThat(rig.client.hasSession()).isTrue();
    assertThat(rig.called).doesNotContain("a:1");
  }

  @Test
  void seedsThatAreInNoGroupYetOutvoteAStranger() {
    Origin spare = origin("", "eu");
    Rig rig = start(OTHER_GROUP, spare, spare);
    rig.pass(1_000);
    assertThat(rig.called).doesNotContain("a:1");
  }

  @Test
  void seedsThatAreEvenlySplitOpenNoSession() {
    Rig rig = start(OURS, OTHER_CLUSTER);
    rig.pass(20_000);
    assertThat(rig.called).isEmpty();
  }

  @Test
  void oneSeedWillDoIfTheOthersAreSilent() {
    var rig =
        new Rig(
            Options.of(List.of("a:1", "b:1", "c:1")),
            before -> before.silent.addAll(List.of("b:1", "c:1")));
    rig.pass(2_000);
    assertThat(rig.client.hasSession()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "stranger-believed-at-first: nothing that a new client knows tells the two apart",
      withExceptions = AssertionError.class)
  void butNotIfItIsAStranger() {
    var rig =
        new Rig(
            Options.of(List.of("a:1", "b:1", "c:1")),
            before -> {
              before.lease.setMintPrefix("~test-1-").setApiLevel(2);
              before.origins.putAll(Map.of("a:1", OTHER_GROUP, "b:1", OURS, "c:1", OURS));
              before.silent.addAll(List.of("b:1", "c:1"));
            });
    rig.pass(2_000);
    assertThat(rig.client.hasSession()).isFalse();
  }

  @Test
  void amongHostsOfAnEarlierReleaseAnotherGroupsLeaseIsRefused() {
    var rig = new Rig(Options.of(List.of("a:1")), before -> before.lease.setMintPrefix("~prod-1-"));
    rig.lease.setMintPrefix("~test-1-");
    rig.pass(30_000);
    assertThat(rig.client.hasSession()).isFalse();
  }

  private static Rig start(Origin... hosts) {
    List<String> seeds = List.of("a:1", "b:1", "c:1").subList(0, hosts.length);
    return new Rig(
        Options.of(seeds),
        rig -> {
          rig.lease.setMintPrefix("~prod-1-").setApiLevel(2);
          for (int at = 0; at < hosts.length; at++) {
            rig.origins.put(seeds.get(at), hosts[at]);
          }
        });
  }

  private static Origin origin(String group, String cluster) {
    return Origin.newBuilder().setGroup(group).setCluster(cluster).build();
  }
}
