package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Live;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.client.testing.InProcessTenure;
import io.tenure.client.testing.InProcessTenure.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ExpiringEscrowTest {
  private static final Duration DAY = Duration.ofDays(1);

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN_AND_SAVED,false",
    "UNKNOWN_AND_LOST,false",
    "UNKNOWN_AND_SAVED,true",
    "UNKNOWN_AND_LOST,true"
  })
  void aFaultAtAnyWriteLeavesTheItemWithOnePlayer(Fault fault, boolean collected) {
    var holders = new HashSet<String>();
    boolean struck = true;
    for (int write = 0; struck; write++) {
      try (var cluster = stocked()) {
        cluster.failWrite(write, fault);
        onAServer(
            cluster,
            server -> {
              String id = deposit(server);
              assertThat(collected && ExpiringEscrow.handOver(server, id, "bob"))
                  .isEqualTo(collected);
              assertThat(ExpiringEscrow.refundOne(server, Duration.ZERO)).isFalse();
            });
        cluster.skip(DAY);
        onAServer(cluster, server -> ExpiringEscrow.refundOne(server, Duration.ZERO));
        struck = !cluster.cancelFault();
        cluster.skip(DAY);
        onAServer(cluster, server -> ExpiringEscrow.refundOne(server, Duration.ZERO));

        cluster.skip(DAY);
        try (Tenure server = cluster.connect()) {
          assertThat(server.claimDue(ExpiringEscrow.ESCROWS, Duration.ZERO)).isEmpty();
          assertThat(holdersOfTheItem(server)).hasSize(1).allSatisfy(holders::add);
        }
      }
    }
    assertThat(holders).hasSize(collected ? 2 : 1).contains("ann");
  }

  @Test
  void anItemWhoseDepositorIsGoneStaysInTheEscrow() {
    try (var cluster = stocked();
        Tenure server = cluster.connect()) {
      String id = deposit(server);
      server.activate(Barter.INVENTORIES, "ann").delete();
      for (int round = 0; round < 2; round++) {
        cluster.skip(DAY);
        onAServer(cluster, other -> ExpiringEscrow.refundOne(other, Duration.ofSeconds(5)));
      }

      Owned escrow = server.activate(ExpiringEscrow.ESCROWS, id);
      assertThat(escrow.dueAt()).isEmpty();
      assertThat(escrow.inbox()).map(Barter::itemIn).containsExactly("sword");
    }
  }

  private static String deposit(Tenure server) {
    try (Live<Bag> ann = Barter.login(server, "ann")) {
      return ExpiringEscrow.deposit(server, "ann", ann, "sword", Instant.now().plus(DAY));
    }
  }

  private static void onAServer(InProcessTenure cluster, Consumer<Tenure> work) {
    try (Tenure server = cluster.connect()) {
      work.accept(server);
    } catch (TenureException cutShort) {
      // The server dies, with whatever it has not saved.
    }
  }

  /** A name for each copy, in a bag or in an inbox. */
  private static List<String> holdersOfTheItem(Tenure server) {
    var holders = new ArrayList<String>();
    for (String player : List.of("ann", "bob")) {
      Owned saved = server.activate(Barter.INVENTORIES, player);
      Bag.CODEC.decode(saved.state()).items().forEach(item -> holders.add(player));
      saved.inbox().forEach(letter -> holders.add(player));
    }
    return holders;
  }

  private static InProcessTenure stocked() {
    var cluster = new InProcessTenure(Barter.INVENTORIES, ExpiringEscrow.ESCROWS);
    try (Tenure server = cluster.connect();
        Live<Bag> ann = Barter.login(server, "ann");
        Live<Bag> bob = Barter.login(server, "bob")) {
      ann.change(bag -> bag.with("sword"));
      bob.change(bag -> bag);
    }
    return cluster;
  }
}
