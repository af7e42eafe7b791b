package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.about;
import static io.tenure.sim.objects.Exchanges.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.TransferStep.KindCase;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore of one object, which has decided an atomic write that the others have yet to apply. */
class RestoredDeciderTest {
  private static final String ANN = Exchanges.inShard(0, "ann");
  private static final String BOB = Exchanges.inShard(1, "bob");
  private static final String CAT = Exchanges.inShard(1, "cat");

  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @CsvSource({"inventory, axe", "escrow, axe", "inventory, NOT_FOUND", "escrow, NOT_FOUND"})
  void theOthersKeepTheWholeWrite(String className, String restored) {
    Keeper.Backup withoutAnn = keeper.backup();
    var ann = story.holding("a", className, ANN, "axe");
    var bob = story.holding("a", className, BOB, "bow");
    var cat = story.holding("a", className, CAT, "cap");
    Keeper.Backup backup = restored.equals("axe") ? keeper.backup() : withoutAnn;
    SimNetwork.Fault onlyBobIsSure =
        story.drop(step(KindCase.DECIDED).and(about(CAT)).or(step(KindCase.VERDICT)));
    var _ = story.rotate("a", ann, bob, cat);
    stage.run(1);

    keeper.restore(backup, List.of(new Keeper.Name(className, ANN)));
    onlyBobIsSure.heal();
    stage.run(20);

    assertThat(Stream.of(ANN, BOB, CAT).map(id -> story.look("b", className, id)))
        .containsExactly(restored, "cap", "axe");
  }
}
