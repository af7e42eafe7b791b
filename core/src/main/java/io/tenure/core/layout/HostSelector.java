package io.tenure.core.layout;

import io.tenure.core.rpc.Refusal;
import io.tenure.placement.Site;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The hosts that an operator means: one by name, a rack, or all with some tag's value. */
record HostSelector(String tag, String value) {
  private static final String RACK = "rack";

  static HostSelector decode(String text) {
    int equals = text.indexOf('=');
    return new HostSelector(text.substring(0, equals), text.substring(equals + 1));
  }

  /**
   * Reads {@code h3}, {@code use/h3}, {@code r1} or {@code rack=r1}.
   *
   * @param nameable whether a target may be named though it has no host
   */
  static HostSelector resolve(
      String text, String cluster, List<Site> sites, Predicate<HostSelector> nameable) {
    String local = text.startsWith(cluster + "/") ? text.substring(cluster.length() + 1) : text;
    Stream<HostSelector> readings =
        local.contains("=")
            ? Stream.of(decode(local))
            : Stream.of(new HostSelector(Site.HOST, local), new HostSelector(RACK, local));
    List<HostSelector> found =
        readings.filter(t -> nameable.test(t) || sites.stream().anyMatch(t::covers)).toList();
    if (found.size() > 1) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s is both a host and a rack: say %s or %s".formatted(text, found.get(0), found.get(1)));
    }
    if (found.isEmpty()) {
      throw new Refusal(
          ErrorCode.INVALID,
          "cluster %s has no host or rack '%s'; 'tenure status --all' lists them. For another cluster's, name one of its hosts with --host"
              .formatted(cluster, text));
    }
    return found.getFirst();
  }

  boolean covers(Site site) {
    return site.has(tag, value);
  }

  @Override
  public String toString() {
    return tag + "=" + value;
  }
}
