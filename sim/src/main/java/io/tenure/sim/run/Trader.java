package io.tenure.sim.run;

import io.tenure.client.AtomicWrite;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A game server that takes purses from others, and deals their items out anew. */
final class Trader {
  private final Market market;
  private final SimClient client;
  private final World world;
  private final Dice dice;
  private final Map<Catalog.Name, Purse> held = new LinkedHashMap<>();
  private final Set<Catalog.Name> inUse = new HashSet<>();

  /** The only copy. It has the items of the letters that its next write consumes. */
  private static final class Purse {
    final Catalog.Name name;
    final Holding holding;
    final List<Long> consumed = new ArrayList<>();
    List<String> items;

    Purse(Catalog.Name name, Holding holding) {
      this.name = name;
      this.holding = holding;
      items = new ArrayList<>(Market.items(holding.contents().getState()));
    }

    Part.Builder draft(List<String> after) {
      return Part.newBuilder()
          .setWrite(Write.newBuilder().setState(Market.text(after)))
          .addAllConsume(consumed);
    }
  }

  Trader(Market market, SimClient client) {
    this.market = market;
    this.client = client;
    world = market.group.world();
    dice = market.dice;
  }

  void next() {
    world.after(
        dice.millis(10, 800),
        () -> {
          if (!market.stopped()) {
            client.machine().submit(this::act);
          }
        });
  }

  private void act() {
    next();
    Catalog.Name name = dice.pick(market.purses);
    if (!inUse.add(name)) {
      return;
    }
    Purse purse = held.get(name);
    if (purse == null) {
      // The history's checker judges the answer.
      var _ = client.look(name.className(), name.id());
    }
    Async<?> call = purse != null ? use(purse) : dice.oneIn(4) ? tidy(name) : claim(name);
    call.whenDone(
        _ -> inUse.remove(name),
        refusal -> {
          world.count("market_" + refusal.code().name().toLowerCase(Locale.ROOT));
          (purse == null ? Async.DONE : leave(purse)).always(() -> inUse.remove(name));
        });
  }

  /** An update that passed over a write or a prepared part would copy or destroy an item. */
  private Async<?> tidy(Catalog.Name name) {
    Async<?> updated =
        client
            .look(name.className(), name.id())
            .then(
                seen -> {
                  List<String> sorted = Market.items(seen.getState()).stream().sorted().toList();
                  return client.update(
                      name.className(), name.id(), seen.getTag(), Market.text(sorted));
                });
    updated.whenDone(_ -> world.count("market_update"), _ -> {});
    return updated;
  }

  private Async<?> claim(Catalog.Name name) {
    Claim claim = (dice.oneIn(3) ? Claim.TAKE.upTo(Duration.ofSeconds(15)) : Claim.FAIL).orCreate();
    return client
        .activate(name.className(), name.id(), claim)
        .recover(
            refusal -> {
              if (refusal.code() != ErrorCode.LOST) {
                throw refusal;
              }
              market.noteLoss(name);
              return client.activate(name.className(), name.id(), claim.acceptingLoss());
            })
        .map(
            holding -> {
              held.put(name, new Purse(name, holding));
              if (!dice.oneIn(8)) {
                holding.onWanted(() -> client.release(holding));
              }
              return holding;
            });
  }

  private Async<?> use(Purse purse) {
    return switch (dice.between(0, 11)) {
      case 0, 1, 2 -> client.inbox(purse.holding).map(inbox -> take(purse, inbox));
      case 3 -> save(purse, purse.draft(purse.items), purse.items);
      case 4, 5, 6 -> send(purse);
      case 7, 8, 9 -> deal(purse);
      case 10 -> look(purse);
      default -> purse.items.isEmpty() ? delete(purse) : leave(purse);
    };
  }

  private Inbox take(Purse purse, Inbox inbox) {
    for (Letter letter : inbox.getLettersList()) {
      if (!purse.consumed.contains(letter.getId()) && !dice.oneIn(5)) {
        purse.consumed.add(letter.getId());
        purse.items.addAll(Market.items(letter.getBody()));
      }
    }
    return inbox;
  }

  private Async<?> send(Purse purse) {
    var kept = new ArrayList<String>();
    var letters = new ArrayList<Outgoing>();
    for (String item : purse.items) {
      Catalog.Name to = dice.pick(market.purses);
      if (dice.oneIn(2)) {
        kept.add(item);
        continue;
      }
      market.whereabouts.mayBeIn(to, List.of(item), world.nowNanos());
      letters.add(
          Outgoing.newBuilder()
              .setTo(Requests.name(to.className(), to.id()))
              .setBody(Market.text(List.of(item)))
              .setReturnAfterMs(dice.oneIn(2) ? 0 : dice.between(1, 3000))
              .build());
      world.count("market_letter");
    }
    Part.Builder draft = purse.draft(kept).addAllSend(letters);
    if (dice.oneIn(5)) {
      held.remove(purse.name);
      return client.writeAndRelease(purse.holding, draft.build());
    }
    return save(purse, draft, kept);
  }

  private Async<?> save(Purse purse, Part.Builder draft, List<String> after) {
    long sent = world.nowNanos();
    return client
        .write(purse.holding, draft.build())
        .map(
            written -> {
              saved(purse, after, sent);
              return take(purse, written.getInbox());
            });
  }

  private void saved(Purse purse, List<String> items, long sentNanos) {
    market.whereabouts.wereIn(purse.name, items, sentNanos);
    purse.items = items;
    purse.consumed.clear();
  }

  /** Shuffles the items of up to four purses. After a refusal the others are used as they were. */
  private Async<?> deal(Purse first) {
    var all = new ArrayList<>(List.of(first));
    for (Purse other : held.values()) {
      if (other.name.className().equals(first.name.className())
          && all.size() < 4
          && !dice.oneIn(4)
          && inUse.add(other.name)) {
        all.add(other);
      }
    }
    if (all.size() == 1) {
      return Async.DONE;
    }
    List<List<String>> hands = all.stream().<List<String>>map(_ -> new ArrayList<>()).toList();
    all.forEach(purse -> purse.items.forEach(item -> dice.pick(hands).add(item)));
    long sent = world.nowNanos();
    IntStream.range(0, all.size())
        .forEach(i -> market.whereabouts.mayBeIn(all.get(i).name, hands.get(i), sent));
    Async<Written> dealt =
        client.writeAll(
            IntStream.range(0, all.size())
                .mapToObj(
                    i ->
                        new AtomicWrite.Entry(
                            all.get(i).holding, all.get(i).draft(hands.get(i)).build()))
                .toList());
    dealt.whenDone(
        _ -> {
          world.count(all.size() == 2 ? "market_deal_of_two" : "market_deal_of_more");
          IntStream.range(0, all.size()).forEach(i -> saved(all.get(i), hands.get(i), sent));
        },
        _ -> {});
    dealt.always(() -> all.stream().skip(1).forEach(purse -> inUse.remove(purse.name)));
    return dealt;
  }

  /** An owner that has no call open must be shown what it last saved, for as long as it owns. */
  private Async<?> look(Purse purse) {
    return client
        .look(purse.name.className(), purse.name.id())
        .map(
            seen -> {
              boolean noLoss = market.group.configurations().latest().getEra() == 0;
              var contents = seen.toBuilder().clearChangedAtMs().clearWriter().clearTag().build();
              if (noLoss && purse.holding.isOwned() && !contents.equals(purse.holding.contents())) {
                throw new BrokenInvariant("A_LOOK_IS_CURRENT", purse.name + " is shown as " + seen);
              }
              world.count("market_look");
              return seen;
            });
  }

  private Async<?> delete(Purse purse) {
    held.remove(purse.name);
    Async<?> deleted = client.delete(purse.holding);
    deleted.whenDone(_ -> world.count("market_purse_deleted"), _ -> {});
    return deleted;
  }

  private Async<?> leave(Purse purse) {
    held.remove(purse.name);
    return client.release(purse.holding);
  }
}
