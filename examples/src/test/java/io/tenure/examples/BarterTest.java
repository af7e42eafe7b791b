package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Live;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.client.testing.InProcessTenure;
import io.tenure.client.testing.InProcessTenure.Fault;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
class BarterTest {
  private static final List<List<String>> UNTRADED = List.of(List.of("sword"), List.of("shield"));
  private static final List<List<String>> TRADED = List.of(List.of("shield"), List.of("sword"));

  @ParameterizedTest
  @EnumSource
  void aFaultAtAnyWriteOfAnOfferLeavesTheTradeWholeOrUndone(Fault fault)
      throws InterruptedException {
    var outcomes = new HashSet<List<List<String>>>();
    boolean struck = true;
    for (int write = 0; struck; write++) {
      try (var cluster = stocked()) {
        try (Tenure sellers = cluster.connect();
            Tenure buyers = cluster.connect()) {
          Live<Bag> ann = Barter.login(sellers, "ann");
          Live<Bag> bob = Barter.login(buyers, "bob");
          cluster.failWrite(write, fault);
          Barter.offer(ann, "sword", "bob", "shield");
          until(() -> !bob.get().offers().isEmpty());
          Barter.accept(bob, bob.get().offers().get(0));
          until(() -> !ann.get().items().isEmpty());
          ann.close();
        } catch (TenureException cutShort) {
          // Both servers die, with whatever they have not saved.
        }
        struck = !cluster.cancelFault();
        outcomes.add(settled(cluster));
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder(TRADED, UNTRADED);
  }

  @ParameterizedTest
  @EnumSource
  void aSwapThatFailsIsWholeOrUndoneThoughBothPlayersAreThenSaved(Fault fault)
      throws InterruptedException {
    try (var cluster = stocked();
        Tenure server = cluster.connect()) {
      try (Live<Bag> ann = Barter.login(server, "ann");
          Live<Bag> bob = Barter.login(server, "bob")) {
        cluster.failNextWrite(fault);
        assertThatThrownBy(() -> Barter.swap(server, ann, "sword", bob, "shield"))
            .isInstanceOf(TenureException.class);
        assertThat(List.of(ann.get().items(), bob.get().items())).isEqualTo(UNTRADED);
        assertThat(List.of(ann.isOwned(), bob.isOwned())).containsOnly(fault == Fault.REFUSED);
      }
      assertThat(settled(cluster)).isEqualTo(fault == Fault.UNKNOWN_AND_SAVED ? TRADED : UNTRADED);
    }
  }

  @Test
  void aGiftForNobodyReturnsAndAPurchaseArrivesOnce() throws InterruptedException {
    try (var cluster = stocked();
        Tenure server = cluster.connect();
        Live<Bag> ann = Barter.login(server, "ann")) {
      Instant ordered = Instant.now();
      Barter.sell(server, "gem", "ann", "order-1", ordered);
      Barter.sell(server, "gem", "ann", "order-1", ordered);
      Barter.give(ann, "sword", "nobody");
      until(() -> ann.get().items().contains("sword"));
      assertThat(ann.get().items()).containsExactly("gem", "sword");
    }
  }

  /** Logs both in, declines any offer, and gives their items once there are two. */
  private static List<List<String>> settled(InProcessTenure cluster) throws InterruptedException {
    try (Tenure server = cluster.connect()) {
      try (Live<Bag> ann = Barter.login(server, "ann");
          Live<Bag> bob = Barter.login(server, "bob")) {
        until(
            () -> {
              bob.get().offers().forEach(offer -> Barter.decline(bob, offer));
              return ann.get().items().size() + bob.get().items().size() >= 2;
            });
      }
      var items = new ArrayList<List<String>>();
      for (String player : List.of("ann", "bob")) {
        Owned saved = server.activate(Barter.INVENTORIES, player);
        assertThat(saved.inbox()).isEmpty();
        assertThat(Bag.CODEC.decode(saved.state()).offers()).isEmpty();
        items.add(Bag.CODEC.decode(saved.state()).items());
      }
      return items;
    }
  }

  private static InProcessTenure stocked() {
    var cluster = new InProcessTenure(Barter.INVENTORIES);
    try (Tenure server = cluster.connect();
        Live<Bag> ann = Barter.login(server, "ann");
        Live<Bag> bob = Barter.login(server, "bob")) {
      ann.change(bag -> bag.with("sword"));
      bob.change(bag -> bag.with("shield"));
    }
    return cluster;
  }

  private static void until(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      Thread.sleep(2);
    }
  }
}
