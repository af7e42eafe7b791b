package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Wrapped;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.wire.ObjectRef;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SettlementTest {
  private static final long OLD_DUE_MS = 1_000;
  private static final ObjectRef DECIDER =
      ObjectRef.newBuilder().setClassName("escrow").setId("decider").build();

  private final PreparedWrite.Builder part =
      PreparedWrite.newBuilder().setTicket(7).setDecider(DECIDER);

  @Test
  void aPartThatIsFinishedTakesItsDueTime() {
    assertThat(dueMsOnceSettled(part.setDueMs(2_000), 7)).isEqualTo(2_000);
  }

  @Test
  void aPartThatIsFinishedCanClearTheDueTime() {
    assertThat(dueMsOnceSettled(part.setDueMs(0), 7)).isZero();
  }

  @Test
  void aPartWithNoDueTimeLeavesTheOldOne() {
    assertThat(dueMsOnceSettled(part, 7)).isEqualTo(OLD_DUE_MS);
  }

  @Test
  void aPartThatWasNotDecidedLeavesTheOldDueTime() {
    assertThat(dueMsOnceSettled(part.setDueMs(2_000), 6)).isEqualTo(OLD_DUE_MS);
  }

  private static long dueMsOnceSettled(PreparedWrite.Builder part, long decidedTicket) {
    var settlement = new Settlement(Set.of("escrow"));
    Envelope.Builder decider = Envelope.newBuilder();
    decider.getDecidedBuilder().setTicket(decidedTicket);
    settlement.note(DECIDER, decider.build());
    Envelope saved = Envelope.newBuilder().setDueMs(OLD_DUE_MS).setPrepared(part).build();
    return settlement.settle(1, new Wrapped(saved, ByteString.EMPTY)).body().envelope().getDueMs();
  }
}
