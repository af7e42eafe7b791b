package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Moves must never leave an intact object where nobody can have it. */
class TrapsTest {
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

  /** How a cluster's two standbys fail. */
  enum Failure {
    LONG_DARK,
    JUST_DARK,
    SHORT_OF_A_RACK
  }

  @ParameterizedTest
  @EnumSource
  void aClusterWithNoStandbyFetchesNothing(Failure failure) {
    var stage = Stage.where(each -> homeApartFromA(each).isPresent(), FIVE);
    List<String> keepers = stage.keepers("a", "escrow");
    String home = homeApartFromA(stage).orElseThrow();
    stage.put(home, "escrow", "e", "terms");
    if (failure == Failure.SHORT_OF_A_RACK) {
      keepers.subList(1, 3).forEach(standby -> stage.group.hosts(standby).getLast().powerOff());
    } else {
      stage.group.isolate(stage.group.site(keepers.get(1), keepers.get(2)));
    }
    stage.run(failure == Failure.JUST_DARK ? 0 : 18);

    stage.await(stage.client("a").prefetch("escrow", "e", false));
    assertThat(stage.refusal(stage.client("a").activate("escrow", "e", Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    assertThat(stage.get(home, "escrow", "e")).isEqualTo("terms");
  }

  /** A cluster that still has a standby when both of {@code a}'s are gone. */
  private static Optional<String> homeApartFromA(Stage stage) {
    List<String> keepers = stage.keepers("a", "escrow");
    return FIVE.stream()
        .filter(each -> !keepers.contains(each))
        .filter(
            each -> !keepers.subList(1, 3).containsAll(stage.keepers(each, "escrow").subList(1, 3)))
        .findFirst();
  }

  @Test
  void aMintedObjectIsFoundAtTheEndOfALongTrail() {
    var stage = new Stage(List.of("p", "q"), "r");
    SimClient minter = stage.client("p");
    Holding minted = stage.await(minter.mint("inventory", ByteString.copyFromUtf8("sword")));
    stage.await(minter.release(minted));
    for (int round = 0; round < 36; round++) {
      SimClient visitor = addAndConnect(stage);
      stage.await(visitor.activate("inventory", minted.id(), Claim.FAIL).then(visitor::release));
      stage.await(visitor.close());
      stage.retire("p", "r", round % 2 == 0 ? "p" : "q");
      stage.awaitHandover("p");
    }

    Holding found =
        stage.await(addAndConnect(stage).activate("inventory", minted.id(), Claim.FAIL));

    assertThat(Stage.text(found)).isEqualTo("sword");
  }

  private static SimClient addAndConnect(Stage stage) {
    stage.group.change("p", new ConfigChange.Add(List.of("r")));
    stage.group.awaitServing();
    return stage.group.client("r");
  }
}
