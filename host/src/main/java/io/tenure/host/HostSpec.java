package io.tenure.host;

import io.netty.util.NetUtil;
import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.host.lab.LabConditions;
import io.tenure.host.net.Endpoints;
import io.tenure.placement.Site;
import io.tenure.protocol.Ids;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to run one host. The constructor refuses a bad value with words for the operator.
 *
 * @param group the id of the only group that it may belong to, or null to go by {@code join}
 * @param advertise where others reach this host, if not at {@code listen}
 * @param tls its certificate file, or null to run without TLS
 * @param insecure whether it may listen beyond loopback without TLS, where anyone who connects has
 *     every role
 * @param lab null unless the host was started for a lab, and only then can faults be injected
 */
public record HostSpec(
    @Nullable String group,
    String cluster,
    String name,
    Path data,
    Address listen,
    @Nullable Address advertise,
    Address http,
    List<Address> join,
    Map<String, String> tags,
    OptionalLong quotaBytes,
    Settings settings,
    @Nullable Path tls,
    boolean insecure,
    @Nullable LabConditions lab) {

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public HostSpec {
    if (group != null) {
      Ids.checkGroupTag(group);
    }
    checkName("cluster", cluster);
    checkName("host", name);
    checkTags(tags);
    join.forEach(Endpoints::parse);
    if (tls != null && insecure) {
      throw new IllegalArgumentException("--insecure is for a host without --tls; give only one");
    }
    checkExposure(listen, tls != null || insecure);
    checkExposure(http, tls != null || insecure);
    if (advertise != null) {
      checkDialable(advertise);
    } else if (Endpoints.resolve(listen).getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "other hosts cannot dial " + listen + "; give this machine's address with --advertise");
    }
  }

  /** Whether it must name a group in order to join one. A lab's hosts are all started together. */
  boolean needsGroup() {
    return tls == null
        && lab == null
        && !Endpoints.resolve(listen).getAddress().isLoopbackAddress();
  }

  public static void checkName(String kind, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' cannot name a %s: use up to 63 letters, digits, '.', '_' and '-', starting with a letter or digit"
              .formatted(name, kind));
    }
  }

  public static void checkTags(Map<String, String> tags) {
    tags.forEach(
        (tag, value) -> {
          checkName("tag", tag);
          if (Site.BUILT_IN.contains(tag)) {
            throw new IllegalArgumentException("the tag " + tag + " is built in and cannot be set");
          }
          if (value.isBlank() || value.length() > 256) {
            throw new IllegalArgumentException(
                "the tag " + tag + " needs a value of 1 to 256 characters");
          }
        });
    Site.requireOneValueEach(tags);
  }

  /** Looks no name up: a host's own name may appear only once it runs. */
  private static void checkDialable(Address advertise) {
    InetSocketAddress parsed = Endpoints.parse(advertise);
    InetAddress ip = NetUtil.createInetAddressFromIpAddressString(parsed.getHostString());
    if (parsed.getPort() == 0
        || (ip != null && (ip.isAnyLocalAddress() || ip.isMulticastAddress()))) {
      throw new IllegalArgumentException(
          "other hosts cannot dial "
              + advertise
              + "; give --advertise this machine's own address and port");
    }
  }

  private static void checkExposure(Address address, boolean allowed) {
    InetAddress ip = Endpoints.resolve(address).getAddress();
    if (!ip.isLoopbackAddress() && !allowed) {
      throw new IllegalArgumentException(
          address
              + " is not a loopback address, and anyone who reaches it could read and change"
              + " everything; give --tls a file from `tenure certs host`, or on a network"
              + " that you trust, say --insecure");
    }
  }
}
