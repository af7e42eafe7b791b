package io.tenure.sim.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.wire.ObjectClass;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One host's heap has room for the directory and three classes. */
final class ManyClassesTest {
  private static final int SHARDS = 128;

  private final Rig rig = Rig.of(3, 3, SHARDS, Rig.BY_RACK);

  ManyClassesTest() {
    restartWith(10 << 20);
  }

  @Test
  void classesThatWouldNotFitTheSmallestHeapAreRefused() {
    List<String> remarks = rig.ask(layout -> layout.checkRules(added(2)));
    assertThat(remarks).isEmpty();
    assertThatThrownBy(() -> rig.ask(layout -> layout.checkRules(added(3))))
        .hasMessageContainingAll("too many classes for use", "h3 has room", "-Xmx");
  }

  @Test
  void classesThatComeUnreviewedWaitForALargerHeap() {
    apply(4);
    assertThat(rig.shards().size()).isEqualTo(3 * SHARDS);
    assertThat(rig.status().classes().getLast().reasons())
        .singleElement()
        .asString()
        .contains("-Xmx");

    restartWith(64 << 20);
    assertThat(rig.status().classes()).extracting(ClassStatus::shards).containsOnly(SHARDS);
  }

  @Test
  void classesThatAreOpenAlreadyDoNotOverfillAHeap() {
    var small = rig.host("h3");
    assertThat(small.reachableBytes()).isLessThan(small.heapBytes());
    restartWith(1 << 30);
    apply(60);
    assertThat(rig.shards().size()).isEqualTo(61 * SHARDS);

    Throwable refusal = catchThrowable(() -> restartWith(10 << 20));

    assertThat(refusal).hasMessageContaining("do not fit a heap of 10 MiB");
    long namedMib = namedMib(refusal);
    assertThat(namedMib).isLessThan(256);
    restartWith(namedMib << 20);
    assertThat(small.reachableBytes()).isLessThan(small.heapBytes());
  }

  @Test
  void norDoThoseThatTheHostHoldsNoShardOf() {
    Rig wide = Rig.of(3, 3, 2 * SHARDS, Rig.BY_RACK);
    List<ClassSpec> elsewhere =
        added(60).stream()
            .map(each -> new ClassSpec(each.getName(), 1, false, List.of("host != h3")))
            .toList();
    wide.group.change(wide.cluster, new ConfigChange.ApplyClasses(elsewhere));
    wide.world.runFor(Duration.ofSeconds(5));
    var small = wide.host("h3");
    small.heap(10 << 20);

    Throwable refusal =
        catchThrowable(
            () -> {
              small.restart();
              wide.world.runFor(Duration.ofSeconds(5));
            });

    assertThat(refusal).hasMessageContaining("do not fit a heap of 10 MiB");
    small.heap(namedMib(refusal) << 20);
    small.restart();
    wide.world.runFor(Duration.ofSeconds(5));
    assertThat(small.reachableBytes()).isLessThan(small.heapBytes());
  }

  private static long namedMib(Throwable refusal) {
    return Long.parseLong(refusal.toString().replaceAll("(?s).*-Xmx|m, or more.*", ""));
  }

  private void apply(int count) {
    List<ClassSpec> specs =
        added(count).stream()
            .map(each -> new ClassSpec(each.getName(), 3, false, List.of()))
            .toList();
    rig.group.change(rig.cluster, new ConfigChange.ApplyClasses(specs));
    rig.world.runFor(Duration.ofSeconds(5));
  }

  private void restartWith(long heapBytes) {
    rig.host("h3").heap(heapBytes);
    rig.host("h3").restart();
    rig.world.runFor(Duration.ofSeconds(5));
  }

  private static List<ObjectClass> added(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            n -> ObjectClass.newBuilder().setTable(2 + n).setName("c" + n).setReplicas(3).build())
        .toList();
  }
}
