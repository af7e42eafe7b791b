package io.tenure.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.work.Turns;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A host with no clients sends parcels to one that has some, and opens them one at a time. */
class PaceTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1_000 * MILLI;

  private final Turns thread = new Turns();
  private final WorkScheduler work = new WorkScheduler(thread, _ -> {}, 1L << 30);
  private final Pace pace = new Pace(thread, work, Work.HANDOVER);
  private final List<Long> waitsAtReceiver = new ArrayList<>();
  private final Random dice = new Random(1);
  private long receiverFreeNanos;
  private double shareQueuedAnyway;
  private double shareSlowAnyway;

  @Test
  void aReceiverThatIsFullIsKeptBusyWithAShortQueue() {
    sendFor(10 * MILLI, 50 * MILLI);

    assertThat(waitsAtReceiver).hasSizeGreaterThan(950).allMatch(wait -> wait < 200 * MILLI);
  }

  @Test
  void aFarReceiverThatHasTimeGetsThirtyMegabytesASecond() {
    sendFor(MILLI, 500 * MILLI);

    assertThat((long) waitsAtReceiver.size() * Pace.STEP_BYTES / 10).isGreaterThan(30_000_000);
  }

  @Test
  void stepsThatAreLateWhateverItSendsDoNotCloseTheWindow() {
    shareQueuedAnyway = 0.4;
    shareSlowAnyway = 0.2;

    sendFor(MILLI, 300 * MILLI);

    assertThat(waitsAtReceiver).hasSizeGreaterThan(140);
  }

  /** Notes the last ten seconds of twenty. */
  private void sendFor(long openingNanos, long roundTripNanos) {
    for (int shard = 0; shard < 256; shard++) {
      keepSending(openingNanos, roundTripNanos);
    }
    thread.run(10 * SECOND, MILLI / 10);
    waitsAtReceiver.clear();
    thread.run(10 * SECOND, MILLI / 10);
  }

  private void keepSending(long openingNanos, long roundTripNanos) {
    pace.inTurn(
            () -> {
              pace.moved(Pace.STEP_BYTES);
              long waitNanos = Math.max(0, receiverFreeNanos - thread.nowNanos());
              receiverFreeNanos = thread.nowNanos() + waitNanos + openingNanos;
              waitsAtReceiver.add(waitNanos);
              var answer = new Async<Done>();
              thread.after(
                  waitNanos + roundTripNanos + (dice.nextDouble() < shareSlowAnyway ? SECOND : 0),
                  () -> {
                    work.noteClientsAfar(
                        waitNanos > 100 * MILLI || dice.nextDouble() < shareQueuedAnyway);
                    answer.complete(Done.DONE);
                  });
              return answer;
            })
        .always(() -> keepSending(openingNanos, roundTripNanos));
  }
}
