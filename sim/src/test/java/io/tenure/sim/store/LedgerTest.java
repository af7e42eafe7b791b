package io.tenure.sim.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import io.tenure.sim.world.SimDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A frame that replay cannot read costs its record, where the log says elsewhere what it was. */
class LedgerTest {
  private final Rig rig = new Rig(1, 1L << 30);
  private final SimDisk disk = rig.machine.disk();
  private final ShardEntry sound = rig.put(1, 1, 100);

  @ParameterizedTest
  @EnumSource(names = {"PUT", "HEAD", "TOMBSTONE"})
  void theRecordBeforeARuinedChangeIsNotServed(Kind kind) {
    rig.put(1, 7, 100);
    ShardEntry hit = rig.commit(1, kind, 7, 100);
    rig.put(2, 1, 5_000);
    rig.rest();
    disk.corrupt("log-1", disk.contents("log-1").toString(ISO_8859_1).lastIndexOf("key-7"));

    for (int life = 0; life < 3; life++) {
      rig.restart();
      assertOnlyThisIsDamaged(hit);
      assertThat(Store.isKeyOf(rig.replica(1).ruins().getFirst(), hit.getKey())).isTrue();
      if (kind == Kind.TOMBSTONE) {
        assertThat(rig.replica(1).head(hit.getKey())).isNull();
      } else {
        assertThatThrownBy(() -> rig.replica(1).head(hit.getKey())).isInstanceOf(Refusal.class);
      }
      rig.world.runFor(Duration.ofMillis(100L << (4 * life)));
    }
  }

  @Test
  void norIsTheOneBeforeARuinedCopy() {
    rig.put(1, 7, 100);
    rig.replica(1).reset(ByteString.EMPTY, 5, 5);
    ShardEntry hit = rig.entry(Kind.PUT, 4, Rig.key(7), 5_000);
    rig.replica(1).merge(hit);
    rig.rest();
    rig.corrupt(hit.getHead());
    rig.restart();
    assertOnlyThisIsDamaged(hit);

    rig.replica(1).merge(hit);
    assertThat(rig.replica(1).body(hit.getKey())).isEqualTo(hit.getBody());
  }

  @Test
  void aWholePageThatIsLostRightAfterASyncCostsOnlyItsRecords() {
    rig.put(1, 2, 5_000);
    ShardEntry hit = rig.put(1, 7, 100);
    rig.replica(1).setMeta(Rig.key(1));
    rig.sync();
    rig.put(2, 1, 10);
    rig.put(1, 3, 0);
    rig.put(1, 3, 20_000);
    rig.replica(1).setMeta(Rig.key(2));
    rig.put(1, 2, 10);
    rig.put(1, 3, 10);
    rig.sync();
    disk.spoil("log-1", 4096, 4096, SimDisk.Spoiling.ZEROED);
    rig.restart();

    assertOnlyThisIsDamaged(hit);
    assertThat(rig.replica(1).meta()).isEqualTo(Rig.key(2));
  }

  @Test
  void theLastPageBeforeACrashIsListedAfterIt() {
    ShardEntry hit = rig.put(1, 7, 100);
    rig.sync();
    rig.restart();
    rig.put(1, 8, 100);
    rig.sync();
    rig.machine.kill();
    disk.corrupt("log-1", LogBytes.offsetOf(disk, "log-1", hit.getHead()));
    disk.spoil("log-1", 512, 4096, SimDisk.Spoiling.ZEROED);
    rig.restart();

    assertOnlyThisIsDamaged(hit);
  }

  @Test
  void aCommitThatNoFrameCarriedOutlastsRestartsAndGoesNoFurther() {
    Store.Replica replica = rig.replica(1);
    replica.append(rig.entry(Kind.PUT, 2, Rig.key(2), 100));
    replica.append(rig.entry(Kind.PUT, 3, Rig.key(3), 100));
    rig.rest();
    replica.commit(2);
    rig.rest();

    for (int life = 0; life < 3; life++) {
      rig.machine.restart();
      assertThat(rig.replica(1).committed()).isEqualTo(2);
      assertThat(rig.replica(1).last()).isEqualTo(3);
      rig.put(2, 1, 100);
      rig.rest();
    }
  }

  @Test
  void aCommitThatWasNotedInItsChangesOwnPageOutlastsThatPage() {
    rig.put(2, 1, 4_500);
    ShardEntry hit = rig.put(1, 7, 100);
    rig.rest();
    rig.put(2, 1, 20_000);
    rig.rest();
    disk.spoil("log-1", 4096, 4096, SimDisk.Spoiling.ZEROED);
    rig.restart();

    assertOnlyThisIsDamaged(hit);
  }

  @Test
  void aReplicaWhoseLatestMetadataIsRuinedWithItsEchoIsDropped() {
    ByteString meta = rig.bytes(20);
    rig.replica(1).setMeta(Rig.key(1));
    rig.replica(1).setMeta(meta);
    rig.put(1, 7, 5_000);
    rig.rest();
    rig.corrupt(meta);
    rig.restart();

    assertThat(rig.store().replicas()).isEmpty();
  }

  private void assertOnlyThisIsDamaged(ShardEntry hit) {
    assertThat(rig.replica(1).damaged()).containsExactly(hit.getPosition());
    assertThat(rig.replica(1).body(sound.getKey())).isEqualTo(sound.getBody());
  }
}
