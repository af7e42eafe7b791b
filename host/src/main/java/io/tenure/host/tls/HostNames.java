package io.tenure.host.tls;

import io.netty.util.NetUtil;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.host.net.Endpoints;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A certificate's alternative names.
 *
 * @param host the one that it is bound to, as {@code cluster/name}. An unbound one can speak as any
 *     host, in a group that still accepts it
 * @param addresses DNS names and IP addresses
 */
public record HostNames(Optional<String> host, List<String> addresses) {
  /** A name of its own, since the CN of a certificate from before 0.4.1 may be anything. */
  public static final String URI_PREFIX = "urn:tenure:host:";

  /** A DNS name and an IP address, as X.509 numbers them. */
  private static final Set<?> ADDRESS_TYPES = Set.of(2, 7);

  /** What is wrong with an unbound certificate, and the way out. */
  public static final String UNBOUND =
      "is bound to no host, so its key could speak as any; make one with `tenure certs host"
          + " CLUSTER/HOST`, or have your own authority add URI:"
          + URI_PREFIX
          + "CLUSTER/HOST";

  /**
   * Reads them.
   *
   * @throws IllegalArgumentException if they are malformed
   */
  public static HostNames of(X509Certificate certificate) {
    try {
      Collection<List<?>> found = certificate.getSubjectAlternativeNames();
      Collection<List<?>> names = found == null ? List.of() : found;
      return new HostNames(
          names.stream()
              .map(name -> "" + name.get(1))
              .filter(name -> name.startsWith(URI_PREFIX))
              .map(name -> name.substring(URI_PREFIX.length()))
              .findFirst(),
          names.stream()
              .filter(name -> ADDRESS_TYPES.contains(name.get(0)))
              .map(name -> "" + name.get(1))
              .toList());
    } catch (CertificateParsingException malformed) {
      throw new IllegalArgumentException(malformed.getMessage(), malformed);
    }
  }

  /** The address counts too, since packets for it go to the host that claims it. */
  boolean allow(Peer peer) {
    return host.isEmpty() || (host.get().equals(peer.toString()) && covers(peer.address()));
  }

  boolean covers(Address address) {
    String machine = Endpoints.parse(address).getHostString();
    return addresses.stream().anyMatch(name -> covers(name, machine));
  }

  private static boolean covers(String name, String machine) {
    byte[] ip = NetUtil.createByteArrayFromIpAddressString(machine);
    return ip != null
        ? Arrays.equals(ip, NetUtil.createByteArrayFromIpAddressString(name))
        : name.equalsIgnoreCase(machine)
            || name.equalsIgnoreCase(machine.replaceFirst("^[^.]+", "*"));
  }
}
