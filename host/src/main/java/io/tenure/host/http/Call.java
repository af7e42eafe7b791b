package io.tenure.host.http;

import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, apart from its body. All its text is already percent-decoded.
 *
 * @param principal who the caller's certificate says it is; empty without TLS
 * @param exposed whether it came with no TLS, and not by loopback
 */
public record Call(
    Map<String, String> parts, Map<String, String> parameters, String principal, boolean exposed) {
  public static final String GROUP = "group";

  /** The part of the path that matched {@code {name}}. */
  public String path(String name) {
    return Objects.requireNonNull(parts.get(name), name);
  }

  public @Nullable String query(String name) {
    return parameters.get(name);
  }

  /** The group that it names. No handler runs at a host of another. */
  public @Nullable String group() {
    return query(GROUP);
  }

  /** True for {@code ?name} and {@code ?name=true}. */
  public boolean flag(String name) {
    return switch (parameters.getOrDefault(name, "false")) {
      case "", "true" -> true;
      case "false" -> false;
      default -> throw new Refusal(ErrorCode.INVALID, name + " must be true or false");
    };
  }
}
