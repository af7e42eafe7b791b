package io.tenure.cli.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.core.config.GroupStatus;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final GroupStatus.Handover MOVING = handover(List.of());
  private static final GroupStatus.Handover STRANDED = handover(List.of("jpn"));

  @Test
  void itWaitsForSettlingAndForEveryHandoverThatCanGoOn() {
    assertThat(done(status(true), 3)).as("the host has yet to hear of it").isFalse();
    assertThat(done(status(false), 2)).isFalse();
    assertThat(done(status(false), 1)).as("a later version implies it").isTrue();
    assertThat(done(status(true, MOVING, STRANDED), 2)).isFalse();
    assertThat(done(status(true, STRANDED), 2)).isTrue();
  }

  @Test
  void anElectionDoesNotEndTheWait() {
    var ending = new Ending(status(true));

    assertThat(ending.reached(retiring(STRANDED), 2, ofSeconds(20))).isFalse();
    assertThat(ending.reached(retiring(MOVING), 2, ofSeconds(22))).isFalse();
    assertThat(ending.reached(retiring(STRANDED), 2, ofSeconds(31))).isFalse();
    assertThat(ending.reached(retiring(STRANDED), 2, ofSeconds(41))).isTrue();
  }

  @Test
  void itFailsIfTheChangeHasLeftRecordsAtARetiredCluster() {
    assertThatThrownBy(() -> new Ending(status(true)).requireNothingLeftBehind(retiring(STRANDED)))
        .hasMessageContaining("switch no retired cluster off");
    assertThatNoException()
        .isThrownBy(
            () -> new Ending(retiring(STRANDED)).requireNothingLeftBehind(retiring(STRANDED)));
  }

  @Test
  void itWaitsUntilTheRetiredClusterIsCalledSafe() {
    assertThat(done(retiring(), 2)).isFalse();
  }

  @Test
  void itWaitsAMinuteForAnArchiverAndThenNamesTheWayOut() {
    List<String> none = List.of();
    var unarchived =
        new GroupStatus(
            2,
            true,
            retiring().clusters(),
            none,
            List.of(),
            List.of(),
            none,
            none,
            none,
            List.of("jpn"));
    var ending = new Ending(status(true));

    assertThat(Watch.progress(unarchived)).endsWith("waiting for `tenure archive` in jpn");
    assertThat(ending.reached(unarchived, 2, ofSeconds(20))).isFalse();
    assertThat(ending.reached(unarchived, 2, ofSeconds(80))).isTrue();
    assertThatThrownBy(() -> ending.requireNothingLeftBehind(unarchived))
        .hasMessageContainingAll("jpn", "tenure archive", "accept a gap");
    assertThat(done(unarchived, 2)).as("a later change does not wait for it").isTrue();
  }

  @Test
  void itSaysWhoLagsAndWhatIsStranded() {
    assertThat(Watch.progress(status(false, MOVING)))
        .isEqualTo(
            "version 2 is on 3 of 4 hosts; not settled, waiting for use/h4; unfinished lists: 1");
    assertThat(Watch.conclusions(status(true, STRANDED)))
        .containsExactly("stranded until jpn returns: mail", "aus is safe to switch off");
  }

  @Test
  void aHostThatFreezesIsNotAwaitedPastTheLimit() throws IOException {
    byte[] answer = Json.write(status(true));
    var frozen = new AtomicBoolean();
    var host = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    host.createContext(
        "/",
        exchange -> {
          if (!frozen.getAndSet(true)) {
            try (exchange) {
              exchange.sendResponseHeaders(200, answer.length);
              exchange.getResponseBody().write(answer);
            }
          }
        });
    host.start();
    try {
      var watch =
          new Watch(new HostClient("127.0.0.1:" + host.getAddress().getPort()), new Output());
      assertThatThrownBy(() -> watch.until(3, Duration.ZERO, false))
          .hasMessageContainingAll("ran out of time", "the change goes on");
    } finally {
      host.stop(0);
    }
  }

  /** Of a change that found things as they are. */
  private static boolean done(GroupStatus status, long version) {
    return new Ending(status).reached(status, version, Duration.ZERO);
  }

  private static GroupStatus retiring(GroupStatus.Handover... unfinished) {
    return status("jpn", "retired", true, unfinished);
  }

  private static GroupStatus status(boolean settled, GroupStatus.Handover... unfinished) {
    return status("use", "joined", settled, unfinished);
  }

  private static GroupStatus status(
      String cluster, String state, boolean settled, GroupStatus.Handover... unfinished) {
    List<GroupStatus.Handover> lists = List.of(unfinished);
    return new GroupStatus(
        2,
        settled,
        List.of(new GroupStatus.Cluster(cluster, state, false, 2, 4, 3, 1L, List.of())),
        settled ? List.of() : List.of("use/h4"),
        lists,
        lists.stream().filter(STRANDED::equals).toList(),
        List.of(),
        List.of(),
        List.of("aus"),
        List.of());
  }

  private static GroupStatus.Handover handover(List<String> waitsFor) {
    return new GroupStatus.Handover("mail", "mail", 3, List.of("jpn"), List.of("use"), waitsFor);
  }
}
