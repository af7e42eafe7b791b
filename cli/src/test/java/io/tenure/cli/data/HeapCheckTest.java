package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.wire.SavedObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapCheckTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      heap: 64MiB
      settings: {session-ttl: 4s}
      classes:
        bag: {replicas: 1, survive: rack}
      """;

  @TempDir Path folder;

  @Test
  void aRestoreThatWouldFillAHeapIsRefusedUnfeltAndAPartThatFitsIsNot() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {})) {
      var host = lab.host("use/h1").http();
      assertThat(Ran.at(host, "backup", folder.resolve("empty")).status()).isZero();
      Path backup = backupOf(400_000, new BackupFolder(folder.resolve("empty")).open());

      try (var game = Tenure.connect(lab.host("use/h1").address());
          Owned ann = game.activate("bag", "ann", Claim.FAIL.orCreate())) {
        Ran whole = Ran.at(host, "restore", backup, "--overwrite", "--force");
        assertThat(whole.status()).as(whole.toString()).isOne();
        assertThat(whole.err()).contains("no memory for the 800000 records", "add hosts");
        ann.write(new byte[1]);
      }

      Path ids = Files.writeString(folder.resolve("ids"), "bag/p7");
      Ran part = Ran.at(host, "restore", backup, "--overwrite", "--force", "--ids", ids);
      assertThat(part.status()).as(part.toString()).isZero();
      assertThat(Ran.at(host, "object", "show", "bag/p7").status()).isZero();
    }
  }

  private Path backupOf(int objects, BackupFolder.Manifest empty) throws IOException {
    Path dir = Files.createDirectory(folder.resolve("large"));
    var backup = new BackupFolder(dir);
    try (var file = backup.new Writer("bag", "use")) {
      for (int i = 0; i < objects; i++) {
        file.append(List.of(SavedObject.newBuilder().setId("p" + i).build()));
      }
      SavedTransfersTest.seal(
          backup, empty, List.of(new ClassSize("bag", "use", file.finish(), 0)));
    }
    return dir;
  }
}
