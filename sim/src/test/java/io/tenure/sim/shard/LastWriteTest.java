package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.CommitReceipts;
import io.tenure.core.work.Permit;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad bytes in the last write before a crash, which may or may not have been acknowledged. */
class LastWriteTest extends OnSpareHosts {
  private static final String LAST = "the last change";
  private static final String LOG = "log-1";
  private static final String REFUSED = "refused";

  /** Takes what is before it out of what the mark has a copy of. */
  private static final String FILLER = "x".repeat(16_384);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatIsDamagedOnEveryMemberIsKept(boolean inItsHead) {
    cluster.save("k", "one");
    if (inItsHead) {
      cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes(LAST))));
    } else {
      cluster.save("k", LAST);
    }
    for (String name : List.of(a, b, c)) {
      cluster.machine(name).powerOff();
      cluster.machine(name).disk().flip(bytes(LAST));
    }
    List.of(a, b, c).forEach(name -> cluster.machine(name).start());

    assertThat(cluster.read("k")).isEqualTo(inItsHead ? "one" : LAST);
    if (inItsHead) {
      assertThat(cluster.primary().head(bytes("k"))).isEqualTo(bytes(LAST));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, mark-0", "1, mark-1", "1, mark-0 mark-1",
    "3, mark-0", "3, mark-1", "3, mark-0 mark-1"
  })
  void norIsItUndoneIfItsMarksAreDamagedToo(int replicas, String marks) {
    if (replicas == 1) {
      standAlone();
    }
    cluster.save("other", "sound");
    cluster.save("k", "one");
    cluster.save("k", LAST + FILLER);
    List<String> members = List.of(a, b, c).subList(0, replicas);
    for (String name : members) {
      killAndDamage(name);
      for (String file : List.of(marks.split(" "))) {
        cluster.machine(name).disk().spoil(file, 0, 4096, SimDisk.Spoiling.GARBLED);
      }
    }
    members.forEach(name -> cluster.machine(name).start());

    assertThat(cluster.read("other")).isEqualTo("sound");
    assertThatThrownBy(() -> cluster.primary().body(bytes("k"), Permit.WITHIN_STEP))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void norIfItIsZeroedWholeAndBothMarksAreDestroyed() {
    cluster.save("k", "one");
    cluster.world.runFor(Duration.ofSeconds(4));
    List<String> members = List.of(a, b, c);
    var before = new HashMap<String, ByteString>();
    members.forEach(name -> before.put(name, cluster.machine(name).disk().contents(LOG)));
    cluster.save("k", LAST);
    // The voters too, since one that stays up remembers a later commit.
    cluster.machines.values().forEach(Machine::powerOff);
    for (String name : members) {
      SimDisk disk = cluster.machine(name).disk();
      ByteString log = disk.contents(LOG);
      assertThat(log.toStringUtf8()).contains(LAST);
      int from = Arrays.mismatch(before.get(name).toByteArray(), log.toByteArray());
      disk.spoil(LOG, from, log.size(), SimDisk.Spoiling.ZEROED);
      List.of("mark-0", "mark-1")
          .forEach(mark -> disk.spoil(mark, 0, 4096, SimDisk.Spoiling.GARBLED));
    }
    cluster.machines.values().forEach(Machine::start);
    cluster.world.runFor(Duration.ofSeconds(12));

    assertThat(shown("k")).isIn(LAST, REFUSED);
  }

  @Test
  void aLoneReplicaRefusesADamagedWriteAndServesTheRest() {
    standAlone();
    cluster.save("other", "sound");
    cluster.save("k", LAST + FILLER);
    killAndDamage(a);
    cluster.machine(a).start();

    assertThat(cluster.read("other")).isEqualTo("sound");
    assertThatThrownBy(() -> cluster.primary().body(bytes("k"), Permit.WITHIN_STEP))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aLoneReplicaDoesNotForgetADamagedGrant() {
    standAlone();
    cluster.world.await(
        cluster.primary().commit(new Change.Amend(bytes("k"), bytes(LAST + FILLER))));
    killAndDamage(a);
    cluster.machine(a).start();

    assertNotServed();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void twoDisksInDoubtWaitForTheThird(boolean restartedAgain, boolean unmarked) {
    cluster.save("k", "one");
    saveAndDamageOnTwoOfThree(unmarked);
    for (String name : List.of(a, b)) {
      cluster.machine(name).start();
      if (restartedAgain) {
        cluster.world.runFor(Duration.ofSeconds(3));
        cluster.machine(name).restart();
      }
    }
    assertNotServed();
    assertThat(cluster.world.probe("store_replica_lost")).isEqualTo(unmarked ? 0 : 2);

    cluster.machine(c).start();
    assertThat(cluster.read("k")).isEqualTo(LAST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDoubtEndsWithTheNextTerm(boolean unmarked) {
    saveAndDamageOnTwoOfThree(unmarked);
    List.of(a, b, c).forEach(name -> cluster.machine(name).start());
    cluster.settle();

    List.of(a, b, c).forEach(name -> cluster.machine(name).kill());
    List.of(a, b).forEach(name -> cluster.machine(name).start());
    assertThat(cluster.read("k")).isEqualTo(LAST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tornWritesOnEveryDiskNeedNoOperator(boolean alone) {
    if (alone) {
      standAlone();
    }
    cluster.machines.values().forEach(machine -> machine.disk().garbleTornPages());
    // Whether a cut tears the write is up to the dice, so the eight moments are repeated until one
    // does.
    for (int cut = 0;
        cut < 8 || (cut < 64 && cluster.world.probe("store_torn_write") == 0);
        cut++) {
      cluster.save("k", "saved " + cut);
      cluster.startSave("torn", "x".repeat(20_000));
      cluster.world.runFor(Duration.ofNanos(100_000L * (1 + cut % 8)));
      cluster.machines.values().forEach(Machine::powerOff);
      cluster.machines.values().forEach(Machine::start);
      assertThat(cluster.read("k")).isEqualTo("saved " + cut);
      cluster.settle();
    }
    assertThat(cluster.world.probe("store_torn_write")).isPositive();
  }

  private String shown(String key) {
    var primary = cluster.primary(SHARD);
    try {
      return primary == null
          ? REFUSED
          : primary.body(bytes(key), Permit.WITHIN_STEP).toStringUtf8();
    } catch (Refusal _) {
      return REFUSED;
    }
  }

  private void standAlone() {
    cluster.place(a);
    cluster.settle();
    cluster.save("k", "one");
  }

  /**
   * Leaves all three down. A disk whose mark shows the loss drops the replica. If neither a mark
   * nor a voter's receipt does, the write looks torn, and only the doubt keeps it from being
   * undone.
   */
  private void saveAndDamageOnTwoOfThree(boolean unmarked) {
    var putBack = new ArrayList<Runnable>();
    if (unmarked) {
      cluster.world.runFor(Duration.ofSeconds(4));
      cluster.world.network().drop(flight -> flight.body() instanceof CommitReceipts);
      for (String name : List.of(a, b)) {
        putBack.add(remember(cluster.machine(name).disk(), "mark-0"));
        putBack.add(remember(cluster.machine(name).disk(), "mark-1"));
      }
    }
    cluster.save("k", LAST);
    cluster.machine(c).kill();
    killAndDamage(a);
    killAndDamage(b);
    putBack.forEach(Runnable::run);
  }

  /** Returns what puts the file back as it is now. */
  private static Runnable remember(SimDisk disk, String file) {
    ByteString old = disk.contents(file);
    return () -> {
      ByteString now = disk.contents(file);
      for (int at = 0; at < old.size(); at++) {
        disk.flip(file, at, old.byteAt(at) ^ now.byteAt(at));
      }
    };
  }

  private void killAndDamage(String name) {
    cluster.machine(name).kill();
    cluster.machine(name).disk().ruin(bytes(LAST));
  }

  private void assertNotServed() {
    assertThat(
            cluster.world.runWithin(Duration.ofSeconds(12), () -> cluster.primary(SHARD) != null))
        .as("served")
        .isFalse();
  }
}
