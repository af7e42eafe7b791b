package io.tenure.sim.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.DirectorySlots;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What it takes to pass the directory on. Each name has the home 1, and rivals propose 2. */
class ShippingTest {
  private static final int FOLDING_SECONDS = 25;
  private static final List<String> NAMES =
      IntStream.range(0, 3_000).mapToObj(n -> "1/player-" + n).toList();

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 4", "4, 1", "3, 5"})
  void pagesTravelPackedWhateverTheNewcomersShards(int shards, int shardsOfNewcomer) {
    var rig = new Rig(1, "a", "b", Release.CURRENT, shards, shardsOfNewcomer);
    decideAndFold(rig);
    List<ClusterRequest> shipped = shipped(rig);

    rig.add("a", "b");
    rig.retire("b", "a");
    rig.awaitRest("b");
    rig.host("a").powerOff();

    // Those that were split before the newcomer had said how many shards it has go unpacked.
    assertThat(shipped.stream().mapToInt(request -> request.getParcel().getItemsCount()).sum())
        .isLessThanOrEqualTo(shards == shardsOfNewcomer ? 0 : NAMES.size());
    assertThat(rig.entries("b")).isEqualTo(NAMES.size());
    assertThat(resolve(rig, "b", NAMES, 2)).containsOnly(1);
  }

  @Test
  void besideTheLastReleaseTheyTravelAsItDoes() {
    var rig = new Rig(1, "a", "b", Release.V0_5);
    rig.host("a").install(Release.CURRENT);
    rig.host("a").restart();
    rig.add("a", "b");
    rig.awaitRest("a");
    decideAndFold(rig);
    List<ClusterRequest> shipped = shipped(rig);

    rig.retire("b", "a");
    rig.awaitRest("b");

    assertThat(shipped)
        .isNotEmpty()
        .allMatch(request -> request.getDirectory().getPacked().isEmpty());
  }

  @Test
  void aLeaverThatHasOnlyWaitedForAnEarlierChangeIsNotTakenToBeStuck() {
    var rig = new Rig("abcdefg", "");
    decideAndFold(rig);
    String name = NAMES.getFirst();
    String first = rig.keepers(name).substring(0, 1);
    String second = rig.keepers(name).substring(1, 2);
    String asked = rig.keepers(name).substring(2, 3);
    int slot = (int) (Ids.hash(name) % DirectorySlots.COUNT);
    var stalled = rig.drop(Rig.Call::isShipped);
    rig.retire(asked, first);
    rig.retire(asked, second);
    String lastNewcomer = rig.keepers(name).substring(4);
    rig.run(100);
    var senders = new HashSet<String>();
    rig.watch(
        call -> {
          if (call.isShipped()
              && call.to().equals(lastNewcomer)
              && withRiders(call.request()).anyMatch(request -> request.getSubject() == slot)
              && hasFinishedFirstList(rig, call.from(), slot)) {
            senders.add(call.from());
          }
        });

    stalled.heal();
    rig.awaitRest(asked);

    assertThat(senders).containsExactly(second);
  }

  private static boolean hasFinishedFirstList(Rig rig, String cluster, int slot) {
    GroupMember view = rig.host(cluster).get().group();
    ListChain chain = view.configuration().getChains(slot);
    return view.finished(chain, chain.getLists(0));
  }

  private static Stream<ClusterRequest> withRiders(ClusterRequest bundle) {
    return Stream.concat(Stream.of(bundle), bundle.getRidersList().stream());
  }

  private static void decideAndFold(Rig rig) {
    for (int at = 0; at < NAMES.size(); at += 500) {
      assertThat(resolve(rig, "a", NAMES.subList(at, at + 500), 1)).containsOnly(1);
    }
    rig.run(FOLDING_SECONDS);
  }

  private static List<Integer> resolve(Rig rig, String cluster, List<String> names, int proposal) {
    return rig.world.await(
        Async.all(
            names.stream()
                .map(name -> rig.group.persist(() -> rig.resolve(cluster, name, proposal)))
                .toList()));
  }

  /** The requests of sweeps from now on. */
  private static List<ClusterRequest> shipped(Rig rig) {
    var shipped = new ArrayList<ClusterRequest>();
    rig.watch(
        call -> withRiders(call.request()).filter(_ -> call.isShipped()).forEach(shipped::add));
    return shipped;
  }
}
