package io.tenure.sim.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.DirectorySlots;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Ids;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Decided names are folded into pages. Each was first given the home 1, and rivals propose 2. */
class PackingTest {
  private static final int ROUND_SECONDS = 25;

  /** Of one slot, and unlike enough to fill several pages. */
  private static final List<String> NAMES = inOneSlot("", 600);

  @Test
  void decidedNamesTakeFewRecordsAndKeepTheirHomes() {
    var rig = new Rig("abc", "");
    decide(rig, NAMES);

    rig.run(ROUND_SECONDS);

    assertThat(rig.records("b")).hasSizeBetween(3, NAMES.size() / 40);
    assertThat(homes(rig, "b", NAMES)).containsOnly(1);
    assertThat(homes(rig, "b", inOneSlot("new", 50))).containsOnly(2);
  }

  @Test
  void rowsAreFoldedOnlyOnceTheWholeGroupCanReadPages() {
    var rig = new Rig(1, "abc", "", Release.V0_4_1);
    decide(rig, NAMES);
    rig.host("a").install(Release.CURRENT);
    rig.host("a").restart();
    rig.run(2 * ROUND_SECONDS);
    assertThat(rig.records("a")).hasSameSizeAs(NAMES);

    rig.upgrade();
    rig.run(2 * ROUND_SECONDS);

    assertThat(rig.records("a")).hasSizeLessThan(NAMES.size() / 40);
    assertThat(homes(rig, "a", NAMES)).containsOnly(1);
  }

  @Test
  void powerCutsDuringFoldsAndSplitsLoseNoName() {
    var rig = new Rig("a", "");
    var decided = new ArrayList<String>();
    for (int cut = 0; cut < 30; cut++) {
      List<String> more = inOneSlot(cut + "/", 60, "x".repeat(150));
      decide(rig, more);
      decided.addAll(more);
      rig.host("a").restart();
      // The first round of folding is now the next thing that the host writes.
      rig.world.runFor(Duration.ofMillis(19_990));
      rig.host("a")
          .disk()
          .onNextWrite(() -> rig.world.after(Duration.ofNanos(1), rig.host("a")::powerOff));
      rig.run(1);
      rig.host("a").powerOff();
      rig.host("a").start();
      rig.run(3);
      assertThat(homes(rig, "a", decided)).containsOnly(1);
    }
    assertThat(rig.records("a")).anyMatch(key -> key.id().equals("#3"));
  }

  @Test
  void aNewcomerIsGivenPagesWithTheirHintsAndMarks() {
    var rig = new Rig("a", "b");
    decide(rig, NAMES);
    String id = NAMES.getFirst().substring(2);
    call(rig, "a", () -> rig.host("a").get().objects().directory().noteErasure(1, id, 0, 77));
    rig.host("a")
        .submit(
            () ->
                rig.host("a")
                    .get()
                    .objects()
                    .directory()
                    .raiseHint(NAMES.getLast(), 5, 9, Priority.FOREGROUND));
    rig.run(ROUND_SECONDS);
    var stalled = rig.drop(Rig.Call::isShipped);
    rig.add("a", "b");
    rig.retire("b", "a");
    rig.run(ROUND_SECONDS);

    stalled.heal();
    rig.awaitRest("b");
    rig.host("a").powerOff();

    assertThat(rig.records("b")).hasSizeLessThan(NAMES.size() / 40);
    var directory = rig.host("b").get().objects().directory();
    assertThat(call(rig, "b", () -> directory.erasedMs(1, id, 0))).isEqualTo(77);
    DirectoryEntry roamer = call(rig, "b", () -> directory.hint(NAMES.getLast()));
    assertThat(roamer.getHintSeat()).isEqualTo(5);
    assertThat(homes(rig, "b", NAMES)).containsOnly(1);
  }

  /** The shipper's scan stands still for lack of answers, while rows ahead of it are folded. */
  @Test
  void namesThatAreFoldedWhileTheyAreShippedAllArrive() {
    var rig = new Rig("a", "b");
    List<String> names = IntStream.range(0, 12_000).mapToObj(n -> "1/n" + n).toList();
    decide(rig, names);
    assertThat(rig.records("a")).hasSameSizeAs(names);
    var slow = rig.hold(Rig.Call::isShipped);
    rig.add("a", "b");
    rig.retire("b", "a");
    rig.run(ROUND_SECONDS);
    assertThat(rig.records("a")).hasSizeLessThan(100);

    slow.heal();
    rig.awaitRest("b");

    assertThat(rig.entries("b")).isEqualTo(names.size());
  }

  @Test
  void aDamagedPageRefusesItsRangeAndCallsNoNameNew() {
    var rig = new Rig("a", "");
    decide(rig, NAMES);
    rig.run(ROUND_SECONDS);
    Key page =
        rig.records("a").stream().filter(key -> key.id().equals("#1")).findAny().orElseThrow();

    rig.host("a").disk().corrupt(page.bytes());

    assertThat(homes(rig, "a", NAMES)).containsOnly(1, -1);
  }

  @Test
  void aDamagedIndexRefusesEveryName() {
    var rig = new Rig("a", "");
    decide(rig, NAMES);
    rig.run(ROUND_SECONDS);
    Key index =
        rig.records("a").stream().filter(key -> key.id().equals("#")).findAny().orElseThrow();
    var primary = rig.host("a").get().loop().shards().primaries().iterator().next();
    ByteString body = primary.body(index.bytes(), Permit.WITHIN_STEP);

    rig.host("a").disk().corrupt(body);

    assertThat(homes(rig, "a", NAMES)).containsOnly(-1);
  }

  private static List<String> inOneSlot(String salt, int count) {
    return inOneSlot(salt, count, "");
  }

  private static List<String> inOneSlot(String salt, int count, String padding) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(
            n -> "1/" + UUID.nameUUIDFromBytes(ByteString.copyFromUtf8(salt + n).toByteArray()))
        .map(name -> name + padding)
        .filter(name -> Ids.hash(name) % DirectorySlots.COUNT == 3)
        .limit(count)
        .toList();
  }

  private static void decide(Rig rig, List<String> names) {
    for (int at = 0; at < names.size(); at += 500) {
      List<String> some = names.subList(at, Math.min(names.size(), at + 500));
      rig.world.await(Async.all(some.stream().map(name -> rig.resolve("a", name, 1)).toList()));
    }
    rig.world.runFor(Rig.ROUND_TRIP);
  }

  /** What a rival is told, and -1 if it is refused. */
  private static List<Integer> homes(Rig rig, String cluster, List<String> names) {
    return rig.world.await(
        Async.all(
            names.stream()
                .map(name -> rig.resolve(cluster, name, 2).recover(_ -> Async.of(-1)))
                .toList()));
  }

  private static <T> T call(Rig rig, String cluster, Supplier<Async<T>> call) {
    var result = new Async<T>();
    rig.host(cluster).submit(() -> Async.attempt(call).forwardTo(result));
    return rig.world.await(result);
  }
}
