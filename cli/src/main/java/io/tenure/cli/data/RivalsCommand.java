package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Rivals;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure object rivals}. */
@Command(
    name = "rivals",
    description =
        "Ids that a recovery has left with a second state, held or set aside. A line for each state: id, home and version.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RivalsCommand implements Runnable {
  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(index = "0", paramLabel = "CLASS")
  String className;

  @Parameters(
      index = "1..*",
      paramLabel = "ID",
      description = "Only these. Otherwise every object that has ever moved is looked up.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--state", description = "Also print the states, in base64.")
  boolean state;

  private final AtomicInteger found = new AtomicInteger();

  @Override
  public void run() {
    HostClient client = host.client();
    if (ids.isEmpty()) {
      Census.scattered(client, className, new Ticker(out::progress), id -> lookUp(client, id));
    }
    ids.forEach(id -> lookUp(client, id));
    out.progress(found + " ids have a second state.");
  }

  private void lookUp(HostClient client, String id) {
    String path =
        "/v1/catalog/%s/rivals/%s?state=%b"
            .formatted(HostClient.encode(className), HostClient.encode(id), state);
    List<Rivals.Rival> rivals =
        Backoff.retrying(() -> client.get(path, Rivals.Found.class)).rivals();
    if (!rivals.isEmpty()) {
      found.incrementAndGet();
      print(rivals);
    }
  }

  private synchronized void print(List<Rivals.Rival> rivals) {
    rivals.forEach(rival -> out.print(rival, () -> line(rival)));
  }

  private static String line(Rivals.Rival rival) {
    ObjectInfo object = rival.object();
    return "%s  %s  %d  %s%s"
        .formatted(
            Output.oneLine(object.id()),
            object.home(),
            object.version(),
            rival.setAside() ? "set aside" : object.deleted() ? "deleted" : "held",
            object.state() == null ? "" : "  " + object.state());
  }
}
