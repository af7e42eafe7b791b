package io.tenure.core.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.VoterSet;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MicroRaft takes its own snapshot without deleting what it has of a leader's at that index. */
final class SnapshotChunksTest {
  private static final ControlMark MARK = Marks.of(0, 1, RaftMember.SNAPSHOT_EVERY);
  private static final VoterSet VOTERS = Voter.toSet(List.of(new Voter("h1", 1, "h1:1")), 0);

  private record Still(ControlImage image) implements Machine {
    @Override
    public List<ByteString> apply(ControlEntry entry) {
      throw new AssertionError("nothing is committed");
    }

    @Override
    public void install(ControlImage later) {
      throw new AssertionError("nothing is installed");
    }

    @Override
    public ControlMark applied() {
      return image.getMark();
    }
  }

  @Test
  void aVotersOwnSnapshotIsNotMixedWithPartOfALeaders() {
    Ports ports = new World(1).machine("use", "h1", given -> given).start().get();
    var log = new VoterLog(ports, 1);
    var store = new BlockingStore(log);
    var image = ControlImage.newBuilder().setMark(MARK).build();
    var applier =
        new Applier(new RaftLoop(ports, log, () -> 0), log, store, new Still(image), _ -> {});

    store.persistSnapshotChunk(RaftCodec.chunk(MARK, VOTERS, 1, 2, ByteString.copyFromUtf8("x")));
    var own = new ArrayList<Object>();
    applier.takeSnapshot(MARK.getIndex(), own::add);
    store.persistSnapshotChunk(RaftCodec.chunk(MARK, VOTERS, 0, 1, (ByteString) own.getFirst()));

    assertThat(log.snapshot().chunks()).containsExactly(image.toByteString());
  }
}
