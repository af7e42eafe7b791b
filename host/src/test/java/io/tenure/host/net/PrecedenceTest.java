package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class PrecedenceTest {
  @Test
  void onlyTheThreadThatClaimsItGoesAheadAndOnlyIfItMay() throws Exception {
    int usual = niceness();

    int ofItsChild =
        onANewThread(
            () -> {
              boolean given = Precedence.claimForThisThread();
              assertThat(niceness()).isEqualTo(given ? Math.max(-20, usual - 10) : usual);
              assertThat(ofAComputation(true)).isEqualTo(niceness());
              return onANewThread(PrecedenceTest::niceness);
            });

    assertThat(ofItsChild).isNotNegative();
    assertThat(niceness()).isEqualTo(usual);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutThePrivilegeItHoldsTheOthersBackButOnlyInAContainerOfItsOwn(boolean alone)
      throws Exception {
    var command = new ArrayList<>(List.of("prlimit", "--nice=0"));
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"));
    }
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp"));
    command.addAll(
        List.of(System.getProperty("java.class.path"), getClass().getName(), "" + alone));
    int usual = niceness();
    int rest = alone ? Math.min(19, usual + 10) : usual;

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(process.inputReader().lines())
        .containsExactly(alone + " " + List.of(usual, usual, rest) + " " + rest);
  }

  /** Prints the niceness of the claimant, of its two kinds of computation, and of the rest. */
  public static void main(String[] args) throws Exception {
    String ofClaimant =
        onANewThread(
            () ->
                Precedence.claim(Boolean.parseBoolean(args[0]))
                    + " "
                    + List.of(niceness(), ofAComputation(true), ofAComputation(false)));
    System.out.println(ofClaimant + " " + niceness());
  }

  private static int ofAComputation(boolean ahead) throws Exception {
    return onANewThread(
        () -> {
          Precedence.placeThisThread(ahead);
          return niceness();
        });
  }

  private static <T> T onANewThread(Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static int niceness() throws Exception {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
