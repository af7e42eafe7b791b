package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Origin;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Addresses that lead to a host of another group or cluster. */
class StrangerTest {
  private static final Origin OURS = Rig.OURS;
  private static final Origin OTHER_GROUP = origin("test", "eu");
  private static final Origin OTHER_CLUSTER = origin("prod", "us");
  private static final Options THREE_SEEDS = Options.of(List.of("a:1", "b:1", "c:1"));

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
  void anotherGroupsLeaseIsRefusedWhateverItsHostSaidAtFirst() {
    Rig rig = start(OURS);
    Holding held = rig.hold("p", 1);
    rig.lease.setMintPrefix("~test-1-");
    rig.pass(30_000);
    assertThat(held.isOwned()).isFalse();
    assertThat(rig.client.hasSession()).isFalse();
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
  void aStrangerIsNotBelievedWhileTheOtherSeedsAreSilent() {
    var rig = new Rig(THREE_SEEDS, onlyAnswer(OTHER_GROUP));
    assertThat(whyNoSession(rig)).contains("a:1", "group test", "withGroup");
    assertThat(rig.called).isEmpty();

    rig.silent.clear();
    rig.pass(20_000);
    assertThat(rig.client.hasSession()).isTrue();
    assertThat(rig.called).doesNotContain("a:1");
  }

  @Test
  void oneSeedWillDoForAClientThatNamesItsGroup() {
    var rig = new Rig(THREE_SEEDS.withGroup("prod"), onlyAnswer(OURS));
    rig.pass(2_000);
    assertThat(rig.client.hasSession()).isTrue();
  }

  @Test
  void orThatHasTls() {
    var rig = new Rig(THREE_SEEDS, onlyAnswer(OURS).andThen(before -> before.tls = true));
    rig.pass(2_000);
    assertThat(rig.client.hasSession()).isTrue();
  }

  @Test
  void strangersDoNotOutvoteTheGroupThatIsNamed() {
    var rig =
        new Rig(
            THREE_SEEDS.withGroup("prod"),
            before -> before.origins.putAll(Map.of("a:1", OTHER_GROUP, "c:1", OTHER_GROUP)));
    rig.pass(2_000);
    assertThat(rig.client.hasSession()).isTrue();
    assertThat(rig.called).containsExactly("b:1");
  }

  @Test
  void norIsOneBelievedAsTheOnlySeed() {
    var rig = new Rig(Options.of(List.of("a:1")).withGroup("prod"), onlyAnswer(OTHER_GROUP));
    assertThat(whyNoSession(rig)).contains("group test", "names group prod");
    assertThat(rig.called).isEmpty();
  }

  @Test
  void aClientWithNeitherTlsNorAGroupDialsNothingBeyondLoopback() {
    for (String seed : List.of("a:1", "10.0.0.1:1", "127.0.0.1.example:1", "[::12]:1")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Options.of(List.of("127.0.0.1:1", seed)).withRequiredGroup())
          .withMessageContainingAll("`tenure status`", "TENURE_GROUP");
    }
    assertThatIllegalArgumentException().isThrownBy(() -> Tenure.connect("eu.invalid:1"));
  }

  @Test
  void aClientOnLoopbackNeedsNoGroup() {
    var local = Options.of(List.of("localhost:1", "127.0.0.2:1", "[::1]:1"));
    assertThat(local.withRequiredGroup()).isEqualTo(local);
  }

  @Test
  void whatCannotBeAGroupsIdIsRefused() {
    for (String id : List.of("", "Prod", "~prod", "production")) {
      assertThatIllegalArgumentException().isThrownBy(() -> THREE_SEEDS.withGroup(id));
    }
  }

  private static Consumer<Rig> onlyAnswer(Origin first) {
    return rig -> {
      rig.origins.put("a:1", first);
      rig.silent.addAll(List.of("b:1", "c:1"));
    };
  }

  private static String whyNoSession(Rig rig) {
    var why = new StringBuilder();
    rig.client.awaitSession(Callback.of(session -> {}, no -> why.append(no.getMessage())));
    rig.pass(20_000);
    return why.toString();
  }

  private static Rig start(Origin... hosts) {
    List<String> seeds = List.of("a:1", "b:1", "c:1").subList(0, hosts.length);
    return new Rig(
        Options.of(seeds),
        rig -> {
          for (int at = 0; at < hosts.length; at++) {
            rig.origins.put(seeds.get(at), hosts[at]);
          }
        });
  }

  private static Origin origin(String group, String cluster) {
    return Origin.newBuilder().setGroup(group).setCluster(cluster).build();
  }
}
