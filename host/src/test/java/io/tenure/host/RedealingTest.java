package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.core.store.Logs;
import io.tenure.core.wire.HostIdentity;
import io.tenure.host.disk.FolderDisk;
import io.tenure.host.net.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RedealingTest {
  @TempDir Path folder;

  @Test
  void theFolderOfAnAdmittedHostIsDealt() throws IOException {
    admit();
    assertThat(countAfterAsking(2)).isEqualTo(2);
  }

  @Test
  void aFolderWithAFileThatWasCopiedBackKeepsItsLogs() throws IOException {
    admit();
    Path copied = folder.resolve("files/store.reached-0");
    FileTime admitted = Files.getLastModifiedTime(folder.resolve("files/controller.identity"));
    // Until the file system's coarse clock has moved on.
    do {
      Files.deleteIfExists(copied);
      Files.createFile(copied);
    } while (Files.getLastModifiedTime(copied).toMillis() <= admitted.toMillis());
    Files.setLastModifiedTime(copied, FileTime.fromMillis(1_000));

    assertThat(countAfterAsking(2)).isOne();
  }

  private void admit() throws IOException {
    var loop = new Loop("test", Throwable::printStackTrace);
    try (FolderDisk disk = FolderDisk.open(folder, OptionalLong.empty(), loop);
        loop) {
      var identity =
          HostIdentity.newBuilder()
              .setCopiedAtMs(disk.copiedAtMillis().getLast())
              .addAllCopiesMs(disk.copiedAtMillis());
      var saved = new CompletableFuture<Boolean>();
      loop.execute(
          () -> {
            Logs.allowRedeal(disk);
            disk.save(
                "controller.identity", identity.build().toByteString(), () -> saved.complete(true));
          });
      saved.join();
    }
  }

  private int countAfterAsking(int count) throws IOException {
    var local = new Address("127.0.0.1:0");
    var spec =
        new HostSpec(
            null,
            "use",
            "h1",
            folder,
            local,
            null,
            local,
            List.of(),
            Map.of(),
            OptionalLong.empty(),
            Settings.DEFAULTS,
            null,
            false,
            null);
    Redealing.to(count, spec, Throwable::printStackTrace);
    var loop = new Loop("test", Throwable::printStackTrace);
    try (FolderDisk disk = FolderDisk.open(folder, OptionalLong.empty(), loop);
        loop) {
      return Logs.in(disk, 9).count();
    }
  }
}
