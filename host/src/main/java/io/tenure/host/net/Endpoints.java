package io.tenure.host.net;

import io.netty.util.NetUtil;
import io.tenure.core.port.Address;
import io.tenure.protocol.LookUps;
import io.tenure.protocol.Names;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between {@code host:port} and socket addresses. */
public final class Endpoints {
  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9._-]{1,253})):([0-9]{1,5})");

  private Endpoints() {}

  /** Checks the form without looking the name up. */
  public static InetSocketAddress parse(Address address) {
    Matcher parts = FORM.matcher(address.text());
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
      throw new IllegalArgumentException(
          "'" + address + "' is not an address such as 127.0.0.1:7400");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /** May wait for DNS, so it is never called on the core's thread. */
  public static InetSocketAddress resolve(Address address) {
    InetSocketAddress named = parse(address);
    List<InetSocketAddress> found = atPortOf(named, Names.lookUp(named.getHostString()));
    if (found.isEmpty()) {
      // Not the caller's mistake: a resolver that is down says the same.
      throw new UncheckedIOException(
          new UnknownHostException("the name in " + address + " has no IP address"));
    }
    return found.getFirst();
  }

  /** Gives {@code then}, on any thread, what the address stands for now, which may be nothing. */
  static void resolveAll(Address address, Consumer<List<InetSocketAddress>> then) {
    InetSocketAddress named;
    try {
      named = parse(address);
    } catch (IllegalArgumentException malformed) {
      then.accept(List.of());
      return;
    }
    LookUps.SHARED.ask(named.getHostString(), ips -> then.accept(atPortOf(named, ips)));
  }

  private static List<InetSocketAddress> atPortOf(InetSocketAddress named, List<InetAddress> ips) {
    return ips.stream().map(ip -> new InetSocketAddress(ip, named.getPort())).toList();
  }

  static boolean isNamed(Address address) {
    return Names.isName(parse(address).getHostString());
  }

  /** The host of one address with the port of another. */
  public static Address join(Address host, Address port) {
    return of(
        InetSocketAddress.createUnresolved(parse(host).getHostString(), parse(port).getPort()));
  }

  public static Address of(InetSocketAddress address) {
    return new Address(NetUtil.toSocketAddressString(address.getHostString(), address.getPort()));
  }
}
