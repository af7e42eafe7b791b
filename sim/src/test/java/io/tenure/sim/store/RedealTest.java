package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Logs;
import io.tenure.core.store.Redeal;
import io.tenure.core.work.WorkScheduler;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that random calls have filled is dealt among other numbers of logs. */
class RedealTest {
  private Rig rig;
  private Map<Long, Model> models;
  private Machine<Ports> machine;
  private Consumer<Ports> program;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyRecordTombstoneAndTailSurvivesEachChangeOfCount(int seed) {
    fill(seed);
    for (int count : new int[] {3, 2, 1, 4, 1}) {
      assertThat(finish(redeal(count))).isEmpty();
      assertThat(openWhole()).isEqualTo(count);
      assertThat(machine.get().disk().bootMemory().finding(1)).isEqualTo(BootMemory.Finding.NONE);
    }
    assertThat(machine.disk().list()).noneMatch(name -> name.matches(".*loop\\d.*"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPowerCutAtAnyMomentLeavesTheOldLogsOrTheNew(int seed) {
    fill(seed);
    int count = 1;
    for (int wanted : new int[] {3, 2, 1}) {
      for (int micros = 0; count != wanted; micros += 150) {
        var _ = redeal(wanted);
        rig.world.runFor(Duration.ofNanos(1_000L * micros));
        machine.powerOff();
        int old = count;
        count = openWhole();
        assertThat(count).isIn(old, wanted);
        assertThat(micros).isLessThan(100_000);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 2, false", "3, 2, true", "1, 2, true", "2, 1, true"})
  void halfDealtLogsAreRefusedAndKeptOnceTheOldOnesAreGone(int old, int wanted, boolean countLost) {
    fill(1);
    finish(redeal(old));
    openWhole();
    machine.get().disk().syncDeletions(() -> {});
    rig.rest();
    List<String> whole =
        machine.disk().list().stream()
            .filter(name -> name.matches("(log|mark|store.reached)-.*"))
            .toList();
    var _ = redeal(wanted);
    rig.world.runUntil(
        () ->
            machine.disk().list().stream()
                .anyMatch(name -> name.startsWith("log-") && !whole.contains(name)));
    machine.kill();
    SimDisk.Snapshot beforeTheDeletion = machine.disk().snapshot();
    machine.disk().wipe(name -> whole.contains(name) || (countLost && name.equals("store.loops")));
    List<String> left = machine.disk().list();

    run(_ -> {});
    assertThatThrownBy(() -> Logs.in(machine.get().disk(), 9))
        .hasMessageContaining("put the deleted files back");
    assertThat(machine.disk().list()).isEqualTo(left);

    machine.kill();
    machine.disk().restore(beforeTheDeletion);
    assertThat(openWhole()).isEqualTo(old);
  }

  /** Release 0.5.0 did not mark the logs that it was dealing. */
  @Test
  void logsAreRefusedIfTheCountNamesOthers() {
    fill(1);
    finish(redeal(3));
    machine.kill();
    machine.disk().wipe(name -> name.endsWith("of3"));

    run(_ -> {});
    assertThatThrownBy(() -> Logs.in(machine.get().disk(), 9))
        .hasMessageContaining("its whole logs are gone")
        .hasMessageContaining("delete files/store.loops");

    machine.kill();
    machine.disk().wipe("store.loops"::equals);
    assertThat(openWhole()).isOne();
  }

  @Test
  void aFolderThatAnOlderReleaseMayYetOpenKeepsItsOneLog() {
    fill(1);
    machine.kill();
    machine.disk().wipe(name -> name.startsWith("store.past"));

    assertThat(finish(redeal(2))).contains("once every host of its cluster runs 0.5.0");
    assertThat(openWhole()).isOne();
  }

  /** As a new host does that finds an older one in its cluster. */
  @Test
  void aFolderWhoseLogsWereNeverWrittenGoesBackToOne() {
    fill(1);
    models = Map.of();
    machine.kill();
    machine.disk().wipe();
    assertThat(openWhole()).isEqualTo(9);

    assertThat(finish(redeal(1))).isEmpty();
    assertThat(openWhole()).isOne();
  }

  /** As a drained host's do. */
  @Test
  void logsThatHoldNoReplicaAreDealtToo() {
    rig = new Rig(1, 1L << 30);
    rig.put(0, 1, 300);
    rig.sync();
    rig.replica(0).drop();
    models = Map.of();
    adopt();

    assertThat(finish(redeal(2))).isEmpty();
    assertThat(openWhole()).isEqualTo(2);
  }

  @Test
  void aDiskWithoutRoomForTwoSetsKeepsTheOld() {
    fill(1);
    machine.disk().fillUntilFree(64 << 10);

    assertThat(finish(redeal(2))).contains("make room");
    assertThat(openWhole()).isOne();
  }

  @Test
  void aDamagedRecordIsLeftForTheHostToRepair() {
    rig = new Rig(1, 1L << 30);
    ByteString body = rig.put(0, 1, 300).getBody();
    rig.put(1, 1, 300);
    adopt();
    machine.kill();
    machine.disk().ruin(body);

    assertThat(finish(redeal(2))).contains("damaged");
    assertThat(Logs.in(machine.get().disk(), 9).count()).isOne();
  }

  @Test
  void aFolderThatIsPutBackToBeforeARedealShowsThat() {
    fill(1);
    machine.kill();
    SimDisk.Snapshot before = machine.disk().snapshot();
    finish(redeal(2));
    machine.kill();
    machine.disk().restore(before, _ -> true);

    assertThat(openWhole()).isOne();
    assertThat(machine.get().disk().bootMemory().finding(1)).isEqualTo(BootMemory.Finding.PUT_BACK);
  }

  private void fill(int seed) {
    rig = new Rig(seed, 1L << 30);
    var traffic = new Traffic(rig);
    IntStream.range(0, 2_000).forEach(_ -> traffic.call());
    models = traffic.models;
    adopt();
  }

  /** Moves the rig's disk to a machine that can run any program. */
  private void adopt() {
    rig.sync();
    rig.rest();
    rig.machine.kill();
    machine =
        rig.world.machine(
            "use",
            "h2",
            ports -> {
              program.accept(ports);
              return ports;
            });
    machine.disk().restore(rig.machine.disk().snapshot());
    run(ports -> Logs.allowRedeal(ports.disk()));
    rig.rest();
  }

  private void run(Consumer<Ports> next) {
    program = next;
    machine.restart();
  }

  private Async<Done> redeal(int count) {
    var outcome = new Async<Done>();
    run(ports -> Redeal.to(count, ports).forwardTo(outcome));
    return outcome;
  }

  /** Gives the reason for a refusal. */
  private String finish(Async<Done> redeal) {
    rig.world.runUntil(redeal::isDone);
    return redeal.succeeded() ? "" : redeal.refusal().reason();
  }

  /** Opens the folder as a host does, and gives its count. */
  private int openWhole() {
    var found = new TreeMap<Long, Model>();
    var count = new int[1];
    run(
        ports -> {
          Logs logs = Logs.in(ports.disk(), 9);
          logs.tidy(ports.disk());
          count[0] = logs.count();
          for (int loop = 0; loop < logs.count(); loop++) {
            var work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
            new LogStore(ports, work, RedealTest::lost, logs, loop)
                .replicas()
                .forEach(each -> assertThat(found.put(each.id(), Model.of(each))).isNull());
          }
        });
    models.forEach(
        (id, model) -> assertThat(model.explains(found.getOrDefault(id, Model.EMPTY))).isTrue());
    rig.rest();
    return count[0];
  }

  private static Async<Done> lost() {
    throw new AssertionError("a log seems to have lost replicas");
  }
}
