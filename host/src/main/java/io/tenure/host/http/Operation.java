package io.tenure.host.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link OpenApi} says of a route. A route that is not described is private to Tenure's own
 * commands, or does not answer JSON.
 *
 * @param <A> the handler's answer, so the compiler holds the description to it
 */
public final class Operation<A> {
  record Description(String id, Class<?> answer, String summary, List<String> query) {}

  final String method;
  final String path;
  final Role role;
  final @Nullable Class<?> body;
  @Nullable Description description;

  Operation(String method, String path, Role role, @Nullable Class<?> body) {
    this.method = method;
    this.path = path;
    this.role = role;
    this.body = body;
  }

  /** Generated clients name their method by the id, so a released one never changes. */
  public void describe(String id, Class<A> answer, String summary, String... query) {
    description = new Description(id, answer, summary, List.of(query));
  }
}
