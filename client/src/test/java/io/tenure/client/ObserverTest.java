package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ObserverTest implements Observer {
  private final Rig rig = new Rig(Options.of(List.of("a:1")).withObserver(this), before -> {});
  private boolean broken;

  @Test
  void aCallEndsThoughTheObserverThrowsAtItsVerdictAndThatIsReported() {
    var saved = rig.write(rig.hold("p", 1), "x");
    Rig.Sent write = rig.next(WRITE);
    broken = true;
    write.succeed();
    assertThat(saved.value).isNotNull();
    assertThatIllegalStateException().isThrownBy(() -> rig.pass(1));
  }

  @Test
  void everyOwnerHearsOfItsLossThoughTheObserverThrows() {
    var losses = new ArrayList<Loss>();
    List.of("p", "q").forEach(id -> rig.hold(id, 1).onLost(losses::add));
    broken = true;
    rig.client.close(() -> {});
    assertThat(losses).hasSize(2);
  }

  @Override
  public Consumer<Response> began(Request request) {
    return verdict -> failIfBroken();
  }

  @Override
  public void ceased(Tenancy tenancy, long atNanos, Loss why) {
    failIfBroken();
  }

  private void failIfBroken() {
    if (broken) {
      throw new UnsupportedOperationException("the metrics are full");
    }
  }
}
