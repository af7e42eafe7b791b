package io.tenure.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import io.tenure.core.port.Lane;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HealthProbe;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nothing orders one lane's packets against the other's. */
class LanesTest {
  private static final Message CONTROL = HealthProbe.getDefaultInstance();
  private static final Message DATA = Int64Value.of(7);

  private final World world = new World(1);
  private final Machine<Messenger> caller = world.machine("a", "h1", LanesTest::echo).start();
  private final Machine<Messenger> server = world.machine("a", "h2", LanesTest::echo).start();

  @Test
  void aRequestIsServedHoweverManyOvertakeItInTheOtherLane() {
    assertIsServedAfter(CONTROL, DATA);
    assertIsServedAfter(DATA, CONTROL);
  }

  @Test
  void aControlCallThroughAThirdHostDoesNotWaitBehindStates() {
    Machine<Messenger> third = world.machine("a", "h3", LanesTest::echo).start();
    world.network().hold(flight -> Lane.of(flight.body()) == Lane.DATA);

    Async<HealthProbe> relayed =
        caller
            .get()
            .call(server.address(), third.address(), CONTROL, HealthProbe.class, 1_000_000_000L);
    world.runFor(Duration.ofMillis(100));

    assertThat(relayed.isDone()).isTrue();
    assertThat(relayed.now()).isEqualTo(CONTROL);
  }

  private void assertIsServedAfter(Message slow, Message fast) {
    var jam = world.network().hold(flight -> flight.body().equals(slow));
    Async<? extends Message> overtaken = call(slow);
    for (int i = 0; i < 100; i++) {
      world.await(call(fast));
    }
    jam.heal();
    assertThat(world.await(overtaken)).isEqualTo(slow);
  }

  private Async<? extends Message> call(Message request) {
    return caller.get().call(server.address(), request, request.getClass(), 10_000_000_000L);
  }

  private static Messenger echo(Ports ports) {
    var messenger = new Messenger(ports);
    messenger.serve(CONTROL.getClass(), Messenger.Scope.GROUP, (from, asked) -> Async.of(asked));
    messenger.serve(DATA.getClass(), Messenger.Scope.GROUP, (from, asked) -> Async.of(asked));
    return messenger;
  }
}
