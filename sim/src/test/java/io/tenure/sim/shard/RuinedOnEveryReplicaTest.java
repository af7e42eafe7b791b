package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every member restarts, and some find one frame ruined that the ledger cannot stand in for. */
class RuinedOnEveryReplicaTest extends OnSpareHosts {
  // Offsets in a segment's header, and in a frame's.
  private static final int NUMBER = 4;
  private static final int SALT = 12;
  private static final int TAG = 4;
  private static final int REPLICA = 8;
  private static final int OP = 54;

  enum Hit {
    LATEST_METADATA(6),
    CHECKPOINT(12),
    UNCOMMITTED_CHANGE(1);

    private final int op;

    Hit(int op) {
      this.op = op;
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneSoundReplicaKeepsTheShard(Hit hit) throws TimeoutException {
    assertASoundRecordIsServedAfter(hit, List.of(a, b));
  }

  @Test
  @ExpectedToFail(
      value = "ruined-frame-loses-shard: a replica has one copy of its latest metadata",
      withExceptions = TimeoutException.class)
  void ruinedMetadataCostsNoRecord() throws TimeoutException {
    assertASoundRecordIsServedAfter(Hit.LATEST_METADATA, List.of(a, b, c));
  }

  @Test
  @ExpectedToFail(
      value = "ruined-frame-loses-shard: nothing else lists a checkpoint's rows",
      withExceptions = TimeoutException.class)
  void aRuinedPartOfACheckpointCostsNoLaterRecord() throws TimeoutException {
    assertASoundRecordIsServedAfter(Hit.CHECKPOINT, List.of(a, b, c));
  }

  @Test
  @ExpectedToFail(
      value = "ruined-frame-loses-shard: a tail cannot hold an entry with no key",
      withExceptions = TimeoutException.class)
  void aRuinedChangeThatHasNotCommittedCostsNoOtherRecord() throws TimeoutException {
    assertASoundRecordIsServedAfter(Hit.UNCOMMITTED_CHANGE, List.of(a, b, c));
  }

  private void assertASoundRecordIsServedAfter(Hit hit, List<String> unlucky)
      throws TimeoutException {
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

    if (!cluster.world.runWithin(ofSeconds(30), () -> cluster.primary(SHARD) != null)) {
      assertThat(cluster.world.probe("store_replica_lost")).isEqualTo(members.size());
      throw new TimeoutException("every replica was dropped");
    }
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
    ByteString last = null;
    long newest = 0;
    for (String name : disk.list().stream().filter(each -> each.startsWith("log-")).toList()) {
      ByteString contents = disk.contents(name);
      ByteBuffer in = contents.asReadOnlyByteBuffer();
      for (int at = 0; at + OP < in.limit() && in.getLong(NUMBER) >= newest; at++) {
        if (in.getInt(at + TAG) == in.getInt(SALT) + at
            && in.getLong(at + REPLICA) == SHARD.packed()
            && in.get(at + OP) == hit.op) {
          newest = in.getLong(NUMBER);
          last = contents.substring(at, at + OP);
        }
      }
    }
    assertThat(last).as("such a frame").isNotNull();
    if (hit == Hit.CHECKPOINT) {
      // It is its segment's last write, whose parity stays.
      disk.ruin(last);
    } else {
      disk.corrupt(last);
    }
  }
}
