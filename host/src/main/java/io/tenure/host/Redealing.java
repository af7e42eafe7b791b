package io.tenure.host;

import io.tenure.core.controller.CopiedFolders;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.store.Logs;
import io.tenure.core.store.Redeal;
import io.tenure.host.disk.FolderDisk;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Loop;
import io.tenure.host.net.TcpNetwork;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Redeal} before its host starts, on a thread that ends with it. */
final class Redealing {
  private static final Logger log = LoggerFactory.getLogger(Redealing.class);

  private Redealing() {}

  /** If it cannot be done, the log says why, and the folder keeps its count. */
  static void to(int count, HostSpec spec, Consumer<Throwable> onBug) throws IOException {
    var loop = new Loop("redeal", onBug);
    try (FolderDisk disk = FolderDisk.open(spec.data(), spec.quotaBytes(), loop);
        loop) {
      int old = Logs.in(disk, count).count();
      if (old == count) {
        return;
      }
      if (CopiedFolders.isCopy(disk)) {
        keep(old, count, "its folder is a copy; restart it once it has joined its cluster");
        return;
      }
      log.info("Dealing the replicas of {} loops among {}", old, count);
      var self = new Peer(spec.cluster(), spec.name(), 0, new Address(""));
      var ports =
          new Ports(
              self,
              Release.CURRENT,
              loop,
              new TcpNetwork(loop, Side.SHARDS, self, Guard.NONE, _ -> {}),
              disk,
              Runtime.getRuntime().maxMemory(),
              new SecureRandom(),
              _ -> {},
              null);
      var outcome = new CompletableFuture<@Nullable Refusal>();
      loop.execute(
          () ->
              Async.attempt(() -> Redeal.to(count, ports))
                  .whenDone(_ -> outcome.complete(null), outcome::complete));
      Refusal refusal = outcome.join();
      if (refusal != null) {
        keep(old, count, refusal.reason());
      }
    } catch (Refusal unfit) {
      throw new IOException(spec.data() + ": " + unfit.reason(), unfit);
    }
  }

  private static void keep(int old, int wanted, String why) {
    log.warn("This host keeps {} loops, and not {}: {}", old, wanted, why);
  }
}
