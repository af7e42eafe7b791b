package io.tenure.host.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.log.HostLog;
import io.tenure.host.net.Guard;
import io.tenure.protocol.tls.Identity.Kind;
import io.tenure.protocol.wire.ErrorCode;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides who may use a route. Beside the certificate, it looks for a page from elsewhere: a
 * browser lends any page its place on loopback, and its operator's certificate.
 */
record Access(Guard guard, Channel channel) {
  private static final Logger LOG = LoggerFactory.getLogger(Access.class);
  private static final Pattern LOCAL_NAME =
      Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");
  private static final Set<Kind> MEMBERS =
      Set.of(Kind.HOST, Kind.OPERATOR, Kind.GAME_SERVER, Kind.READER);
  private static final Set<Kind> SCRAPERS =
      Set.of(Kind.HOST, Kind.OPERATOR, Kind.GAME_SERVER, Kind.READER, Kind.METRICS);
  private static final Set<Kind> READERS = Set.of(Kind.READER, Kind.OPERATOR);
  private static final Set<Kind> OWNERS = Set.of(Kind.GAME_SERVER, Kind.OPERATOR, Kind.LIMITED);
  private static final Set<Kind> OPERATORS = Set.of(Kind.OPERATOR);

  /** Returns the caller's principal, or throws the refusal. */
  String admit(HttpRequest request, Role role) {
    String host = request.headers().get(HttpHeaderNames.HOST, "localhost");
    // A page can point its own name at 127.0.0.1, and then shares an origin with this host.
    // With TLS the browser itself refuses that name.
    if (!guard.encrypts() && onLoopback() && !LOCAL_NAME.matcher(host).matches()) {
      throw forbidden("this host is on loopback; call it localhost, or by IP address");
    }
    refuseForeignPage(request, host, role);
    return switch (role) {
      case PUBLIC -> "";
      case METRICS -> guard.admit(channel, SCRAPERS);
      case ANYONE -> guard.admit(channel, MEMBERS);
      case GAME_SERVER -> guard.admit(channel, OWNERS);
      case READER -> guard.admit(channel, READERS);
      case OPERATOR -> logged(request, guard.admit(channel, OPERATORS));
      case OPERATOR_STEP -> guard.admit(channel, OPERATORS);
    };
  }

  /** Records who asks for each action. Looking is no action. */
  private String logged(HttpRequest request, String operator) {
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      Refusal bar = HostLog.barToOperators();
      if (bar != null) {
        throw bar;
      }
      LOG.info(
          "{} at {} asks {} {}",
          operator.isEmpty() ? "a caller with no certificate" : "operator " + operator,
          channel.remoteAddress(),
          request.method(),
          request.uri().replaceAll("\\P{Graph}", "?"));
    }
    return operator;
  }

  private void refuseForeignPage(HttpRequest request, String host, Role role) {
    HttpHeaders headers = request.headers();
    String own = (guard.encrypts() ? "https://" : "http://") + host;
    // An image or a script is fetched without an origin. A link to the console must still work.
    boolean embedded =
        headers.get("sec-fetch-site", "none").endsWith("-site")
            && !(role.compareTo(Role.ANYONE) <= 0
                && headers.contains("sec-fetch-dest", "document", true));
    if (embedded || !headers.get(HttpHeaderNames.ORIGIN, own).equalsIgnoreCase(own)) {
      throw forbidden("a web page from elsewhere may not call this host");
    }
    // An old browser posts a form without an origin, but no form can claim to be JSON.
    if (request.method().equals(HttpMethod.POST)
        && headers.get(HttpHeaderNames.USER_AGENT, "").startsWith("Mozilla/")
        && !HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(
            HttpUtil.getMimeType(request))) {
      throw forbidden("a browser must post with Content-Type: application/json");
    }
  }

  boolean isExposed() {
    return !guard.encrypts()
        && !((InetSocketAddress) channel.localAddress()).getAddress().isLoopbackAddress();
  }

  private boolean onLoopback() {
    return ((InetSocketAddress) channel.parent().localAddress()).getAddress().isLoopbackAddress();
  }

  private static Refusal forbidden(String reason) {
    return new Refusal(ErrorCode.FORBIDDEN, reason);
  }
}
