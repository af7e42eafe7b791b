package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper.Name;
import io.tenure.sim.group.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries items between inventories through minted escrows, from any cluster, for ever. An item is
 * written at its next stop, with the number of that hop, before it is taken from the last. So at
 * any true cut each item is at one hop, or at two in a row.
 */
final class Couriers {
  static final int ITEMS = 12;
  private static final int PLAYERS = 16;

  /** Every object that was ever granted, with its highest epoch and version. */
  final Map<Name, Long> epochs = new LinkedHashMap<>();

  final Map<Name, Long> versions = new HashMap<>();

  private final Stage stage;
  private final List<String> clusters;
  private final Random random;
  private final List<Write> writes = new ArrayList<>();
  private boolean stopped;

  private record Write(Name name, long version, long sentNanos, long ackedNanos) {}

  Couriers(Stage stage, List<String> clusters, long seed) {
    this.stage = stage;
    this.clusters = clusters;
    random = new Random(seed);
    for (int item = 0; item < ITEMS; item++) {
      Name first = player();
      stage.await(add(first, item, 0));
      carry(first, item, 0);
    }
  }

  /** The present steps go on until they fail, and none is repeated. */
  void stop() {
    stopped = true;
  }

  static void assertAllItems(Map<Name, SavedObject> cut) {
    var hops = new TreeMap<Integer, List<Integer>>();
    for (SavedObject object : cut.values()) {
      for (String token : tokens(object.getState().toStringUtf8())) {
        String[] parts = token.split("@", -1);
        hops.computeIfAbsent(Integer.valueOf(parts[0]), _ -> new ArrayList<>())
            .add(Integer.valueOf(parts[1]));
      }
    }
    assertThat(hops).as("items").hasSize(ITEMS);
    hops.forEach(
        (item, at) ->
            assertThat(Collections.max(at) - Collections.min(at) + 1)
                .as("item %d is at hops %s", item, at)
                .isEqualTo(at.size())
                .isLessThanOrEqualTo(2));
  }

  /** No write to an inventory is missing that was acknowledged before one in the cut was sent. */
  void assertCausal(Map<Name, SavedObject> cut, long beganNanos) {
    long lastSentInside = beganNanos;
    long firstAckedOutside = Long.MAX_VALUE;
    for (Write write : writes) {
      SavedObject saved = cut.get(write.name());
      if (saved != null && saved.getVersion() >= write.version()) {
        lastSentInside = Math.max(lastSentInside, write.sentNanos());
      } else if (write.name().className().equals("inventory")) {
        firstAckedOutside = Math.min(firstAckedOutside, write.ackedNanos());
      }
    }
    assertThat(firstAckedOutside).isGreaterThanOrEqualTo(lastSentInside);
  }

  private void carry(Name from, int item, int hop) {
    Name to = player();
    persist(this::mint)
        .then(
            escrow ->
                add(escrow, item, hop + 1)
                    .then(_ -> edit(from, held -> held.remove(item + "@" + hop)))
                    .then(_ -> add(to, item, hop + 2))
                    .then(_ -> delete(escrow)))
        .whenDone(_ -> carry(to, item, hop + 2), _ -> {});
  }

  private Async<Name> mint() {
    SimClient client = anyClient();
    return client
        .mint("escrow")
        .then(
            holding -> {
              var name = new Name("escrow", holding.id());
              note(name, holding);
              return client.release(holding).map(_ -> name);
            });
  }

  private Async<Done> add(Name name, int item, int hop) {
    return edit(name, held -> held.add(item + "@" + hop));
  }

  private Async<Done> edit(Name name, Consumer<Set<String>> change) {
    return visit(
        name,
        (client, holding) -> {
          Set<String> held = tokens(Stage.text(holding));
          change.accept(held);
          long sent = stage.world.nowNanos();
          return client
              .write(holding, String.join(" ", held))
              .map(
                  written -> {
                    writes.add(new Write(name, written.getVersion(), sent, stage.world.nowNanos()));
                    versions.merge(name, written.getVersion(), Math::max);
                    return Done.DONE;
                  });
        });
  }

  private Async<Done> delete(Name name) {
    return visit(name, (client, holding) -> client.delete(holding).map(_ -> Done.DONE));
  }

  private Async<Done> visit(Name name, BiFunction<SimClient, Holding, Async<Done>> work) {
    return persist(
        () -> {
          SimClient client = anyClient();
          boolean player = name.className().equals("inventory");
          return client
              .activate(name.className(), name.id(), player ? Claim.WAIT.orCreate() : Claim.WAIT)
              .handle(
                  holding -> {
                    note(name, holding);
                    Async<Done> done = work.apply(client, holding);
                    done.always(() -> client.release(holding));
                    return done;
                  },
                  refusal ->
                      refusal.code() == ErrorCode.NOT_FOUND ? Async.DONE : Async.refused(refusal));
        });
  }

  private void note(Name name, Holding holding) {
    epochs.merge(name, holding.epoch(), Math::max);
    versions.merge(name, holding.contents().getVersion(), Math::max);
  }

  private <T> Async<T> persist(Supplier<Async<T>> step) {
    if (stopped) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "stopped"));
    }
    return Async.attempt(step)
        .recover(
            _ -> {
              var again = new Async<T>();
              stage.world.after(Duration.ofMillis(200), () -> persist(step).forwardTo(again));
              return again;
            });
  }

  private SimClient anyClient() {
    return stage.client(clusters.get(random.nextInt(clusters.size())));
  }

  private Name player() {
    return new Name("inventory", "player" + random.nextInt(PLAYERS));
  }

  private static Set<String> tokens(String state) {
    return state.isEmpty() ? new TreeSet<>() : new TreeSet<>(List.of(state.split(" ", -1)));
  }
}
