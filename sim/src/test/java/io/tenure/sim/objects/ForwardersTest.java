package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that come through a host of 0.4.1, which makes a save of nothing out of a patch. */
class ForwardersTest {
  private static final String OLD = "a/h7";

  private final Stage stage =
      new Stage(new World(1), 7, group -> group.host(OLD).install(Release.V0_4_1), List.of("a"));
  private Hold hold;
  private Machine<?> primary;

  /** Its primary is neither the old host nor the leader. */
  @BeforeEach
  void saveAnObjectThroughTheOldHost() {
    var primaries = new ArrayList<Machine<?>>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ForwardedCall) {
                primaries.add(flight.to());
              }
            });
    for (int i = 0; primary == null || primary.equals(leader()); i++) {
      hold = stage.holdDeaf("a", RACK, "p" + i);
      primaries.clear();
      assertThat(throughOldHost(Stage.write(hold, 1, "sword")).hasWritten()).isTrue();
      primary = primaries.isEmpty() ? null : primaries.getFirst();
    }
  }

  @Test
  void aRemovedHostPassesNothingOn() {
    removeOldHost();
    stage.run(1);

    Response answer = throughOldHost(Stage.write(hold, 2, ""));

    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(answer.getFailure().getMessage()).contains(OLD, "use another host");
    assertThat(state()).isEqualTo("sword");
  }

  @Test
  void aRemovedHostLooksAtNothingOnceTheGroupHasMovedOn() {
    var look = Request.newBuilder().setLook(Requests.name(RACK, hold.getId()));
    assertThat(throughOldHost(look).hasContents()).isTrue();
    removeOldHost();
    stage.world.runUntil(
        () -> stage.group.at(primary.address()).get().group().view().runs(Release.CURRENT));
    stage.run(1);

    assertThat(throughOldHost(look).getFailure().getMessage()).contains("has moved on");
  }

  @Test
  void aPrimaryThatHasYetToHearOfTheRemovalSavesNothing() {
    var lag =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.to().equals(primary)
                        && Side.handling(flight.body().getClass()) == Side.CONTROL);
    removeOldHost();
    stage.world.after(Stage.ROUND_TRIP, lag::heal);

    assertThat(throughOldHost(Stage.write(hold, 2, "")).hasFailure()).isTrue();
    assertThat(state()).isEqualTo("sword");
  }

  @Test
  void anOldHostOnTheRosterMaySaveAnEmptyState() {
    assertThat(throughOldHost(Stage.write(hold, 2, "")).hasWritten()).isTrue();
    assertThat(stage.raw("a", Request.newBuilder().setRead(hold)).getContents())
        .extracting(Contents::getVersion, Contents::getState)
        .containsExactly(2L, ByteString.EMPTY);
  }

  @Test
  void aWholeStatePassesAnOldHostWithoutTheLeader() {
    stage.world.network().drop(flight -> flight.body() instanceof ControlSubmit);

    assertThat(throughOldHost(Stage.write(hold, 2, "shield")).hasWritten()).isTrue();
  }

  private String state() {
    return stage
        .raw("a", Request.newBuilder().setRead(hold))
        .getContents()
        .getState()
        .toStringUtf8();
  }

  /** It hears nothing of that, or it would stop by itself. */
  private void removeOldHost() {
    Machine<Node> old = stage.group.host(OLD);
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.to().equals(old)
                    && !(flight.body() instanceof Failure
                        || flight.body() instanceof Response
                        || flight.body() instanceof ClusterAnswer));
    stage.await(leader().get().controller().remove(List.of("h7")));
  }

  private Machine<Node> leader() {
    return stage.group.at(stage.group.node("a").controller().leader());
  }

  private Response throughOldHost(Request.Builder request) {
    return stage.await(stage.client("a").raw(stage.group.host(OLD), request));
  }
}
