package io.tenure.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * What became of each claim of {@link Tenure#activateAll}, by id and in the order asked.
 *
 * @param failed none of these is owned
 */
public record Party(Map<String, Owned> owned, Map<String, TenureException> failed)
    implements AutoCloseable {
  static Party of(Map<String, CompletableFuture<Owned>> finished) {
    var owned = new LinkedHashMap<String, Owned>();
    var failed = new LinkedHashMap<String, TenureException>();
    finished.forEach(
        (id, claim) -> {
          try {
            owned.put(id, claim.join());
          } catch (CompletionException refused) {
            failed.put(id, (TenureException) Objects.requireNonNull(refused.getCause()));
          }
        });
    return new Party(Collections.unmodifiableMap(owned), Collections.unmodifiableMap(failed));
  }

  /** Releases them all side by side, as {@link Owned#close} does one. */
  @Override
  public void close() {
    new OwnedSet(List.copyOf(owned.values())).close();
  }
}
