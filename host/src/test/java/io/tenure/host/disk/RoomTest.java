package io.tenure.host.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoomTest {
  private static final long GIB = 1 << 30;

  private Path reserve;
  private Room room;
  private long usable;
  private int tries;

  @BeforeEach
  void reserveRoom(@TempDir Path folder) {
    reserve = folder.resolve("RESERVE");
    room = new Room(reserve, () -> usable, GIB);
    assertThat(room.timeToReserve(GIB)).isTrue();
    room.reserve();
  }

  @Test
  void theReserveIsSpentFirstAndKeptAgainOnceThereIsAmpleRoom() throws IOException {
    assertThat(reserve).hasSize(4 << 20);
    room.patiently(() -> failIf(Files.exists(reserve)));
    assertThat(tries).isEqualTo(2);
    assertThat(room.timeToReserve(4 << 20)).isFalse();
    assertThat(room.timeToReserve(GIB)).isTrue();
  }

  @Test
  void withoutTheReserveAWriteWaitsForRoom() throws IOException {
    room.patiently(() -> failIf(tries < 3));
    assertThat(tries).isEqualTo(4);
  }

  @Test
  void aWriteThatFailsWithRoomToSpareIsFatal() {
    usable = GIB;
    assertThatThrownBy(() -> room.patiently(() -> failIf(true))).isInstanceOf(IOException.class);
    assertThat(reserve).exists();
  }

  @ParameterizedTest
  @EnabledOnOs(OS.LINUX)
  @ValueSource(strings = {"No space left on device", "Disk quota exceeded"})
  void aDiskCanBeFullWithBytesToSpare(String reason) throws IOException {
    usable = GIB;
    room.patiently(
        () -> {
          if (++tries < 4) {
            throw new FileSystemException("draft", null, reason);
          }
        });
    assertThat(tries).isEqualTo(4);
    assertThat(reserve).doesNotExist();
  }

  /** Where the system has no German, this only repeats the case above. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void whateverLanguageTheSystemSpeaks() throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            InAnotherLanguage.class.getName(),
            reserve.toString());
    builder.environment().putAll(Map.of("LANGUAGE", "de", "LC_ALL", "C.UTF-8"));
    Process process = builder.redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(reserve).doesNotExist();
  }

  /** Meets the system's own error until the reserve is given up. */
  static final class InAnotherLanguage {
    private InAnotherLanguage() {}

    public static void main(String[] arguments) throws IOException {
      Path reserve = Path.of(arguments[0]);
      new Room(reserve, () -> GIB, GIB)
          .patiently(
              () -> {
                if (Files.exists(reserve)) {
                  Files.write(Path.of("/dev/full"), new byte[1], StandardOpenOption.WRITE);
                }
              });
    }
  }

  @Test
  void closingEndsTheWait() {
    room.close();
    assertThatThrownBy(() -> room.patiently(() -> failIf(true))).isInstanceOf(IOException.class);
  }

  private void failIf(boolean failing) throws IOException {
    tries++;
    if (failing) {
      throw new IOException("the write failed");
    }
  }
}
