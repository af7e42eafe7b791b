package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.archive.files.Change;
import io.tenure.client.AtomicWrite;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulated hosts trade, and each object's feed is then cut wherever any clock could cut it. */
class CausesTest {
  private static final String CLASS = SimGroup.INVENTORY.name();
  private static final List<String> ITEMS = List.of("a", "b", "c", "d");

  private final SimGroup group = SimGroup.serving(1, List.of("use"));
  private final SimClient client = group.client("use");
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyItemIsInOnePlaceAtAnyCut() {
    Map<String, List<Change>> feeds = trade();
    int splitByClocksAlone = 0;
    for (int cuts = 0; cuts < 3000; cuts++) {
      double share = random.nextDouble();
      var cut = new TreeMap<String, List<Change>>();
      feeds.forEach(
          (id, all) ->
              cut.put(
                  id,
                  all.subList(
                      0,
                      Math.clamp(
                          (int) (share * all.size()) + random.nextInt(-4, 5), 1, all.size()))));
      assertThat(items(whole(cut))).containsExactlyInAnyOrderElementsOf(ITEMS);
      splitByClocksAlone += items(cut).stream().sorted().toList().equals(ITEMS) ? 0 : 1;
    }
    assertThat(splitByClocksAlone).isGreaterThan(300);
    assertThat(whole(feeds)).as("nothing is left out in vain").isEqualTo(feeds);
  }

  /** Each object's changes, from the one that gave it an item. */
  private Map<String, List<Change>> trade() {
    World world = group.world();
    group.change("use", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    var chronicler = new Chronicler(group, CLASS);
    world.runFor(Duration.ofSeconds(5));
    var purses = new ArrayList<Holding>();
    for (String item : ITEMS) {
      purses.add(world.await(client.activate(CLASS, "purse-" + item, Claim.FAIL.orCreate())));
      world.await(client.write(purses.getLast(), item));
    }
    for (int trades = 0; trades < 30; trades++) {
      Collections.shuffle(purses, random);
      if (trades % 3 == 0) {
        give(purses.get(0), purses.get(1));
      } else {
        int size = 1 + trades % 3;
        world.await(
            client.writeAll(
                IntStream.range(0, size)
                    .mapToObj(
                        i ->
                            new AtomicWrite.Entry(
                                purses.get(i),
                                saving(purses.get((i + 1) % size).contents().getState()).build()))
                    .toList()));
      }
    }
    world.runFor(Duration.ofSeconds(5));
    return chronicler.changes().stream()
        .map(each -> Change.of(each, "use", List.of("use"), 1))
        .filter(each -> each.version() > 0)
        .sorted(Change.ORDER)
        .collect(Collectors.groupingBy(Change::id, TreeMap::new, Collectors.toList()));
  }

  private void give(Holding from, Holding to) {
    World world = group.world();
    var letter =
        Outgoing.newBuilder()
            .setTo(Requests.name(CLASS, to.id()))
            .setBody(from.contents().getState());
    world.await(client.write(from, saving(ByteString.EMPTY).addSend(letter).build()));
    world.runFor(Duration.ofSeconds(1));
    Letter arrived = world.await(client.inbox(to)).getLetters(0);
    world.await(
        client.write(
            to,
            saving(to.contents().getState().concat(arrived.getBody()))
                .addConsume(arrived.getId())
                .build()));
  }

  private static Part.Builder saving(ByteString state) {
    return Part.newBuilder().setWrite(Write.newBuilder().setState(state));
  }

  private static Map<String, List<Change>> whole(Map<String, List<Change>> cut) {
    var causes = new Causes(_ -> false);
    cut.forEach(
        (id, changes) -> {
          for (int at = 1; at < changes.size(); at++) {
            Change before = changes.get(at - 1);
            Change after = changes.get(at);
            causes.add(
                Requests.name(CLASS, id),
                at,
                before.parsedEnvelope(),
                after.parsedEnvelope(),
                after.version() > before.version());
          }
        });
    causes.settle();
    var kept = new TreeMap<String, List<Change>>();
    cut.forEach(
        (id, changes) ->
            kept.put(
                id,
                IntStream.range(0, changes.size())
                    .filter(at -> causes.has(Requests.name(CLASS, id), at))
                    .mapToObj(changes::get)
                    .toList()));
    return kept;
  }

  /** Where the items end up, once couriers have closed every ticket. */
  private static List<String> items(Map<String, List<Change>> cut) {
    Function<ObjectRef, Envelope> envelopeOf =
        name -> cut.get(name.getId()).getLast().parsedEnvelope();
    var found = new StringBuilder();
    for (List<Change> changes : cut.values()) {
      Envelope envelope = changes.getLast().parsedEnvelope();
      PreparedWrite part = envelope.getPrepared();
      boolean applies =
          envelope.hasPrepared()
              && envelopeOf.apply(part.getDecider()).getDecided().getTicket() == part.getTicket();
      found.append(
          (applies ? part.getState() : ByteString.copyFrom(changes.getLast().state()))
              .toStringUtf8());
      envelope.getInboxList().forEach(letter -> found.append(letter.getBody().toStringUtf8()));
      for (Outbound letter : envelope.getOutboxList()) {
        if (letter.getTicket() == 0
            || envelopeOf.apply(letter.getTo()).getBookingsList().stream()
                .anyMatch(booking -> booking.getTicket() == letter.getTicket())) {
          found.append(letter.getBody().toStringUtf8());
        }
      }
    }
    return found.chars().mapToObj(Character::toString).toList();
  }
}
