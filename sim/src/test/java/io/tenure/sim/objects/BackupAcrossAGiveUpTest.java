package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.backup.Backups;
import io.tenure.core.record.Key;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup waits at a record that is damaged on every replica, and an operator gives that up. */
class BackupAcrossAGiveUpTest {
  private static final Keeper.Name NAME = new Keeper.Name("escrow", "unlucky");

  private final Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFailsAndTheNextHasTheStandbysCopy(boolean primariesChange) {
    stage.put("a", NAME.className(), NAME.id(), "a thousand gold");
    stage.run(2);
    ByteString key = new Key(Key.Kind.HOME, 1, 0, NAME.id()).bytes();
    stage.group.hosts("a").forEach(host -> host.disk().corrupt(key));
    stage.run(90);
    Backups.Taken cut = keeper.cut();
    if (primariesChange) {
      for (Machine<?> host : stage.group.hosts("a")) {
        host.restart();
        stage.run(20);
      }
    }

    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
    stage.run(2);

    var reading =
        new Backups.Reading(
            cut.id(),
            cut.configuration().getEra(),
            NAME.className(),
            cut.holders().get(NAME.className()),
            cut.sources().getFirst());
    var itsShard = List.of(new Backups.Cursor(Ids.shard(Ids.hash(NAME.id()), 2), 0));
    Backups backups = stage.group.node("b").objects().backupService().backups();
    assertThatThrownBy(() -> stage.await(backups.pages(reading, itsShard)))
        .hasMessageContaining("given up since the cut");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(keeper.backup().objects()).containsKey(NAME);
  }
}
