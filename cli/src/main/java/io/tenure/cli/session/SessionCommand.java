package io.tenure.cli.session;

import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Patience;
import io.tenure.cli.Subcommand;
import io.tenure.host.api.SessionListRoutes.Ended;
import io.tenure.host.api.SessionListRoutes.Listed;
import io.tenure.host.api.SessionListRoutes.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure session}. */
@Command(name = "session", description = "Lists or ends game servers' sessions in one cluster.")
public final class SessionCommand implements Subcommand {
  @Command(description = "Lists the live sessions, oldest first.")
  void list(@Mixin HostOption host, @Mixin Output out) {
    Listing listing = host.client().get("/v1/sessions", Listing.class);
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("SESSION", "CERTIFICATE", "LABEL"));
    for (Listed live : listing.sessions()) {
      // A game server chooses its label, which must not steer the operator's terminal.
      String label = live.label().replaceAll("\\R|\\p{Cc}", " ");
      rows.add(List.of(live.session(), live.principal().isEmpty() ? "-" : live.principal(), label));
    }
    out.print(listing, () -> Output.table(rows));
  }

  @Command(description = "Ends a session and frees its objects, once its last lease has run out.")
  void end(
      @Parameters(paramLabel = "SESSION") String session,
      @Mixin HostOption host,
      @Mixin Output out) {
    HostClient client = host.client();
    String path = "/v1/sessions/" + HostClient.encode(session) + "/end";
    // Asked again and again, since a new leader does not know that it was asked.
    new Patience(Duration.ofMinutes(2))
        .await(() -> client.post(path, Map.of(), Ended.class).ended() ? null : "its lease runs on");
    out.print(new Ended(true), () -> "session " + session + " has ended");
  }
}
