package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host that does not know says so, and gives no answer that a client takes as final. */
class DenialsTest {
  private static final ConfigChange ADD_MAIL =
      new ConfigChange.ApplyClasses(List.of(new ClassSpec("mail", 3, false, List.of())));

  private final Stage stage = new Stage(4, List.of("a", "b", "c"), "spare");
  private final Machine<Node> host = stage.group.host("a/h4");

  @Test
  void aBlankHostDoesNotCallItsClusterUnjoined() {
    host.kill();
    host.disk().wipe();
    host.disk().latency(Duration.ofMillis(300));
    host.start();

    int asked = 0;
    for (; host.get().group().configuration().getVersion() == 0; asked++) {
      assertThat(code(host, open())).isNotEqualTo(ErrorCode.NOT_JOINED);
      assertThat(code(host, read("inventory"))).isNotEqualTo(ErrorCode.NOT_JOINED);
    }
    assertThat(asked).isPositive();
  }

  @Test
  void aHostThatMissedAClassDoesNotDenyItWhileItsLeaseLasts() {
    stage
        .world
        .network()
        .cut(List.of(host), stage.group.hosts().stream().filter(h -> h != host).toList());
    stage.group.change("b", ADD_MAIL);
    assertThat(host.get().group().active()).isTrue();

    assertThat(code(host, read("mail"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void norDoesAClusterThatWasCutOff() {
    stage.darken("a");
    stage.group.change("b", ADD_MAIL);
    stage.run(20);

    assertThat(code(host, read("mail"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void norOneThatIsOnlyAMomentBehind() {
    stage.world.network().cut(stage.group.hosts("a"), stage.group.site("b", "c", "spare"));
    stage.group.change("b", ADD_MAIL);
    assertThat(host.get().group().active()).isTrue();

    assertThat(code(host, read("mail"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aHostThatKnowsSaysSo() {
    stage.retire("a", "c", "a");
    stage.darken("c");

    assertThat(code(host, read("mail"))).isEqualTo(ErrorCode.INVALID);
    assertThat(code(stage.group.host("spare/h2"), open())).isEqualTo(ErrorCode.NOT_JOINED);
    assertThat(code(stage.group.host("c/h2"), open())).isEqualTo(ErrorCode.NOT_JOINED);
  }

  private ErrorCode code(Machine<Node> asked, Request.Builder request) {
    return stage.await(stage.client(asked.cluster()).raw(asked, request)).getFailure().getCode();
  }

  private static Request.Builder open() {
    return Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
  }

  private static Request.Builder read(String className) {
    return Request.newBuilder()
        .setRead(Hold.newBuilder().setClassName(className).setId("x").setEpoch(1));
  }
}
