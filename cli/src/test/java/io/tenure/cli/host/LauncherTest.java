package io.tenure.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code bin/tenure}, in a built checkout whose Java only says which locale it was given. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LauncherTest {
  @TempDir Path root;
  private Process launcher;

  @BeforeEach
  void layOut() throws IOException {
    for (String folder : List.of("bin", "jdk/bin", "cli/src/main", "target/run")) {
      Files.createDirectories(root.resolve(folder));
    }
    for (String file : List.of("pom.xml", "cli/pom.xml", "jdk/release", "target/run/tenure.jar")) {
      Files.createFile(root.resolve(file));
    }
    script("bin/tenure", Files.readString(Path.of("../bin/tenure")));
    script("bin/find-jdk", "#!/bin/sh\necho " + root.resolve("jdk"));
    script("jdk/bin/java", "#!/bin/sh\necho started in $(locale charmap); exit 1");
  }

  @AfterEach
  void stop() {
    launcher.destroyForcibly();
  }

  @Test
  void anOldLockThatNamesTheStartingProcessItselfIsBroken() throws IOException {
    assertThat(hostAfter("ln -s $$ target/run/lock; touch -h -t 202001010000 target/run/lock"))
        .contains("started");
  }

  /** In another container, its holder has this process's id, or one that nothing has here. */
  @ParameterizedTest
  @ValueSource(strings = {"$$", "999999999"})
  void aFreshLockIsAwaitedWhateverProcessItNames(String holder) throws IOException {
    launch("ln -s " + holder + " target/run/lock; touch -h -t 209901010000 target/run/lock");
    var said = launcher.inputReader(UTF_8);
    assertThat(said.readLine()).contains("waiting for another command");
    Files.deleteIfExists(root.resolve("target/run/lock"));
    assertThat(said.lines()).anyMatch(line -> line.contains("started"));
  }

  @Test
  void aHolderWhoseLockWasBrokenLeavesTheNextHoldersLockAndRehearsal() throws IOException {
    script("jdk/bin/java", "#!/bin/sh\nln -sf next target/run/lock; echo started; exit 1");
    assertThat(hostAfter("mkdir target/run/rehearsal-next")).contains("started");
    assertThat(Files.readSymbolicLink(root.resolve("target/run/lock"))).hasToString("next");
    assertThat(root.resolve("target/run/rehearsal-next")).exists();
  }

  @Test
  void anOldLockThatNamesSomeOtherLiveProcessIsBroken() throws IOException {
    assertThat(hostAfter("ln -s $PPID target/run/lock; touch -h -t 202001010000 target/run/lock"))
        .contains("started");
  }

  @Test
  void soIsOneFromBeforeTheClockWasSetBack() throws IOException {
    assertThat(hostAfter("ln -s $PPID target/run/lock; touch -h -t 209901010000 target/run/lock"))
        .contains("started");
  }

  @Test
  void withNoLocaleArgumentsAreReadAsUtf8() throws IOException {
    assertThat(hostAfter("unset LANG LC_ALL LC_CTYPE")).contains("started in UTF-8");
  }

  @Test
  void aReleaseThatWasPreparedElsewhereStartsAtOnceIfItsJarKeptItsTime() throws IOException {
    script("jdk/bin/java", "#!/bin/sh\ncase $2 in *Output=*) touch ${2#*=};; *) echo $*;; esac");
    String home = "export XDG_CACHE_HOME=$PWD/home; ";
    String release = "rm pom.xml; mkdir lib copy; touch -t 202001010000 lib/tenure.jar; ";
    assertThat(
            hostAfter(
                home + release + "bin/tenure prepare 2>/dev/null; cp -a bin lib copy; cd copy"))
        .contains("copy/lib/cache-")
        .doesNotContain("preparing");
    assertThat(hostAfter(home + "cd copy; touch lib/tenure.jar"))
        .contains("preparing", "/home/tenure/");
  }

  @Test
  void aHostWithAStartUpCacheCompilesItsRareCodeAhead() throws IOException {
    script("jdk/bin/java", "#!/bin/sh\ncase $2 in *Output=*) touch ${2#*=};; *) echo $*;; esac");
    assertThat(hostAfter("true")).contains("-XX:+AOTCompileEagerly");
  }

  private String hostAfter(String commands) throws IOException {
    launch(commands);
    return new String(launcher.getInputStream().readAllBytes(), UTF_8);
  }

  private void launch(String commands) throws IOException {
    launcher =
        new ProcessBuilder("bash", "-c", commands + "; exec bin/tenure host host.yaml")
            .directory(root.toFile())
            .redirectErrorStream(true)
            .start();
  }

  private void script(String name, String text) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(root.resolve(name), text), PosixFilePermissions.fromString("rwx------"));
  }
}
