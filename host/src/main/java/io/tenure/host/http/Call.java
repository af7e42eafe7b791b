package io.tenure.host.http;

import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request, apart from its body. All its text is already percent-decoded.
 *
 * @param parameters those of the query, but for the group
 * @param group the one that it names, as any call may. No handler runs at a host of another
 * @param principal who the caller's certificate says it is; empty without TLS
 * @param exposed whether it came with no TLS, and not by loopback
 */
public record Call(
    Map<String, String> parts,
    Map<String, String> parameters,
    @Nullable String group,
    String principal,
    boolean exposed) {
  public static final String GROUP = "group";

  public Call(
      Map<String, String> parts, Map<String, String> query, String principal, boolean exposed) {
    this(parts, withoutGroup(query), query.get(GROUP), principal, exposed);
  }

  /** The part of the path that matched {@code {name}}. */
  public String path(String name) {
    return Objects.requireNonNull(parts.get(name), name);
  }

  public @Nullable String query(String name) {
    return parameters.get(name);
  }

  /** True for {@code ?name} and {@code ?name=true}. */
  public boolean flag(String name) {
    return switch (parameters.getOrDefault(name, "false")) {
      case "", "true" -> true;
      case "false" -> false;
      default -> throw new Refusal(ErrorCode.INVALID, name + " must be true or false");
    };
  }

  private static Map<String, String> withoutGroup(Map<String, String> query) {
    if (!query.containsKey(GROUP)) {
      return query;
    }
    var rest = new HashMap<>(query);
    rest.remove(GROUP);
    return rest;
  }
}
