package io.tenure.client;

import java.util.List;

/**
 * The objects of {@link Tenure#activateTogether}. Each is owned, wanted and lost by itself from
 * here on.
 *
 * @param all in the order asked
 */
public record OwnedSet(List<Owned> all) implements AutoCloseable {
  public OwnedSet {
    all = List.copyOf(all);
  }

  public Owned get(ObjectName name) {
    return all.stream()
        .filter(each -> each.className().equals(name.className()) && each.id().equals(name.id()))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(name + " is not among " + all));
  }

  /** Releases them all side by side, as {@link Owned#close} does one. */
  @Override
  public void close() {
    for (Owned each : all) {
      var unused = each.releaseAsync();
    }
    all.forEach(Owned::close);
  }
}
