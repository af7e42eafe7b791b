package io.tenure.cli.host;

import io.tenure.core.Node;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.List;
import java.util.jar.JarEntry;
import org.slf4j.LoggerFactory;

/**
 * Has Java compile the code of failovers, repairs and changes before it is needed, which is on
 * every host at once. With {@code AOTCompileEagerly}, which {@code bin/tenure host} sets, Java
 * compiles whatever the start-up cache's rehearsal did. But it waits until the classes that a
 * method uses are initialised, so this initialises them. See journal/warming.md.
 */
final class Warming {
  private static final String CLASS_OF_THE_CORE = "io/tenure/(core|placement|protocol)/.*\\.class";

  /** The host's own start comes first. */
  private static final long DELAY_MS = 3_000;

  private static final long LEAST_REST_MS = 4;
  private static final long MOST_REST_MS = 40;

  private Warming() {}

  static void start() {
    List<String> options = ManagementFactory.getRuntimeMXBean().getInputArguments();
    if (options.contains("-XX:+AOTCompileEagerly")
        && !options.contains("-XX:-AOTCompileEagerly")
        && !options.contains("-Xint")) {
      Thread.ofPlatform().daemon().name("warming").start(Warming::run);
    }
  }

  private static void run() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    try {
      Thread.sleep(DELAY_MS);
      for (String name : classesBeside(Node.class.getResource("Node.class"))) {
        long beforeMs = compilers.getTotalCompilationTime();
        Class.forName(name);
        // A compiler searches its whole queue for each method, so a long one costs several times
        // more.
        Thread.sleep(LEAST_REST_MS);
        Thread.sleep(Math.min(MOST_REST_MS, 4 * (compilers.getTotalCompilationTime() - beforeMs)));
      }
      LoggerFactory.getLogger(Warming.class).info("Its code for failovers and changes is warm");
    } catch (IOException | ClassNotFoundException | InterruptedException failed) {
      LoggerFactory.getLogger(Warming.class)
          .warn(
              "Its first failover or change will be slower, as warming failed: {}",
              failed.toString());
    }
  }

  /** The core's classes in the jar that has the given one. */
  private static List<String> classesBeside(URL oneClass) throws IOException {
    if (!(oneClass.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException(oneClass + " is in no jar");
    }
    return jar.getJarFile().stream()
        .map(JarEntry::getName)
        .filter(entry -> entry.matches(CLASS_OF_THE_CORE))
        .map(entry -> entry.substring(0, entry.lastIndexOf('.')).replace('/', '.'))
        .toList();
  }
}
