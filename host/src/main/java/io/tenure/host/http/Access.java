package io.tenure.host.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.regex.Pattern;

/**
 * Decides who may use a route. Without TLS, whoever can connect has every role, so the one danger
 * left is a browser that connects on behalf of a page from elsewhere.
 */
record Access(boolean loopback) {
  private static final Pattern LOCAL_NAME =
      Pattern.compile("(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+])(:[0-9]+)?");

  /** Returns the caller's principal, or throws the refusal. */
  String admit(HttpHeaders headers, Role role) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // A page can point its own name at 127.0.0.1, and then shares an origin with this host.
    if (loopback && !LOCAL_NAME.matcher(host).matches()) {
      throw new Refusal(
          ErrorCode.FORBIDDEN, "this host is on loopback; call it localhost, or by IP address");
    }
    if (role != Role.ANYONE && origin != null && !origin.equalsIgnoreCase("http://" + host)) {
      throw new Refusal(ErrorCode.FORBIDDEN, "a web page from elsewhere may not call this host");
    }
    return "";
  }
}
