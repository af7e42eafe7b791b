package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.backup.Growth;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** One host of three has a heap for some hundreds of records, and so is in every shard. */
@ParameterizedClass(name = "{0} shard loops")
@ValueSource(ints = {1, 3})
class FullMemoryTest {
  private static final long SMALL_HEAP = 512 << 10;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Machine<Node> small;
  private final SimClient game;

  FullMemoryTest(int loops) {
    group.giveLoops(_ -> loops);
    group.addCluster("use", 3, 3);
    small = group.host("use/h2");
    small.heap(SMALL_HEAP);
    group.init(4);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    game = group.client("use");
  }

  @Test
  void newObjectsAreRefusedAtTheLimitAndTheOldOnesAreServedAcrossARestart() {
    Holding sword = world.await(game.activate("inventory", "sword", Claim.FAIL.orCreate()));
    fill();
    for (int i = 0; i < 200; i++) {
      String id = "p" + i;
      assertThatThrownBy(() -> world.await(game.activate("inventory", id, Claim.FAIL.orCreate())))
          .hasMessageContaining("h2 has no memory for more objects");
    }
    Memory memory = small.get().work().memory();
    assertThat(memory.keptBytes()).isLessThan(memory.keepableBytes() * 102 / 100);

    world.await(game.write(sword, "sharp"));
    small.restart();
    world.runFor(ofSeconds(5));
    world.await(game.write(sword, "sharper"));
    group.check("use");
  }

  @Test
  void deletingMakesRoomAgain() {
    List<Holding> minted = fill();
    minted.forEach(each -> world.await(game.delete(each)));
    assertThat(
            world.pollWithin(
                ofSeconds(200), () -> small.get().work().memory().level() == Memory.Level.ROOMY))
        .isTrue();
    world.runFor(ofSeconds(2));
    world.await(game.mint("inventory"));
  }

  @Test
  void aRestoreThatCannotFitIsRefusedAndNamesAHeapThatWillDo() {
    var keeper = new Keeper(group, () -> group.host("use/h1"), Keeper.PATIENCE);
    List<Holding> saved =
        IntStream.range(0, 20).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
    Keeper.Backup backup = keeper.backup();
    saved.forEach(each -> world.await(game.delete(each)));
    world.runFor(ofSeconds(200));
    for (int name = 0; name < 1_000; name++) {
      game.activate("inventory", "p" + name, Claim.FAIL.orCreate());
      world.runFor(ofMillis(20));
    }

    keeper.requireHeaps(new Growth("inventory", "use", 0, 0));
    var lacking = new Growth("inventory", "use", saved.size(), 0);
    Throwable refusal = catchThrowable(() -> keeper.requireHeaps(lacking));

    assertThat(refusal).hasMessageContaining("h2 has no memory for the 20 records");
    long named = Long.parseLong(refusal.toString().replaceAll(".*-Xmx|m, or add.*", "")) << 20;
    assertThat(named).as("beyond the 16 MiB that any host needs").isLessThan(19 << 20);
    small.heap(named);
    small.restart();
    world.runFor(ofSeconds(10));
    keeper.requireHeaps(lacking);
    keeper.makeRoom(backup);

    assertThat(catchThrowable(() -> keeper.restore(backup))).isNull();
  }

  /** Mints until twenty in a row are refused, which shows that every shard does so. */
  private List<Holding> fill() {
    var minted = new ArrayList<Holding>();
    for (int refused = 0; refused < 20; ) {
      try {
        minted.add(world.await(game.mint("inventory")));
        refused = 0;
      } catch (Refusal full) {
        assertThat(full.code()).isEqualTo(ErrorCode.RULES_UNMET);
        refused++;
      }
      assertThat(minted).hasSizeLessThan(1_000);
    }
    return minted;
  }
}
