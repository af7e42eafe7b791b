package io.tenure.cli.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Callback;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.client.Options;
import io.tenure.client.net.EventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      settings: {session-ttl: 30s}
      classes: {inventory: {replicas: 1, survive: rack}}
      """;

  private final EventLoop loop = new EventLoop(null);

  @Test
  void aResidentGoesOnSavingAfterAWriteOfUnknownOutcome(@TempDir Path folder) throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    Workload workload =
        Workload.read(Files.writeString(folder.resolve("load.yaml"), "resident-save: 20ms\n"));
    try (loop;
        Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      Site site = onLoop(() -> site(workload, lab.host("use/h1").address()));
      var granted = new CompletableFuture<Holding>();
      loop.execute(() -> activate(site, granted));
      Holding resident = granted.get(30, SECONDS);
      loop.execute(() -> site.keep(resident));

      lab.pause("use/h1");
      await(() -> site.meter.tally().incidents().containsKey("write UNKNOWN"));
      long known = resident.contents().getVersion();
      lab.resume("use/h1");

      await(() -> resident.contents().getVersion() > known + 2);
      assertThat(onLoop(() -> List.copyOf(site.meter.tally().wrong()))).isEmpty();
    }
  }

  private Site site(Workload workload, String address) {
    List<String> hosts = List.of(address);
    var site =
        new Site(
            loop,
            new Region("use", 1, hosts, null, true),
            new Stripe(0, 1),
            new Draws(workload, loop.random()),
            new Servers(loop, List.of(Options.of(hosts).withTimeout(Duration.ofSeconds(1)))));
    long now = loop.nowNanos();
    site.meter.measure(new Meter.Timing(now, now + SECONDS.toNanos(600), 0));
    return site;
  }

  /** Until it is granted, since a host that has just started may outlast the short timeout. */
  private static void activate(Site site, CompletableFuture<Holding> granted) {
    Callback<Holding> callback = Callback.of(granted::complete, _ -> activate(site, granted));
    site.servers.any().activate("inventory", "resident", Claim.FAIL.orCreate(), callback);
  }

  private void await(BooleanSupplier condition) throws InterruptedException {
    for (int waited = 0; !onLoop(condition::getAsBoolean); waited += 20) {
      assertThat(waited).as("milliseconds waited").isLessThan(30_000);
      Thread.sleep(20);
    }
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }
}
