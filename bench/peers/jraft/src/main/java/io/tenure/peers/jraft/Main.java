package io.tenure.peers.jraft;

import io.tenure.peers.common.Driver;
import io.tenure.peers.common.Servers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "run jraft", description = "Measures cycles on three bare SOFAJRaft servers.")
final class Main extends Driver {
  @Option(names = "--heap", description = "Each server's heap.")
  String heap = "6g";

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  @Override
  protected Best best() {
    return new Best(4000, 64, 64);
  }

  @Override
  protected Started start(Servers servers, int keys) throws IOException, InterruptedException {
    List<Integer> ports = Servers.freePorts(2 * Servers.COUNT);
    List<Integer> clientPorts = ports.subList(Servers.COUNT, ports.size());
    List<String> members =
        ports.stream().limit(Servers.COUNT).map(port -> Servers.HOST + ":" + port).toList();
    for (int i = 0; i < Servers.COUNT; i++) {
      Path folder = Files.createDirectories(servers.folder(i));
      var command = new ArrayList<>(java(folder));
      command.addAll(
          List.of(
              Server.class.getName(),
              folder.toString(),
              String.join(",", members),
              members.get(i),
              clientPorts.get(i).toString(),
              Integer.toString(keys)));
      servers.start(command, Map.of());
    }
    return new Started("SOFAJRaft 1.4.1", servers.await(() -> JraftPeer.findLeader(clientPorts)));
  }

  private List<String> java(Path folder) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms" + heap,
                "-Xmx" + heap,
                "-XX:+UseParallelGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.net.preferIPv4Stack=true",
                "-Dlogging.path=" + folder,
                "-Djava.io.tmpdir=" + folder));
    for (String opened :
        List.of("java.lang", "java.nio", "java.util", "sun.nio.ch", "jdk.internal.misc")) {
      command.add("--add-opens=java.base/" + opened + "=ALL-UNNAMED");
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    return command;
  }
}
