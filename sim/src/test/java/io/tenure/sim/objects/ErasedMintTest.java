package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.Keeper;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An id is minted in cluster a, saved in a backup, and then erased by its owner. */
final class ErasedMintTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("a").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @CsvSource({"inventory, a, a", "inventory, b, a", "inventory, a, b", "escrow, b, c"})
  void noRestoreBringsItBack(String className, String savedIn, String erasedIn) {
    Keeper.Backup beforeTheMint = keeper.backup();
    Holding minted = stage.await(stage.client("a").mint(className, ByteString.copyFromUtf8("me")));
    stage.await(stage.client("a").release(minted));
    var name = new Keeper.Name(className, minted.id());
    assertThat(stage.get(savedIn, className, name.id())).isEqualTo("me");
    Keeper.Backup backup = keeper.backup();
    Hold hold = stage.holdPastTheLibrary(erasedIn, className, name.id());
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw(erasedIn, erasure).hasDone()).isTrue();
    stage.run(100);

    if (!savedIn.equals("a")) {
      keeper.restore(beforeTheMint);
    }
    keeper.restore(backup);
    assertThat(keeper.backup().objects()).isEmpty();
    keeper.restore(backup, List.of(name));
    assertThat(keeper.backup().objects()).isEmpty();

    assertThat(stage.refusal(stage.client("c").activate(className, name.id(), Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  @ExpectedToFail(
      value = "erased-returns-after-abandon: only the lost tombstone knew of the erasure",
      withExceptions = AssertionError.class)
  void norOnceItsClusterIsAbandoned() {
    var survivor =
        new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
    Holding minted =
        stage.await(stage.client("a").mint("inventory", ByteString.copyFromUtf8("me")));
    stage.await(stage.client("a").release(minted));
    Keeper.Backup backup = survivor.backup();
    Hold hold = stage.holdPastTheLibrary("a", "inventory", minted.id());
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    if (!stage.raw("a", erasure).hasDone()) {
      throw new IllegalStateException("not erased");
    }
    stage.run(100);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");

    survivor.restore(backup);

    assertThat(stage.shown("c", "inventory", minted.id())).isIn("NOT_FOUND", "LOST");
  }
}
