package io.tenure.peers.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** A peer whose servers are Java programs. They get the Java options of Tenure's hosts. */
public abstract class JavaDriver extends Driver {
  @Option(names = "--heap", description = "Each server's heap.")
  String heap = "6g";

  @Option(
      names = "--tuned",
      description =
          "Use the settings that cost least, and the parallel collector, not the makers'.")
  protected boolean tuned;

  /** Starts a server, whose first argument is its folder. */
  protected final void startServer(Servers servers, int index, Class<?> main, Object... arguments)
      throws IOException {
    Path folder = Files.createDirectories(servers.folder(index));
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + System.getProperty("tenure.options"),
                "-Xms" + heap,
                "-Xmx" + heap,
                "-Djava.net.preferIPv4Stack=true",
                "-Dlogging.path=" + folder,
                "-Djava.io.tmpdir=" + folder));
    if (tuned) {
      command.addAll(List.of("-XX:-UseG1GC", "-XX:+UseParallelGC", "-XX:MaxGCPauseMillis=10000"));
    }
    for (String opened :
        List.of(
            "java.lang",
            "java.nio",
            "java.util",
            "java.util.zip",
            "sun.nio.ch",
            "jdk.internal.misc")) {
      command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED");
    }
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), main.getName(), folder.toString()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    servers.start(command, Map.of());
  }
}
