package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches its cluster.
 *
 * @param hosts a few hosts of one cluster, as {@code host:port}; the rest are found through them
 * @param group the id of the group that is meant, as {@code tenure status} shows it. Without TLS it
 *     is required beyond loopback, here or in the environment's {@code TENURE_GROUP}
 * @param label shown to claimants that find this client's objects owned
 * @param timeout how long a call is retried, besides any wait for an owner
 */
public record Options(
    List<String> hosts, @Nullable String group, String label, Duration timeout, Observer observer) {
  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost|127(\\.[0-9]+){3}|\\[?::1]?):[0-9]+");

  public Options {
    hosts = List.copyOf(hosts);
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("name at least one host, as host:port");
    }
    hosts.forEach(Options::requireAddress);
    if (group != null) {
      Ids.checkGroupTag(group);
    }
    if (ByteString.copyFromUtf8(label).size() > Limits.LABEL_BYTES) {
      throw new IllegalArgumentException("a label has at most " + Limits.LABEL_BYTES + " bytes");
    }
    if (timeout.toMillis() < 1 || timeout.toHours() >= 24) {
      throw new IllegalArgumentException("the timeout must be between 1 ms and a day: " + timeout);
    }
  }

  public static Options of(List<String> hosts) {
    return new Options(hosts, null, "game server", Duration.ofSeconds(15), Observer.NONE);
  }

  public Options withGroup(String group) {
    return new Options(hosts, Objects.requireNonNull(group, "group"), label, timeout, observer);
  }

  public Options withLabel(String label) {
    return new Options(hosts, group, label, timeout, observer);
  }

  public Options withTimeout(Duration timeout) {
    return new Options(hosts, group, label, timeout, observer);
  }

  public Options withObserver(Observer observer) {
    return new Options(hosts, group, label, timeout, observer);
  }

  /**
   * For a client without TLS, which could not otherwise tell that an address has passed to another
   * group.
   *
   * @throws IllegalArgumentException if the group's id is needed, and not given
   */
  public Options withRequiredGroup() {
    if (group != null || hosts.stream().allMatch(LOOPBACK.asMatchPredicate())) {
      return this;
    }
    String named = System.getenv("TENURE_GROUP");
    if (named == null || named.isEmpty()) {
      throw new IllegalArgumentException(
          "a client without TLS must name its group, as an address may pass to another's host. Give"
              + " the id that `tenure status` shows to Options.withGroup, or set TENURE_GROUP");
    }
    return withGroup(named);
  }

  private static void requireAddress(String address) {
    int colon = address.lastIndexOf(':');
    String port = address.substring(colon + 1);
    if (colon < 1
        || address.contains("://")
        || !port.matches("[1-9][0-9]{0,4}")
        || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException(
          "'"
              + address
              + "' is not host:port; give the address that a host listens on for clients");
    }
  }
}
