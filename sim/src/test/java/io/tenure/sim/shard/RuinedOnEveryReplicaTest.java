package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.store.LogBytes;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every member restarts, and some find one frame ruined that the ledger cannot stand in for. */
class RuinedOnEveryReplicaTest extends OnSpareHosts {
  enum Hit {
    LATEST_METADATA(LogBytes.META),
    CHECKPOINT(LogBytes.ROWS),
    UNCOMMITTED_CHANGE(LogBytes.APPEND);

    private final int op;

    Hit(int op) {
      this.op = op;
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneSoundReplicaKeepsTheShard(Hit hit) {
    assertASoundRecordIsServedAfter(hit, List.of(a, b));
  }

  @Test
  void ruinedMetadataCostsNoRecord() {
    assertASoundRecordIsServedAfter(Hit.LATEST_METADATA, List.of(a, b, c));
  }

  @Test
  void aRuinedPartOfACheckpointCostsNoLaterRecord() {
    assertASoundRecordIsServedAfter(Hit.CHECKPOINT, List.of(a, b, c));
    assertThat(cluster.read("early")).isEqualTo("replaced");
  }

  @Test
  void aRuinedChangeThatHasNotCommittedCostsNoOtherRecord() {
    assertASoundRecordIsServedAfter(Hit.UNCOMMITTED_CHANGE, List.of(a, b, c));
    assertThat(cluster.read("other")).isEqualTo("never acknowledged");
  }

  @Test
  void aBadSectorOverAnOlderSegmentsHeaderCostsNoShard() {
    spoilAnOlderSegment(0, 512);
    cluster.world.runUntil(() -> cluster.primary(SHARD) != null);
    assertThat(cluster.read("sound")).isEqualTo("kept");
  }

  /** Frames together with their echoes. */
  @ParameterizedTest
  @CsvSource({"0, 32000", "64, 32000"})
  void damagePastMendingOnEveryDiskIsReportedAsALoss(int from, int length) {
    spoilAnOlderSegment(from, length);

    assertThat(cluster.world.runWithin(ofSeconds(30), () -> cluster.primary(SHARD) != null))
        .isFalse();
    assertThat(cluster.leader().control.unavailable())
        .anyMatch(outage -> outage.shard().equals(SHARD) && outage.lost());
  }

  private void spoilAnOlderSegment(int from, int length) {
    List<String> members = List.of(a, b, c);
    cluster.save("early", "x".repeat(30_000));
    members.forEach(name -> cluster.machine(name).restart());
    cluster.save("sound", "kept");
    members.forEach(name -> cluster.machine(name).powerOff());
    for (String name : members) {
      cluster.machine(name).disk().spoil("log-1", from, length, SimDisk.Spoiling.GARBLED);
      cluster.machine(name).start();
    }
  }

  private void assertASoundRecordIsServedAfter(Hit hit, List<String> unlucky) {
    List<String> members = List.of(a, b, c);
    if (hit == Hit.CHECKPOINT) {
      compact(members);
    }
    cluster.save("sound", "kept");
    SimNetwork.Fault unanswered = cluster.drop(ShardBatchAck.class, a);
    if (hit == Hit.UNCOMMITTED_CHANGE) {
      cluster.startSave("other", "never acknowledged").whenDone(_ -> {}, _ -> {});
    } else {
      unanswered.heal();
    }
    // The log rests, so that no parity covers the frame.
    cluster.world.runFor(ofSeconds(3));
    members.forEach(name -> cluster.machine(name).powerOff());
    unanswered.heal();
    unlucky.forEach(name -> ruinLast(cluster.machine(name).disk(), hit));
    members.forEach(name -> cluster.machine(name).start());

    assertThat(cluster.world.runWithin(ofSeconds(30), () -> cluster.primary(SHARD) != null))
        .isTrue();
    assertThat(cluster.world.probe("store_frames_restored")).isEqualTo(unlucky.size());
    assertThat(cluster.read("sound")).isEqualTo("kept");
  }

  /** A store that finds damage compacts, here for a state that the next save replaces. */
  private void compact(List<String> members) {
    cluster.save("early", "a state that rots");
    members.forEach(name -> cluster.machine(name).disk().flip(bytes("a state that rots")));
    cluster.world.runFor(ofSeconds(70));
    cluster.save("early", "replaced");
    cluster.until(() -> cluster.world.probe("store_swept") >= members.size());
  }

  /** With the marks' copy of it, if it is in the log's last page. */
  private static void ruinLast(SimDisk disk, Hit hit) {
    ByteString last = LogBytes.frames(disk, SHARD.packed(), hit.op).getLast().header();
    if (hit == Hit.CHECKPOINT) {
      // It is its segment's last write, whose parity stays.
      disk.ruin(last);
    } else {
      disk.corrupt(last);
    }
  }
}
