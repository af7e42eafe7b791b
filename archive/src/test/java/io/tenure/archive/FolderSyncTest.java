package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Upkeep;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Which folders of an archive are synced, as the JVM's recorder sees it. */
class FolderSyncTest {
  @TempDir Path temporary;

  @Test
  void aFileIsNotCreatedUnderFoldersThatAKilledArchiverLeftUnsynced() throws Throwable {
    Path root = temporary.resolve("archive");
    Path series = Files.createDirectories(root.resolve("changes/inventory"));

    assertThat(synced(() -> Bucket.at(root.toString()).create("changes/inventory/1", new byte[1])))
        .contains(temporary, root, root.resolve("changes"), series);
  }

  @Test
  void aNameThatIsTakenIsMadeDurableToo() throws Throwable {
    Bucket bucket = Bucket.at(temporary.toString());
    Path series = Files.createDirectories(temporary.resolve("changes"));
    Files.createFile(series.resolve("1"));

    assertThat(synced(() -> assertThat(bucket.create("changes/1", new byte[1])).isFalse()))
        .contains(series);
  }

  @Test
  void anErasureSyncsTheFoldersThatAnEarlierRunDeletedFrom() throws Throwable {
    Path root = temporary.resolve("archive");
    Archive archive = Archive.openOrMake(root.toString(), "group");
    Path series = Files.createDirectories(root.resolve("changes/inventory/a/1-of-1"));
    Path base = Files.createDirectories(root.resolve("bases/1/inventory"));

    assertThat(synced(() -> new Upkeep(archive).scrub("inventory", List.of("ann"))))
        .contains(series, base, root.resolve(Bucket.PARTIAL));
  }

  private List<Path> synced(Executable work) throws Throwable {
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.execute();
      return pathsIn(recording);
    }
  }

  private List<Path> pathsIn(Recording recording) throws IOException {
    Path events = temporary.resolve("events.jfr");
    recording.dump(events);
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
