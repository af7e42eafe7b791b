package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LookUpsTest {
  private static final List<InetAddress> FOUND = List.of(InetAddress.getLoopbackAddress());

  private final List<List<InetAddress>> answers = new ArrayList<>();

  @Test
  void allWhoAskWhileTheResolverIsSilentShareOneThread() {
    var threads = new ArrayList<Runnable>();
    var lookUps = new LookUps(name -> FOUND, threads::add);
    for (int i = 0; i < 1_000; i++) {
      lookUps.ask("eu-1.example.com", answers::add);
    }
    assertThat(threads).hasSize(1);

    threads.get(0).run();
    assertThat(answers).hasSize(1_000).containsOnly(FOUND);

    lookUps.ask("eu-1.example.com", answers::add);
    assertThat(threads).as("a later question is asked afresh").hasSize(2);
  }

  @Test
  void aNameKeepsItsAddressesWhileTheResolverFails() {
    var results = new ArrayDeque<>(List.of(FOUND, List.<InetAddress>of()));
    var lookUps = new LookUps(name -> results.remove(), Runnable::run);
    lookUps.ask("eu-1.example.com", answers::add);
    lookUps.ask("eu-1.example.com", answers::add);
    assertThat(answers).containsExactly(FOUND, FOUND);
  }

  @Test
  void andWhileItIsSilent() {
    var threads = new ArrayList<Runnable>();
    var lookUps = new LookUps(name -> FOUND, threads::add);
    lookUps.ask("eu-1.example.com", answers::add);
    threads.get(0).run();

    var unanswered = new CompletableFuture<List<InetAddress>>();
    lookUps.ask("eu-1.example.com", unanswered::complete);
    assertThat(unanswered).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(FOUND);
  }

  @Test
  void withNoThreadToBeHadANameHasNoAddressAndAnAddressNeedsNone() {
    var lookUps =
        new LookUps(
            name -> FOUND,
            task -> {
              throw new OutOfMemoryError("unable to create native thread");
            });
    lookUps.ask("eu-1.example.com", answers::add);
    lookUps.ask("127.0.0.1", answers::add);
    assertThat(answers).containsExactly(List.of(), FOUND);
  }
}
