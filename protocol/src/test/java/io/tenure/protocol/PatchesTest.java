package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.protocol.wire.Patch;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PatchesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anyEditsGiveASmallPatchThatMakesTheNextState() {
    for (int round = 0; round < 2000; round++) {
      ByteString base = noise(random.nextInt(8000, 17_000), 1 << (round % 9));
      ByteString next = edited(base, round % 12);
      Patch patch = Patches.between(base, next).orElseThrow();

      assertThat(patch.getOps().size()).isLessThan(1500);
      assertThat(Patches.apply(base, patch, next.size()).orElseThrow().equals(next)).isTrue();
    }
  }

  @Test
  void partsThatChangePlacesAreCopied() {
    ByteString base = noise(Limits.STATE_BYTES, 256);
    ByteString next = base.substring(1_000_003).concat(base.substring(0, 1_000_003));
    Patch patch = Patches.between(base, next).orElseThrow();

    assertThat(patch.getSerializedSize()).isLessThan(50);
    assertThat(Patches.apply(base, patch, next.size()).orElseThrow().equals(next)).isTrue();
  }

  @Test
  void smallOrUnlikeStatesGoWhole() {
    ByteString small = noise(Patches.LEAST_STATE_BYTES - 1, 256);
    assertThat(Patches.between(small, small)).isEmpty();
    assertThat(Patches.between(noise(4096, 256), noise(4096, 256))).isEmpty();
    ByteString base = noise(200_000, 256);
    assertThat(Patches.between(base, base.substring(0, 90_000).concat(noise(110_000, 256))))
        .isEmpty();
  }

  @Test
  void aPatchFitsNoOtherBaseAndNoLowerLimit() {
    ByteString base = noise(10_000, 256);
    Patch patch = Patches.between(base, edited(base, 3)).orElseThrow();

    assertThat(Patches.apply(noise(10_000, 256), patch, Limits.STATE_BYTES)).isEmpty();
    assertThat(Patches.apply(ByteString.EMPTY, patch, Limits.STATE_BYTES)).isEmpty();
    assertThat(Patches.apply(base, patch, patch.getLength() - 1)).isEmpty();
  }

  @Test
  void aDamagedPatchIsRefusedOrHarmlessAndAllocatesNoMoreThanTheLimit() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int limit = 12_000;
    ByteString base = noise(10_000, 256);
    ByteString next = edited(base, 5);
    Patch good = Patches.between(base, next).orElseThrow();
    Patches.apply(base, good.toBuilder().setOps(ByteString.copyFrom(new byte[1])).build(), limit);
    for (int round = 0; round < 50_000; round++) {
      byte[] ops = good.getOps().toByteArray();
      for (int i = random.nextInt(ops.length), end = i + round % 12; i < end; i++) {
        ops[i % ops.length] = (byte) (random.nextInt(256) | ((round % 2) << 7));
      }
      Patch bad =
          good.toBuilder()
              .setOps(ByteString.copyFrom(ops, 0, ops.length - (round % 7 == 0 ? round % 50 : 0)))
              .setLength(round % 5 == 0 ? random.nextInt() >> (round % 24) : good.getLength())
              .build();

      long before = thread.getCurrentThreadAllocatedBytes();
      ByteString result = Patches.apply(base, bad, limit).orElse(next);
      assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(limit + (256 << 10));
      assertThat(result.equals(next)).isTrue();
    }
  }

  private ByteString edited(ByteString base, int edits) {
    ByteString next = base;
    for (int edit = 0; edit < edits; edit++) {
      int at = random.nextInt(next.size() + 1);
      ByteString rest = next.substring(Math.min(next.size(), at + random.nextInt(60)));
      next = next.substring(0, at).concat(noise(random.nextInt(60), 256)).concat(rest);
    }
    return next;
  }

  private ByteString noise(int size, int letters) {
    var bytes = new byte[size];
    for (int i = 0; i < size; i++) {
      bytes[i] = (byte) random.nextInt(letters);
    }
    return ByteString.copyFrom(bytes);
  }
}
