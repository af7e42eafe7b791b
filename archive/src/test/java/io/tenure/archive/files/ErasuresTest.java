package io.tenure.archive.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.data.Erased.Fate;
import io.tenure.cli.data.Visit;
import io.tenure.core.backup.Restores;
import io.tenure.core.record.Epochs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasuresTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void anObjectsFateIsSureOnlyIfItsMarkAndTheClocksAgree(@TempDir Path folder) throws IOException {
    Bucket bucket = Bucket.at(folder.toString());
    Erasures.add(bucket, 1, "inventory", "bob", new Visit.Reach(1, 5));
    var erasures = new Erasures(bucket, 1, "group");
    long now = System.currentTimeMillis();

    assertThat(fateOf(erasures, "bob", 5, now - HOUR_MS)).isEqualTo(Fate.ERASED);
    assertThat(fateOf(erasures, "bob", 6, now + HOUR_MS)).isEqualTo(Fate.KEPT);
    assertThat(fateOf(erasures, "bob", 0, now + HOUR_MS)).isEqualTo(Fate.UNSURE);
    assertThat(fateOf(erasures, "bob", 6, now - HOUR_MS)).isEqualTo(Fate.UNSURE);
    assertThat(fateOf(erasures, "bob", 0, now + 25 * HOUR_MS)).isEqualTo(Fate.UNSURE);
    assertThat(fateOf(erasures, "ann", 0, now - HOUR_MS)).isEqualTo(Fate.KEPT);
  }

  @Test
  void orIfItWasErasedJustAfterTheCut(@TempDir Path folder) throws IOException {
    Bucket bucket = Bucket.at(folder.toString());
    long askedMs = System.currentTimeMillis();
    Erasures.add(bucket, 1, "inventory", "bob", new Visit.Reach(1, 0));
    Erasures.add(bucket, 1, "inventory", "unminted", new Visit.Reach(0, 0));
    long takenMs = System.currentTimeMillis() + 100;
    var erasures = new Erasures(bucket, 1, "group");

    assertThat(erasures.fateOf("inventory", "bob", 0, askedMs, takenMs)).isEqualTo(Fate.ERASED);
    assertThat(erasures.fateOf("inventory", "bob", 1, askedMs, takenMs)).isEqualTo(Fate.KEPT);
    assertThat(erasures.fateOf("inventory", "unminted", 0, askedMs, takenMs))
        .isEqualTo(Fate.UNSURE);
  }

  @Test
  void theListGivesTheNamesErasAndMarksOfWhatWasErased(@TempDir Path folder) throws IOException {
    Bucket bucket = Bucket.at(folder.toString());
    Erasures.add(bucket, 1, "inventory", "a/b", new Visit.Reach(Epochs.generationOfEra(3), 5));
    Erasures.add(bucket, 1, "inventory", "~gone", new Visit.Reach(0, 0));
    Erasures.add(bucket, 1, "inventory", "~unminted", Erasures.UNMINTED);
    bucket.create("erased/abc-1-2-3", new byte[0]);

    assertThat(new Erasures(bucket, 1, "group").named())
        .containsExactlyInAnyOrder(
            new Restores.Erasure("inventory", "a/b", 3, 6),
            new Restores.Erasure("inventory", "~gone", 511, 1));
  }

  private static Fate fateOf(Erasures erasures, String id, long mark, long savedMs) {
    return erasures.fateOf("inventory", id, mark, savedMs, savedMs);
  }
}
