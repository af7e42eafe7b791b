package io.tenure.archive.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.archive.bucket.Bucket;
import io.tenure.cli.data.Erased.Fate;
import io.tenure.cli.data.Visit;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ErasuresTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void anObjectsFateIsSureOnlyIfItsMarkAndTheClocksAgree(@TempDir Path folder) throws IOException {
    Bucket bucket = Bucket.at(folder.toString());
    Erasures.add(bucket, 1, "inventory", "bob", new Visit.Reach(1, 5));
    var erasures = new Erasures(bucket, 1, "group");
    long now = System.currentTimeMillis();

    assertThat(erasures.fateOf("inventory", "bob", 5, now - HOUR_MS)).isEqualTo(Fate.ERASED);
    assertThat(erasures.fateOf("inventory", "bob", 6, now + HOUR_MS)).isEqualTo(Fate.KEPT);
    assertThat(erasures.fateOf("inventory", "bob", 0, now + HOUR_MS)).isEqualTo(Fate.UNSURE);
    assertThat(erasures.fateOf("inventory", "bob", 6, now - HOUR_MS)).isEqualTo(Fate.UNSURE);
    assertThat(erasures.fateOf("inventory", "bob", 0, now + 25 * HOUR_MS)).isEqualTo(Fate.KEPT);
    assertThat(erasures.fateOf("inventory", "ann", 0, now - HOUR_MS)).isEqualTo(Fate.KEPT);
  }

  @Test
  @ExpectedToFail(
      value = "backup-during-erasure-refused: a backup's time is a little after its cut",
      withExceptions = AssertionError.class)
  void orIfItWasErasedJustAfterTheCut(@TempDir Path folder) throws IOException {
    Bucket bucket = Bucket.at(folder.toString());
    Erasures.add(bucket, 1, "inventory", "bob", new Visit.Reach(1, 0));
    long takenMs = System.currentTimeMillis() + 100;

    assertThat(new Erasures(bucket, 1, "group").fateOf("inventory", "bob", 0, takenMs))
        .isEqualTo(Fate.ERASED);
  }
}
