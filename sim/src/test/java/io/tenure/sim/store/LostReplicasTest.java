package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A rebuild must hear of every replica that damage has cost, even one that left no trace. */
class LostReplicasTest {
  private final AtomicInteger notes = new AtomicInteger();

  @Test
  void noneGoesUnnoted() {
    int losses = 0;
    int unnoted = 0;
    for (int seed = 0; seed < 600; seed++) {
      var rig = new Rig(seed, 16L << 20);
      int replicas = 1 + seed % 4;
      for (int id = 1; id <= replicas; id++) {
        for (int left = 1 + rig.random.nextInt(1 << rig.random.nextInt(10)); left > 0; left--) {
          rig.put(id, left % 5, rig.random.nextInt(10_000));
          rig.sync();
        }
      }
      rig.machine.kill();
      SimDisk disk = rig.machine.disk();
      List<String> files =
          disk.list().stream()
              .filter(name -> name.startsWith("log-") && !disk.contents(name).isEmpty())
              .toList();
      String file = files.get(rig.random.nextInt(files.size()));
      int size = disk.contents(file).size();
      int from = List.of(0, 64, rig.random.nextInt(size)).get(seed % 3);
      disk.spoil(file, from, 1 + rig.random.nextInt(size - from), SimDisk.Spoiling.GARBLED);
      notes.set(0);
      rig.noteLoss =
          () -> {
            notes.incrementAndGet();
            return Async.DONE;
          };
      rig.machine.start();

      if (rig.store().replicas().size() < replicas) {
        losses++;
        assertThat(notes).as("seed %d", seed).hasValue(1);
      }
      unnoted += 1 - notes.get();
    }
    assertThat(losses).isGreaterThan(100);
    assertThat(unnoted).isGreaterThan(50);
  }

  /** No frame is damaged then, and replay meets no gap. */
  @Test
  void norDoesOneWhoseFileBeganTheLogAndIsMissing() {
    var rig = new Rig(1, 1L << 30);
    rig.put(1, 1, 50_000);
    rig.sync();
    rig.restart();
    rig.put(2, 1, 50_000);
    rig.sync();
    rig.machine.kill();
    rig.machine.disk().wipe(name -> name.equals("log-1") || name.startsWith("mark-"));
    rig.noteLoss =
        () -> {
          notes.incrementAndGet();
          return Async.DONE;
        };
    rig.machine.start();

    assertThat(rig.store().replicas()).noneMatch(replica -> replica.id() == 1);
    assertThat(notes).hasValue(1);
  }

  @Test
  void aCrashBeforeTheNoteHasSyncedFindsTheLossAgain() {
    var rig = new Rig(1, 1L << 30);
    rig.put(1, 1, 50_000);
    rig.sync();
    rig.restart();
    rig.put(2, 1, 50_000);
    rig.rest();
    rig.machine.disk().spoil("log-1", 0, 512, SimDisk.Spoiling.GARBLED);
    // The header's copy.
    rig.machine.disk().spoil("log-2", 64, 100, SimDisk.Spoiling.GARBLED);
    rig.noteLoss =
        () -> {
          notes.incrementAndGet();
          return new Async<>();
        };
    rig.restart();
    // Damage begins a compaction, after which replay would start past it.
    rig.world.runFor(Duration.ofSeconds(10));
    rig.restart();

    assertThat(notes).hasValue(2);
  }
}
