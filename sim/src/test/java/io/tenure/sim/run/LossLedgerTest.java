package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.check.Call;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An object is saved in use, and then in jpn. The answers that follow are made up. */
class LossLedgerTest {
  private final SimGroup group = SimGroup.serving(1, List.of("use", "deu", "jpn"));
  private final World world = group.world();
  private final CopyWatch copies = new CopyWatch(group);
  private final LossLedger ledger = new LossLedger(group, copies);
  private Call older;
  private Call latest;

  @BeforeEach
  void saveInBoth() {
    older = saveIn("use");
    latest = saveIn("jpn");
  }

  @Test
  void anOlderStateIsExcusedByAPutBackOfTheLatestAndThenTheWord() {
    ledger.putBack("jpn", 0);
    ledger.askedToKeepOlder("jpn");
    grantTheOlder();
    assertThat(group.check(ledger).passed()).isTrue();
  }

  @Test
  void aPutBackOfAnotherClusterExcusesNoOlderState() {
    ledger.putBack("use", 0);
    ledger.askedToKeepOlder("use");
    assertTheOlderIsRefuted();
  }

  @Test
  void aSnapshotThatHasTheLatestExcusesNoOlderState() {
    ledger.putBack("jpn", nowUs());
    ledger.askedToKeepOlder("jpn");
    assertTheOlderIsRefuted();
  }

  @Test
  void aWordFromBeforeAGiveUpExcusesNoOlderState() {
    ledger.destroyed("jpn", 0);
    ledger.askedToKeepOlder("use");
    world.runFor(Duration.ofSeconds(1));
    ledger.askedToGiveUp("jpn");
    assertTheOlderIsRefuted();
  }

  @Test
  void anObjectMayBeLostOnlyOnceItsOwnClusterHasGivenUp() {
    ledger.destroyed("deu", 0);
    ledger.askedToGiveUp("deu");
    ledger.destroyed("jpn", 0);
    Call early = claim().ended(nowUs(), "LOST");
    group.history().add(early);
    world.runFor(Duration.ofSeconds(1));
    ledger.askedToGiveUp("jpn");
    assertThatThrownBy(ledger::check).hasMessageStartingWith("ONLY_THE_ABANDONED_ARE_LOST");

    group.history().set(group.history().indexOf(early), claim().ended(nowUs(), "LOST"));
    ledger.check();
  }

  private void assertTheOlderIsRefuted() {
    grantTheOlder();
    assertThatThrownBy(() -> group.check(ledger)).hasMessageStartingWith("OWNER_SEES_EVERYTHING");
  }

  private void grantTheOlder() {
    long inTheNextEra = latest.epoch() + (1L << 54);
    group
        .history()
        .add(
            claim()
                .under(inTheNextEra)
                .with(older.version(), older.state())
                .ended(nowUs(), Call.OK));
  }

  private Call claim() {
    return Call.begin(Call.Op.ACTIVATE, "inventory", "p", older.session(), nowUs());
  }

  private Call saveIn(String cluster) {
    SimClient game = group.client(cluster);
    Holding holding = world.await(game.activate("inventory", "p", Claim.WAIT.orCreate()));
    world.await(game.write(holding, copies.stamp(0)));
    Call write = group.history().getLast();
    world.await(game.release(holding));
    world.runFor(Duration.ofSeconds(3));
    return write;
  }

  private long nowUs() {
    return world.nowNanos() / 1000;
  }
}
