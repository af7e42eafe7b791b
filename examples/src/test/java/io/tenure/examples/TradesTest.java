package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.examples.FakeCluster.Fault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TradesTest {
  private static final List<List<String>> UNTRADED = List.of(List.of("sword"), List.of("shield"));
  private static final List<List<String>> TRADED = List.of(List.of("shield"), List.of("sword"));

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aFaultAtAnyCallLeavesTheTradeWholeOrUndone(Fault fault) throws IOException {
    var outcomes = new HashSet<List<List<String>>>();
    boolean struck = true;
    int call = 0;
    for (; struck; call++) {
      for (List<String> loginOrder : List.of(List.of("ann", "bob"), List.of("bob", "ann"))) {
        try (var cluster = stocked()) {
          boolean confirmed = trade(cluster, fault, call);
          struck = cluster.struck();
          cluster.plan(Fault.NONE, -1);
          loginOrder.forEach(player -> settle(cluster, player));
          var outcome = List.of(settle(cluster, "ann"), settle(cluster, "bob"));
          assertThat(outcome)
              .as("call %d", call)
              .isIn(confirmed ? List.of(TRADED) : List.of(TRADED, UNTRADED));
          assertThat(cluster.states(Trades.ESCROWS))
              .as("call %d", call)
              .allMatch(ByteString::isEmpty);
          outcomes.add(outcome);
        }
      }
    }
    assertThat(call).isGreaterThan(16);
    assertThat(outcomes).containsExactlyInAnyOrder(TRADED, UNTRADED);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aFaultWhileAnOfferIsCalledOffReturnsTheItemOnce(Fault fault) throws IOException {
    boolean struck = true;
    for (int call = 0; struck; call++) {
      try (var cluster = stocked();
          var server = Tenure.connect(cluster.address())) {
        String escrow;
        try (Owned owned = server.activate(Login.INVENTORIES, "ann")) {
          var ann = new Player(owned);
          var trades = new Trades(server);
          escrow = trades.offer(ann, "sword", "bob", "shield");
          cluster.plan(fault, call);
          attempt(() -> trades.settle(ann));
          struck = cluster.struck();
          cluster.plan(Fault.NONE, -1);
        }
        boolean accepted = accept(cluster, "bob", escrow);
        assertThat(List.of(settle(cluster, "ann"), settle(cluster, "bob")))
            .isEqualTo(accepted ? TRADED : UNTRADED);
        assertThat(cluster.states(Trades.ESCROWS)).isEmpty();
      }
    }
  }

  @Test
  void onlyTheNamedBuyerCanAcceptAndOnlyOnce() throws IOException {
    try (var cluster = stocked();
        var server = Tenure.connect(cluster.address())) {
      stock(server, "eve", "shield");
      String escrow;
      try (Owned ann = server.activate(Login.INVENTORIES, "ann")) {
        escrow = new Trades(server).offer(new Player(ann), "sword", "bob", "shield");
      }
      assertThat(accept(cluster, "eve", escrow)).isFalse();
      assertThat(accept(cluster, "bob", escrow)).isTrue();
      assertThat(accept(cluster, "bob", escrow)).isFalse();
    }
  }

  @Test
  void aLoginElsewhereGetsWhatTheOldServerSaves() throws IOException {
    var unsaved = List.of("sword", "gem 💎");
    var presence =
        new Login.Presence() {
          @Override
          public void leave(Player player) {
            player.play(items -> unsaved);
          }

          @Override
          public void disconnect() {}
        };
    try (var cluster = stocked();
        var old = Tenure.connect(cluster.address());
        var fresh = Tenure.connect(cluster.address());
        Player before = Login.takeOver(old, "ann", presence);
        Player after = Login.takeOver(fresh, "ann", presence)) {
      assertThat(after.items()).isEqualTo(unsaved);
      assertThat(before.isOwned()).isFalse();
    }
  }

  /**
   * Each server carries on with its next step whatever befell the last. True if bob was told so.
   */
  private static boolean trade(FakeCluster cluster, Fault fault, int call) {
    try (var sellers = Tenure.connect(cluster.address());
        var buyers = Tenure.connect(cluster.address());
        Owned hers = sellers.activate(Login.INVENTORIES, "ann");
        Owned his = buyers.activate(Login.INVENTORIES, "bob")) {
      var ann = new Player(hers);
      var bob = new Player(his);
      cluster.plan(fault, call);
      var accepted = new ArrayList<Boolean>();
      attempt(
          () -> {
            String escrow = new Trades(sellers).offer(ann, "sword", "bob", "shield");
            accepted.add(new Trades(buyers).accept(bob, escrow));
          });
      attempt(() -> new Trades(buyers).settle(bob));
      attempt(() -> new Trades(sellers).settle(ann));
      return accepted.contains(true);
    }
  }

  static void attempt(Runnable step) {
    try {
      step.run();
    } catch (TenureException expected) {
      // The planned fault, which a later settlement must make good.
    }
  }

  private static boolean accept(FakeCluster cluster, String player, String escrow) {
    try (var server = Tenure.connect(cluster.address());
        Owned inventory = server.activate(Login.INVENTORIES, player)) {
      return new Trades(server).accept(new Player(inventory), escrow);
    }
  }

  static List<String> settle(FakeCluster cluster, String player) {
    try (var server = Tenure.connect(cluster.address());
        Owned owned = server.activate(Login.INVENTORIES, player, Claim.TAKE)) {
      new Trades(server).settle(new Player(owned));
      Inventory inventory = Inventory.of(owned.state());
      assertThat(inventory.pledges()).isEmpty();
      return inventory.items();
    }
  }

  static FakeCluster stocked() throws IOException {
    var cluster = new FakeCluster();
    try (var server = Tenure.connect(cluster.address())) {
      stock(server, "ann", "sword");
      stock(server, "bob", "shield");
    }
    return cluster;
  }

  private static void stock(Tenure server, String player, String item) {
    try (Owned inventory = server.activate(Login.INVENTORIES, player, Claim.FAIL.orCreate())) {
      inventory.write(new Inventory(List.of(item), Map.of()).bytes());
    }
  }
}
