package io.tenure.core.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory.Use;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTest {
  private static final int MIB = 1 << 20;
  private static final long HEAP = 64 * MIB;

  private final Memory memory = new Memory(_ -> {}, HEAP);

  @Test
  void aLargeStateIsNotStartedUntilAnEarlierOneEndsAndASmallOneAlwaysIs() {
    var roomy = new Memory(_ -> {}, 1L << 32);
    Async<Done> open = roomy.hold(Use.AWAITING_PRIMARY, 4 * MIB, Async::new);
    assertThatThrownBy(() -> roomy.hold(Use.AWAITING_PRIMARY, 5_000, MemoryTest::never))
        .hasMessageContaining("states waiting for a primary");
    assertThat(roomy.hold(Use.AWAITING_PRIMARY, 4_096, () -> Async.DONE).isDone()).isTrue();

    open.refuse(new Refusal(ErrorCode.UNKNOWN, "no answer"));
    assertThat(roomy.hold(Use.AWAITING_PRIMARY, 4 * MIB, () -> Async.DONE).isDone()).isTrue();
  }

  @Test
  void aSmallHeapBoundsAllUsesTogetherAndShutsOutNone() {
    memory.hold(Use.READING, 4 * MIB, Async::new);
    memory.hold(Use.READING, 4 * MIB, Async::new);
    memory.hold(Use.WRITING, 4 * MIB, Async::new);
    assertThatThrownBy(() -> memory.hold(Use.WRITING, 5_000, MemoryTest::never))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void smallCallsFitTheHeapAndClaimsLeaveRoomForOwners() {
    List<Async<Done>> claims = fill(Work.CLAIM);
    List<Async<Done>> owners = fill(Work.OWNER);
    assertThat(owners).hasSizeGreaterThan(claims.size() / 3);
    assertThat(memory.passingBytes()).isLessThan(HEAP / 8);

    claims.forEach(call -> call.complete(Done.DONE));
    owners.forEach(call -> call.complete(Done.DONE));
    assertThat(memory.passingBytes()).isZero();
  }

  @Test
  void looksLeaveAThirdOfTheRoomForStatesToSaves() {
    fill(Use.AWAITING_STANDBY);
    memory.hold(Use.SHOWING, 4 * MIB, Async::new);

    assertThat(fill(Use.WRITING)).isGreaterThan(3L * MIB);
  }

  private long fill(Use use) {
    long before = memory.statesBytes();
    assertThatThrownBy(
            () -> {
              while (true) {
                memory.hold(use, 64 << 10, Async::new);
              }
            })
        .isInstanceOf(Refusal.class);
    return memory.statesBytes() - before;
  }

  private List<Async<Done>> fill(Work kind) {
    var calls = new ArrayList<Async<Done>>();
    try {
      while (true) {
        calls.add(memory.open(kind, Use.WRITING, 3_000, Async::new));
      }
    } catch (Refusal full) {
      assertThat(full.code()).isEqualTo(ErrorCode.OVERLOADED);
      return calls;
    }
  }

  private static Async<Done> never() {
    throw new AssertionError("started");
  }
}
