package io.tenure.cli.lab;

import io.tenure.cli.HostClient;
import io.tenure.core.port.Address;
import io.tenure.host.net.Endpoints;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code hosts.json}.
 *
 * @param pid of its latest process, running or not
 * @param http the base URL of its API
 * @param tls an operator's certificate file, if the lab has TLS
 * @param state {@code running}, {@code paused} or {@code stopped}, as the lab's commands left it
 */
public record LabHost(
    String cluster,
    String name,
    String rack,
    long pid,
    String address,
    String http,
    @Nullable String tls,
    String data,
    String state) {

  static final String RUNNING = "running";
  static final String PAUSED = "paused";
  static final String STOPPED = "stopped";

  public String id() {
    return cluster + "/" + name;
  }

  /** As the lab's commands left it; the process may have died since. */
  public boolean running() {
    return state.equals(RUNNING);
  }

  public HostClient client() {
    return client(tls == null ? null : Path.of(tls));
  }

  /** For a game's calls. A host logs every one of those that an operator makes. */
  public HostClient gameServersClient() {
    return client(tls == null ? null : LabCertificates.gameServerBeside(Path.of(tls)));
  }

  private HostClient client(@Nullable Path certificate) {
    return new HostClient(http, certificate, Duration.ofSeconds(30));
  }

  public Path log() {
    return Path.of(data).resolveSibling("host.log");
  }

  Path file() {
    return Path.of(data).resolveSibling("host.json");
  }

  InetSocketAddress socket() {
    return Endpoints.resolve(new Address(address));
  }

  LabHost with(long newPid, String newState) {
    return new LabHost(cluster, name, rack, newPid, address, http, tls, data, newState);
  }
}
