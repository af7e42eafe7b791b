package io.tenure.core.record;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyLocksTest {
  /** All have one hash code. */
  private static final List<ByteString> TWINS =
      Stream.of("AaAa", "AaBB", "BBAa", "BBBB").map(ByteString::copyFromUtf8).toList();

  private final Queue<Runnable> soon = new ArrayDeque<>();
  private final KeyLocks locks = new KeyLocks(new OnlySoon(soon));

  @Test
  void aKeyIsTakenExactlyWhileItIsHeldWhateverSharesItsHash() {
    assertThat(TWINS.stream().map(ByteString::hashCode).distinct()).hasSize(1);
    int[] spaces = {locks.newSpace(), locks.newSpace()};
    Map<List<Object>, KeyLocks.Lock> held = new HashMap<>();
    var random = new Random(1);

    for (int step = 0; step < 2_000; step++) {
      int space = spaces[random.nextInt(spaces.length)];
      ByteString key = TWINS.get(random.nextInt(TWINS.size()));
      KeyLocks.Lock expected = held.remove(List.of(space, key));
      KeyLocks.Lock taken = locks.tryLock(space, key);
      if (expected == null) {
        held.put(List.of(space, key), requireNonNull(taken));
      } else {
        assertThat(taken).isNull();
        assertThat(locks.held(space, key)).isSameAs(expected);
        expected.release();
      }
    }
  }

  @Test
  void theLockGoesToThoseWhoWaitInOrderAndNoNewcomerSlipsIn() {
    ByteString key = TWINS.getFirst();
    KeyLocks.Lock lock = requireNonNull(locks.tryLock(0, key));
    var ran = new ArrayList<String>();
    lock.join(() -> ran.add("first"));
    lock.join(() -> ran.add("second"));

    for (int waiter = 0; waiter < 2; waiter++) {
      lock.release();
      assertThat(locks.tryLock(0, key)).isNull();
      soon.remove().run();
    }
    lock.release();

    assertThat(ran).containsExactly("first", "second");
    assertThat(locks.tryLock(0, key)).isNotNull();
  }

  private record OnlySoon(Queue<Runnable> tasks) implements Scheduler {
    @Override
    public long nowNanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public Timer after(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void soon(Runnable task) {
      tasks.add(task);
    }
  }
}
