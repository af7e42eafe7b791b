package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tenure.client.Claim;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.examples.FakeCluster.Fault;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something else happens to a player while one call of their trade is under way. */
class LoginDuringTradeTest {
  private static final Executor NEW_THREAD = task -> new Thread(task).start();

  /** The game finds a gem as the player leaves, so that there is always a last save. */
  private static final class Game implements Login.Presence {
    final CompletableFuture<Void> left = new CompletableFuture<>();
    final CompletableFuture<TenureException> unsaved = new CompletableFuture<>();

    @Override
    public void leave(Player player) {
      Thread.currentThread()
          .setUncaughtExceptionHandler((thread, thrown) -> unsaved.completeExceptionally(thrown));
      player.play(LoginDuringTradeTest::withGem);
      left.complete(null);
    }

    @Override
    public void disconnect() {}

    @Override
    public void unsaved(Player player, TenureException failure) {
      unsaved.complete(failure);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "bob"})
  void aSecondLoginAtAnyCallKeepsEveryItemOnceAndTheLastSave(String who) throws IOException {
    int call = 0;
    for (boolean struck = true; struck; call++) {
      var game = new Game();
      try (var cluster = TradesTest.stocked();
          var sellers = Tenure.connect(cluster.address());
          var buyers = Tenure.connect(cluster.address());
          var elsewhere = Tenure.connect(cluster.address())) {
        try (Player ann = Login.takeOver(sellers, "ann", who.equals("ann") ? game : new Game());
            Player bob = Login.takeOver(buyers, "bob", who.equals("bob") ? game : new Game())) {
          var pause = cluster.pauseAt(call);
          var trade =
              CompletableFuture.runAsync(() -> trade(sellers, ann, buyers, bob), NEW_THREAD);
          CompletableFuture.anyOf(pause.reached(), trade).join();
          struck = pause.reached().isDone();
          cluster.plan(Fault.NONE, -1);
          var login =
              CompletableFuture.runAsync(
                  () -> Login.takeOver(elsewhere, who, new Game()).close(), NEW_THREAD);
          game.left.join();
          pause.resume().complete(null);
          CompletableFuture.allOf(trade, login).join();
        }
        assertThat(allItems(cluster))
            .as("call %d", call)
            .containsExactlyInAnyOrder("sword", "shield", "gem");
      }
    }
    assertThat(call).isGreaterThan(12);
  }

  @Test
  void playAndASaveAtAnyCallAreKeptBesideTheTrade() throws IOException {
    for (int call = 0; call < 12; call++) {
      try (var cluster = TradesTest.stocked();
          var sellers = Tenure.connect(cluster.address());
          var buyers = Tenure.connect(cluster.address())) {
        try (Player ann = Login.takeOver(sellers, "ann", new Game());
            Player bob = Login.takeOver(buyers, "bob", new Game())) {
          var pause = cluster.pauseAt(call);
          var trade =
              CompletableFuture.runAsync(() -> trade(sellers, ann, buyers, bob), NEW_THREAD);
          pause.reached().join();
          bob.play(LoginDuringTradeTest::withGem);
          var save = CompletableFuture.runAsync(bob::save, NEW_THREAD);
          pause.resume().complete(null);
          CompletableFuture.allOf(trade, save).join();
        }
        assertThat(TradesTest.settle(cluster, "ann")).containsExactly("shield");
        assertThat(TradesTest.settle(cluster, "bob")).containsExactlyInAnyOrder("sword", "gem");
      }
    }
  }

  @Test
  void anItemUsedWhileTheEscrowIsFetchedIsNotTraded() throws IOException {
    try (var cluster = TradesTest.stocked();
        var server = Tenure.connect(cluster.address())) {
      try (Player ann = Login.takeOver(server, "ann", new Game());
          Player bob = Login.takeOver(server, "bob", new Game())) {
        String escrow = new Trades(server).offer(ann, "sword", "bob", "shield");
        var pause = cluster.pauseAt(0);
        var accepted =
            CompletableFuture.supplyAsync(() -> new Trades(server).accept(bob, escrow), NEW_THREAD);
        pause.reached().join();
        bob.play(items -> List.of());
        pause.resume().complete(null);
        assertThat(accepted.join()).isFalse();
      }
      assertThat(allItems(cluster)).containsExactly("sword");
    }
  }

  @Test
  void aLastSaveThatFailsIsToldToTheGame() throws IOException {
    var game = new Game();
    try (var cluster = TradesTest.stocked();
        var server = Tenure.connect(cluster.address());
        var elsewhere = Tenure.connect(cluster.address())) {
      Login.takeOver(server, "ann", game);
      // The second login's claim is the first call, and the last save the second.
      cluster.plan(Fault.DIES_BEFORE, 1);
      var unused = elsewhere.activateAsync(Login.INVENTORIES, "ann", Claim.TAKE);
      assertThat(game.unsaved.join().code()).isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void playAfterTheLastSaveIsRefused() throws IOException {
    try (var cluster = TradesTest.stocked();
        var server = Tenure.connect(cluster.address())) {
      Player ann = Login.takeOver(server, "ann", new Game());
      ann.close();
      assertThatIllegalStateException().isThrownBy(() -> ann.play(LoginDuringTradeTest::withGem));
    }
  }

  private static void trade(Tenure sellers, Player ann, Tenure buyers, Player bob) {
    TradesTest.attempt(
        () ->
            new Trades(buyers)
                .accept(bob, new Trades(sellers).offer(ann, "sword", "bob", "shield")));
    TradesTest.attempt(() -> new Trades(buyers).settle(bob));
    TradesTest.attempt(() -> new Trades(sellers).settle(ann));
  }

  private static List<String> allItems(FakeCluster cluster) {
    var items = new ArrayList<>(TradesTest.settle(cluster, "ann"));
    items.addAll(TradesTest.settle(cluster, "bob"));
    return items;
  }

  private static List<String> withGem(List<String> items) {
    var more = new ArrayList<>(items);
    more.add("gem");
    return more;
  }
}
