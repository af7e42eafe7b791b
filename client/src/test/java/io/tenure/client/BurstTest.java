package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Written;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** More states at once than the link carries within a lease. */
class BurstTest {
  private final Rig rig =
      new Rig(Options.of(List.of("a:1")), both -> both.routes.getClassesBuilder(0).addPrimaries(0));

  @Test
  void renewalsDoNotQueueBehindSavesOrGrants() {
    var claims = new AtomicInteger();
    staysOwnerDuring(
        holding -> {
          rig.write(holding, "x");
          rig.activate("large" + claims.getAndIncrement(), Claim.FAIL);
        });
  }

  private void staysOwnerDuring(Consumer<Holding> call) {
    List<Holding> held = hold(20);
    rig.congested = true;
    for (int step = 0; step < 48; step++) {
      call.accept(held.get(step % held.size()));
      rig.trickle();
      rig.pass(250);
    }
    assertThat(held).allMatch(Holding::isOwned);
  }

  @Test
  void aLongChainOfAtomicWritesIsRefusedWhenTheSessionEnds() {
    List<Holding> held = hold(5_000);
    var last = new Rig.Result<Written>();
    for (int i = 1; i < held.size(); i++) {
      last = new Rig.Result<>();
      AtomicWrite.start(
          held.subList(i - 1, i + 1).stream()
              .map(holding -> new AtomicWrite.Entry(holding, Part.getDefaultInstance()))
              .toList(),
          last);
    }
    rig.next(CallCase.TRANSACT).refuse(ErrorCode.SESSION_EXPIRED);
    rig.pass(1);
    assertThat(last.code).isEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void renewalsDoNotQueueBehindLooks() {
    staysOwnerDuring(holding -> rig.client.look("c", holding.id(), new Rig.Result<>()));
  }

  @Test
  void renewalsDoNotQueueBehindInboxes() {
    staysOwnerDuring(holding -> holding.inbox(new Rig.Result<>()));
  }

  @Test
  void aBusyClientThatCanMakeNoNewConnectionRenewsOnThoseThatItHas() {
    var wide =
        new Rig(
            Options.of(List.of("a:1")),
            many -> {
              many.routes.clearHosts().getClassesBuilder(0).clearPrimaries();
              for (int host = 0; host < 40; host++) {
                many.routes
                    .addHosts(host == 0 ? "a:1" : "h" + host + ":1")
                    .getClassesBuilder(0)
                    .addPrimaries(host);
              }
            });
    List<Holding> held = IntStream.range(0, 400).mapToObj(n -> wide.hold("p" + n, 1)).toList();
    wide.noNewConnections = true;
    for (int step = 0; step < 60; step++) {
      held.forEach(holding -> wide.write(holding, "x"));
      wide.pass(500);
      List.copyOf(wide.unanswered).forEach(Rig.Sent::succeed);
      wide.unanswered.clear();
    }
    assertThat(held).allMatch(Holding::isOwned);
  }

  @Test
  void smallStatesWaitInTheClientOnceAWindowOfThemIsOnItsWayToEachHost() {
    hold(200).forEach(holding -> rig.write(holding, "x".repeat(60_000)));
    rig.pass(1);
    int sent = rig.unanswered.stream().mapToInt(each -> Requests.stateBytes(each.request())).sum();
    assertThat(sent).isBetween(2 * (4 << 20), 2 * ((4 << 20) + 60_000));
  }

  @Test
  void aLargeStateTakesItsTurnAmongSmallOnes() {
    List<Holding> held = hold(401);
    held.subList(0, 400).forEach(holding -> rig.write(holding, "x".repeat(60_000)));
    rig.write(held.get(400), "x".repeat(70_000));
    rig.pass(1);
    for (int answered = 0; answered < 20; answered++) {
      rig.next(CallCase.WRITE).succeed();
      rig.pass(1);
    }
    assertThat(rig.unanswered).anyMatch(each -> Requests.stateBytes(each.request()) == 70_000);
  }

  @Test
  void savesThatWaitAtTheirHostDoNotHoldUpOthers() {
    List<Holding> held = hold(401);
    held.subList(0, 400).forEach(holding -> rig.write(holding, "x".repeat(48_000)));
    rig.write(held.get(400), "local");
    rig.pass(1_000);
    assertThat(rig.unanswered).anyMatch(each -> Requests.stateBytes(each.request()) == 5);
  }

  @Test
  void thoseThatAreStillOnTheirWayKeepTheirPlaces() {
    List<Holding> held = hold(400);
    rig.congested = true;
    held.forEach(holding -> rig.write(holding, "x".repeat(48_000)));
    rig.pass(700);
    rig.congested = false;
    rig.pass(1);
    assertThat(rig.unanswered).filteredOn(each -> each.request().hasWrite()).hasSize(2);
  }

  private List<Holding> hold(int count) {
    return IntStream.range(0, count).mapToObj(n -> rig.hold("p" + n, 1)).toList();
  }
}
