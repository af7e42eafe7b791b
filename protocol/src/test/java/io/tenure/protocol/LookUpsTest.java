package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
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
