package io.tenure.archive.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetOutTest {
  @Test
  void aFileThatIsBeingWrittenHasNoNameForAKillToLeave(@TempDir Path folder) throws IOException {
    List<Path> before = temporaryFiles();
    var named = new ArrayList<Path>();
    Changes none =
        () -> {
          named.addAll(temporaryFiles());
          // Another process's file has a name for an instant.
          for (int look = 0; look < 20; look++) {
            named.retainAll(temporaryFiles());
          }
          return null;
        };
    assertThat(ParquetOut.create(Bucket.at(folder.toString()), "a/file", none, "")).isTrue();
    assertThat(named).isSubsetOf(before);
  }

  private static List<Path> temporaryFiles() throws IOException {
    try (Stream<Path> all = Files.list(Path.of(System.getProperty("java.io.tmpdir")))) {
      return all.filter(file -> file.getFileName().toString().startsWith("tenure-archive-"))
          .toList();
    }
  }
}
