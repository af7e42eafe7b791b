package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A save takes two syncs in a row before it commits, and a grant in the same shard only one. */
class GrantBehindASaveTest {
  private static final int ROUNDS = 30;

  private final Stage stage = Stage.of("use");
  private final SimClient client = stage.client("use");
  private final SimClient rival = stage.group.client("use");
  private final List<String> ids = twoInOneShard();
  private final Holding saver = stage.hold("use", "inventory", ids.getFirst());

  GrantBehindASaveTest() {
    stage.await(client.release(stage.hold("use", "inventory", ids.getLast())));
    stage.group.hosts().forEach(host -> host.disk().latency(Duration.ofMillis(20)));
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void itsOwnerIsToldBeforeThatSaveHasCommitted() {
    assertThat(IntStream.range(0, ROUNDS).filter(_ -> isToldBeforeItCommits(false))).isEmpty();
    assertThat(IntStream.range(0, ROUNDS).filter(_ -> isToldBeforeItCommits(true)))
        .hasSizeGreaterThan(ROUNDS / 4);
  }

  @Test
  void itsOwnerCanWriteAtOnceAndNobodyElseIsGrantedTheObject() {
    for (int round = 0; round < ROUNDS; round++) {
      Async<?> save = client.write(saver, "busy " + round);
      Holding granted = stage.await(client.activate("inventory", ids.getLast(), Claim.FAIL));
      Async<Holding> second = rival.activate("inventory", ids.getLast(), Claim.FAIL);
      Async<?> write = client.write(granted, "mine " + round);

      assertThat(stage.refusal(second)).isEqualTo(ErrorCode.OWNED);
      stage.await(write);
      stage.await(save);
      stage.await(client.release(granted));
    }
  }

  private boolean isToldBeforeItCommits(boolean behindASave) {
    stage.group.world().runFor(Duration.ofMillis(300));
    long before = committed();
    Async<?> save = behindASave ? client.write(saver, "busy") : Async.DONE;
    Holding granted = stage.await(client.activate("inventory", ids.getLast(), Claim.FAIL));
    boolean early = committed() == before;
    stage.await(save);
    stage.await(client.release(granted));
    return early;
  }

  private long committed() {
    return stage.group.hosts().stream()
        .flatMap(host -> host.get().loop().shards().primaries().stream())
        .filter(primary -> primary.shard().table() != ShardId.DIRECTORY)
        .mapToLong(PrimaryHandle::position)
        .sum();
  }

  private List<String> twoInOneShard() {
    int shards = stage.group.node("use").controller().shardCount();
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "p" + n)
        .filter(id -> Ids.shard(Ids.hash(id), shards) == 0)
        .limit(2)
        .toList();
  }
}
