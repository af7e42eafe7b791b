package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Tenure;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledTradeTest {
  @Test
  void anAcceptThatStallsWhileAnotherIsSettledCollectsNothing()
      throws IOException, InterruptedException {
    try (var cluster = TradesTest.stocked();
        var server = Tenure.connect(cluster.address())) {
      var trades = new Trades(server);
      try (var ann = new Player(server.activate(Login.INVENTORIES, "ann"));
          var bob = new Player(server.activate(Login.INVENTORIES, "bob"))) {
        bob.play(items -> List.of("shield", "shield"));
        String escrow = trades.offer(ann, "sword", "bob", "shield");
        var stalled = new Thread(() -> TradesTest.attempt(() -> trades.accept(bob, escrow)));
        // This thread has Bob's turn to save, so the other stalls once it has read the terms.
        bob.save(
            before -> {
              stalled.start();
              awaitBlockedByThisThread(stalled);
              assertThat(trades.accept(bob, escrow)).isTrue();
              trades.settle(bob);
              return bob.inventory();
            });
        stalled.join();
      }
      assertThat(TradesTest.settle(cluster, "bob")).containsExactlyInAnyOrder("sword", "shield");
      assertThat(TradesTest.settle(cluster, "ann")).containsExactly("shield");
    }
  }

  @Test
  void aLostEscrowKeepsItsPledgeAndHoldsUpNothingElse() throws IOException {
    try (var cluster = TradesTest.stocked();
        var server = Tenure.connect(cluster.address());
        var ann = new Player(server.activate(Login.INVENTORIES, "ann"))) {
      var trades = new Trades(server);
      ann.play(items -> List.of("sword", "cap"));
      String lost = trades.offer(ann, "sword", "bob", "shield");
      trades.offer(ann, "cap", "bob", "shield");
      cluster.lose(lost);
      trades.settle(ann);
      assertThat(ann.items()).containsExactly("cap");
      assertThat(ann.inventory().pledges()).containsOnlyKeys(lost);
    }
  }

  @SuppressWarnings("deprecation") // Its replacement needs Java 19.
  private static void awaitBlockedByThisThread(Thread other) {
    ThreadInfo info;
    do {
      info = ManagementFactory.getThreadMXBean().getThreadInfo(other.getId());
    } while (info.getLockOwnerId() != Thread.currentThread().getId());
  }
}
