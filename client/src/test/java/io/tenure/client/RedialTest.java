package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.RENEW;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Response;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connections that go silent with no reset. The object's primary is b. */
class RedialTest {
  private final Rig rig = new Rig();
  private final Holding holding = rig.hold("p", 1);

  @ParameterizedTest
  @ValueSource(ints = {10, 200_000})
  void eachForgottenConnectionCostsASaveAboutASecond(int stateBytes) {
    for (int drop = 0; drop < 8; drop++) {
      rig.forgetConnections();
      var save = rig.write(holding, "x".repeat(stateBytes));
      long began = rig.nowNanos();

      rig.next(WRITE).succeed();

      assertThat(save.value).isNotNull();
      assertThat(rig.nowNanos() - began).isLessThan(1_100_000_000L);
      rig.pass(3_000);
    }
    assertThat(rig.session).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 3_400, 3_700, 4_000, 4_300, 4_600})
  void aSaveGoesOnWithinASecondOfEachOutagesEnd(int outageMillis) {
    for (int outage = 0; outage < 4; outage++) {
      rig.forgetConnections();
      rig.noNewConnections = true;
      var save = rig.write(holding, "x");
      rig.pass(outageMillis);
      rig.noNewConnections = false;
      long ended = rig.nowNanos();

      rig.next(WRITE).succeed();

      assertThat(save.value).isNotNull();
      assertThat(rig.nowNanos() - ended).isLessThan(1_000_000_000L);
      rig.pass(4_000);
    }
    assertThat(rig.session).isOne();
  }

  @Test
  void aConnectionThatOnceAnsweredLateIsStillOvertakenAfterAnOutage() {
    rig.congested = true;
    rig.write(holding, "x");
    Rig.Sent slow = rig.next(WRITE);
    rig.unanswered.add(slow);
    rig.pass(1_100);
    rig.unanswered.remove(slow);
    slow.succeed();
    rig.next(WRITE).succeed();
    rig.congested = false;

    rig.forgetConnections();
    rig.noNewConnections = true;
    rig.write(holding, "y");
    rig.pass(1_600);
    rig.noNewConnections = false;
    long ended = rig.nowNanos();

    rig.next(WRITE).succeed();

    assertThat(rig.nowNanos() - ended).isLessThan(1_000_000_000L);
  }

  @Test
  void aConnectionThatSpeaksAfterAnOutageIsReplacedThoughItCannotHear() {
    rig.congested = true;
    rig.write(holding, "x");
    Rig.Sent first = rig.next(WRITE);
    rig.unanswered.add(first);
    rig.pass(900);
    rig.unanswered.remove(first);
    first.succeed();
    rig.congested = false;

    rig.forgetConnections();
    rig.noNewConnections = true;
    rig.write(holding, "y");
    rig.pass(1_600);
    rig.noNewConnections = false;
    long ended = rig.nowNanos();
    first.client().receiving();

    rig.next(WRITE).succeed();

    assertThat(rig.nowNanos() - ended).isLessThan(200_000_000L);
  }

  @Test
  void aPathThatDropsLargePacketsDelaysOneSaveAndGetsTheNextOnceItIsMended() {
    rig.narrow.add("b:1");
    for (int saves = 0; saves < 40; saves++) {
      rig.write(holding, "x".repeat(2_000));
      long began = rig.nowNanos();

      Rig.Sent save = rig.next(WRITE);
      save.succeed();

      assertThat(save.host()).isEqualTo("a:1");
      assertThat(rig.nowNanos() - began).isLessThan(saves == 0 ? 1_500_000_000L : 10_000_000L);
      rig.pass(500);
    }

    rig.narrow.clear();
    var hosts = new HashSet<String>();
    for (int saves = 0; saves < 24; saves++) {
      rig.write(holding, "x".repeat(2_000));
      Rig.Sent save = rig.next(WRITE);
      save.succeed();
      hosts.add(save.host());
      rig.pass(500);
    }
    assertThat(hosts).contains("b:1");
  }

  @Test
  void aPathThatFailsAgainSoonAfterAnOutageIsLeftAsQuicklyAsTheFirstTime() {
    for (int outages = 0; outages < 3; outages++) {
      rig.narrow.add("b:1");
      assertThat(slowestOfSaves(20)).isBetween(1_000_000_000L, 1_500_000_000L);
      rig.narrow.clear();
      slowestOfSaves(16);
    }
  }

  private long slowestOfSaves(int count) {
    long slowest = 0;
    for (int saves = 0; saves < count; saves++) {
      rig.write(holding, "x".repeat(2_000));
      long began = rig.nowNanos();
      rig.next(WRITE).succeed();
      slowest = Math.max(slowest, rig.nowNanos() - began);
      rig.pass(500);
    }
    return slowest;
  }

  @Test
  void aHostThatHasStalledIsDialledOnlyOnceMoreAndNotAfterItAnswers() {
    var save = rig.write(holding, "x");
    Rig.Sent stalled = rig.next(WRITE);
    rig.silent.add("b:1");
    rig.pass(1_100);
    assertThat(rig.connectionsTo("b:1")).isEqualTo(2);

    stalled.succeed();

    assertThat(save.value).isNotNull();
    assertThat(rig.connectionsTo("b:1")).isOne();
  }

  @Test
  void aSessionLastsThoughEachRenewalHoldsItsConnectionUpForLongerThanANewOneTakes() {
    rig.congested = true;
    rig.renewing = false;
    for (int renewals = 0; renewals < 30; renewals++) {
      Rig.Sent renewal = rig.next(RENEW);
      rig.unanswered.add(renewal);
      rig.pass(1_200);
      rig.unanswered.remove(renewal);
      if (rig.isOpen(renewal)) {
        renewal.answer(Response.newBuilder().setLease(rig.lease));
      }
    }

    assertThat(rig.session).isOne();
    assertThat(rig.closedSessions).isEmpty();
  }

  @Test
  void anUploadThatTakesSecondsIsNotOvertakenEachTime() {
    rig.congested = true;
    var save = rig.write(holding, "x".repeat(200_000));

    var seen = new HashSet<Rig.Sent>();
    while (save.value == null && save.code == null) {
      rig.pass(1);
      for (Rig.Sent upload : rig.unanswered) {
        if (seen.add(upload)) {
          rig.after(
              1_900_000_000L,
              () -> {
                rig.unanswered.remove(upload);
                if (rig.isOpen(upload)) {
                  upload.succeed();
                }
              });
        }
      }
    }

    assertThat(save.value).isNotNull();
  }
}
