package io.tenure.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of commands that talk to a host. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class HostOption {
  @Option(
      names = "--host",
      paramLabel = "URL",
      defaultValue = "${env:TENURE_HOST:-127.0.0.1:7480}",
      description = "Any host's HTTP address. Default: TENURE_HOST, or 127.0.0.1:7480.")
  String url;

  @Option(
      names = "--tls",
      paramLabel = "FILE",
      defaultValue = "${env:TENURE_TLS}",
      description =
          "Your file from `tenure certs`, or a folder of tls.crt, tls.key and ca.crt, for a host with TLS. Default: TENURE_TLS.")
  @Nullable Path tls;

  public HostClient client() {
    var client = new HostClient(url, tls, HostClient.USUAL_TIMEOUT);
    String group = System.getenv("TENURE_GROUP");
    if (group != null && !group.isEmpty()) {
      client.meanGroup(group);
    }
    return client;
  }
}
