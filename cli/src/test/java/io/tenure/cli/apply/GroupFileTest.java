package io.tenure.cli.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class GroupFileTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFileIsReadOnlyOnceSoThatItMayBeAPipe(@TempDir Path folder) throws Exception {
    Path pipe = folder.resolve("group.yaml");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process writer =
        new ProcessBuilder("sh", "-c", "echo 'clusters: {eu: {http: a}}' > \"$0\"", pipe.toString())
            .start();

    assertThat(GroupFile.read(pipe).staying()).containsExactly("eu");
    assertThat(writer.waitFor()).isZero();
  }
}
