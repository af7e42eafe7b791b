package io.tenure.core.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.microraft.impl.RaftNodeImpl;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.sim.world.World;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One new voter, and what its leader sends it. */
final class RaftMemberTest {
  private static final Voter LEADER = new Voter("h1", 1, "h1:1");
  private static final Voter SELF = new Voter("h2", 2, "h2:1");
  private static final List<Voter> VOTERS = List.of(LEADER, SELF, new Voter("h3", 3, "h3:1"));

  /** A step for each index would take years, on any machine. */
  private static final ControlMark MARK = Marks.of(0, 1, 1L << 56);

  private final World world = new World(1);
  private final Ports ports = world.machine("use", "h2", given -> given).start().get();
  private final List<RaftEnvelope> answers = new ArrayList<>();

  private static final class Blank implements Machine {
    @Override
    public List<ByteString> apply(ControlEntry entry) {
      return List.of();
    }

    @Override
    public ControlImage image() {
      return ControlImage.getDefaultInstance();
    }

    @Override
    public void install(ControlImage image) {}

    @Override
    public ControlMark applied() {
      return ControlMark.getDefaultInstance();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSnapshotIsInstalledHoweverLateItsIndex() {
    RaftMember member = appoint();
    var install =
        RaftEnvelope.Install.newBuilder()
            .setMark(MARK)
            .setVoters(Voter.toSet(VOTERS, 1))
            .setChunkCount(1)
            .setChunk(ControlImage.newBuilder().setMark(MARK).build().toByteString())
            .setFromLeader(true);
    var next =
        ControlEntry.newBuilder()
            .setTerm(1)
            .setIndex(MARK.getIndex() + 1)
            .setBatch(ControlBatch.getDefaultInstance());

    receive(member, RaftEnvelope.newBuilder().setInstall(install));
    receive(
        member,
        RaftEnvelope.newBuilder()
            .setAppend(RaftEnvelope.Append.newBuilder().setPrevious(MARK).addEntries(next)));

    assertThat(answers.getLast().getAppendedThrough()).isEqualTo(next.getIndex());
  }

  @Test
  void anExceptionInOneOfTheLibrarysHandlersStopsTheHost() {
    RaftMember member = appoint();
    var skipping =
        ControlEntry.newBuilder()
            .setTerm(1)
            .setIndex(5)
            .setBatch(ControlBatch.getDefaultInstance());
    var append = RaftEnvelope.Append.newBuilder().addEntries(skipping);

    assertThatThrownBy(() -> receive(member, RaftEnvelope.newBuilder().setAppend(append)))
        .hasMessageContaining("AppendEntriesRequestHandler");
  }

  @ParameterizedTest
  @ValueSource(strings = {"preCandidate", "toCandidate"})
  void soDoesOneAsAnElectionBegins(String step) throws ReflectiveOperationException {
    RaftMember member = appoint();
    Field node = RaftMember.class.getDeclaredField("node");
    node.setAccessible(true);
    Field dice = RaftNodeImpl.class.getDeclaredField("random");
    dice.setAccessible(true);
    dice.set(node.get(member), failingIn(step));
    var granted = RaftEnvelope.newBuilder().setPreVoteGranted(true);

    assertThatThrownBy(
            () -> {
              world.runFor(Duration.ofSeconds(3));
              receive(member, granted);
            })
        .hasStackTraceContaining("as it began an election");
  }

  /** The library draws the timeout of an election as it begins one. */
  private static Random failingIn(String method) {
    return new Random(1) {
      @Override
      protected int next(int bits) {
        if (StackWalker.getInstance()
            .walk(all -> all.anyMatch(at -> at.getMethodName().equals(method)))) {
          throw new IllegalStateException("a bug");
        }
        return super.next(bits);
      }
    };
  }

  private RaftMember appoint() {
    var log = new VoterLog(ports, 1);
    ControlMark empty = Marks.of(0, 0, 0);
    log.restart(SELF, new VoterLog.Snapshot(empty, Voter.toSet(VOTERS, 0), List.of()));
    var member =
        new RaftMember(
            ports,
            SELF,
            log,
            new Blank(),
            empty,
            () -> 0,
            (_, answer) -> answers.add(answer.build()),
            () -> {});
    member.start();
    return member;
  }

  private void receive(RaftMember member, RaftEnvelope.Builder message) {
    member.receive(message.setTerm(1).setFrom(LEADER.toId()).setTo(SELF.toId()).build());
    world.runFor(Duration.ofMillis(50));
  }
}
