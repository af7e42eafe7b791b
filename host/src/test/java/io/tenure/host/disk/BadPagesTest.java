package io.tenure.host.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadPagesTest {
  private static final int PAGE = 4096;
  private static final int SIZE = 3 * PAGE + 100;

  @Test
  void aPageThatFailsOneProcessIsZerosToTheNext(@TempDir Path folder) throws IOException {
    assertThatThrownBy(() -> start(folder).read(0, ByteBuffer.allocate(SIZE)))
        .isInstanceOf(IOException.class);

    var read = ByteBuffer.allocate(2 * SIZE);
    start(folder).read(10, read);
    var expected = new byte[SIZE];
    Arrays.fill(expected, (byte) 1);
    Arrays.fill(expected, PAGE, 2 * PAGE, (byte) 0);
    assertThat(read.flip()).isEqualTo(ByteBuffer.wrap(expected, 10, SIZE - 10));
  }

  @Test
  void aWriteIntoItIsWidenedToWholePagesButOnlyByTheNext(@TempDir Path folder) throws IOException {
    var data = ByteBuffer.wrap(new byte[] {9, 7, 7, 7, 7}, 1, 4);
    BadPages first = start(folder);
    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> first.widen(PAGE - 2, data)).isInstanceOf(IOException.class);
    }

    var expected = new byte[2 * PAGE];
    Arrays.fill(expected, 0, PAGE - 2, (byte) 1);
    Arrays.fill(expected, PAGE - 2, PAGE + 2, (byte) 7);
    assertThat(start(folder).widen(PAGE - 2, data)).isEqualTo(ByteBuffer.wrap(expected));
  }

  private static BadPages start(Path folder) {
    return new BadPages(
        folder.resolve("log-1"),
        folder.resolve("note"),
        (offset, into) -> {
          for (long at = offset; at < SIZE && into.hasRemaining(); at++) {
            if (at / PAGE == 1) {
              throw new IOException("Input/output error");
            }
            into.put((byte) 1);
          }
        });
  }
}
