package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.record.PostFence;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore meets an id between two clusters, when only the sender's pointer has its marks. */
final class RestoreInMidMoveTest {
  private static final String CLASS = "inventory";

  private final Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedObjectStaysOutWhileItsNameTravels(boolean hasNextObject) {
    stage.put("a", CLASS, "ann", "erased");
    Keeper.Backup backup = keeper.backup();
    erase("a", "ann");
    if (hasNextObject) {
      stage.put("a", CLASS, "ann", "next");
    }

    inMidMove("b", claim("ann").setCreate(true), () -> keeper.restore(backup));

    assertThat(keeper.backup().objects()).isEmpty();
    keeper.restore(backup);
    assertThat(stage.shown("c", CLASS, "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void aPartialRestoreKeepsTheErasedObjectOfATravellingNameOut() {
    stage.put("a", CLASS, "ann", "erased");
    Keeper.Backup backup = keeper.backup();
    erase("a", "ann");
    stage.put("a", CLASS, "ann", "next");

    inMidMove(
        "b", claim("ann"), () -> keeper.restore(backup, List.of(new Keeper.Name(CLASS, "ann"))));

    assertThat(stage.shown("c", CLASS, "ann")).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theMarkOutlastsARestoreThatPutsOrDeletesTheTravellingNextObject(boolean isSaved) {
    stage.put("a", CLASS, "ann", "erased");
    Keeper.Backup earlier = keeper.backup();
    erase("a", "ann");
    Keeper.Backup without = keeper.backup();
    stage.put("a", CLASS, "ann", "next");
    Keeper.Backup later = isSaved ? keeper.backup() : without;

    inMidMove("b", claim("ann"), () -> keeper.restore(later));

    assertThat(keeper.backup().objects()).hasSize(isSaved ? 1 : 0);
    stage.run(60);
    keeper.restore(earlier);
    assertThat(stage.shown("c", CLASS, "ann")).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedMintedIdStaysOutWhileItsTombstoneTravels(boolean emptiedFirst) {
    Keeper.Backup empty = keeper.backup();
    Holding minted = stage.await(stage.client("a").mint(CLASS, ByteString.copyFromUtf8("erased")));
    stage.await(stage.client("a").release(minted));
    Keeper.Backup backup = keeper.backup();
    erase("b", minted.id());
    stage.run(2);

    inMidMove(
        "a",
        claim(minted.id()).setErase(true),
        () -> keeper.restore(emptiedFirst ? empty : backup));

    assertThat(keeper.backup().objects()).isEmpty();
    stage.run(60);
    keeper.restore(backup);
    assertThat(stage.shown("c", CLASS, minted.id())).isEqualTo("NOT_FOUND");
  }

  @Test
  void aTravellingNameThatIsDeletedKeepsItsFenceAgainstOldPosts() {
    Keeper.Backup empty = keeper.backup();
    stage.put("a", CLASS, "ann", "first");
    long issuedMs = stage.world.wallMillis();
    stage.await(stage.client("a").post(CLASS, "ann", "order", issuedMs, ByteString.EMPTY));
    stage.await(stage.client("a").deleteWithLetters(stage.hold("a", CLASS, "ann")));
    stage.put("a", CLASS, "ann", "second");

    inMidMove("b", claim("ann"), () -> keeper.restore(empty));

    assertThat(keeper.backup().absences().values())
        .map(absence -> PostFence.of(absence.getPostsAfterMs()).throughMs())
        .containsExactly(issuedMs);
  }

  private static Activate.Builder claim(String id) {
    return Activate.newBuilder().setClassName(CLASS).setId(id);
  }

  private void erase(String cluster, String id) {
    Hold hold = stage.holdPastTheLibrary(cluster, CLASS, id);
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw(cluster, erasure).hasDone()).isTrue();
  }

  /** The claim makes the id leave, and what is sent for it never arrives. */
  private void inMidMove(String to, Activate.Builder claim, Runnable restore) {
    claim.setSession(stage.await(stage.client(to).session())).setRequest(2_000);
    var sent = new AtomicBoolean();
    long era = stage.group.configurations().latest().getEra();
    SimNetwork.Fault lost =
        stage
            .world
            .network()
            .drop(
                flight -> {
                  boolean carries =
                      stage.group.configurations().latest().getEra() == era
                          && flight.to().cluster().equals(to)
                          && flight.body() instanceof ClusterAnswer answer
                          && answer.getHead().getCarrying() != Head.Kind.NONE;
                  sent.compareAndSet(false, carries);
                  return carries;
                });
    var _ =
        stage
            .client(to)
            .raw(stage.group.hosts(to).getFirst(), Request.newBuilder().setActivate(claim));
    assertThat(stage.world.pollWithin(Duration.ofSeconds(5), sent::get)).isTrue();
    restore.run();
    lost.heal();
  }
}
