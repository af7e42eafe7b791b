package io.tenure.cli;

import picocli.CommandLine.Option;

/** The mixin of commands that talk to a host. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class HostOption {
  @Option(
      names = "--host",
      paramLabel = "URL",
      defaultValue = "${env:TENURE_HOST:-http://127.0.0.1:7480}",
      description = "Any host's HTTP address. Default: TENURE_HOST, or http://127.0.0.1:7480.")
  String url;

  public HostClient client() {
    return new HostClient(url);
  }
}
