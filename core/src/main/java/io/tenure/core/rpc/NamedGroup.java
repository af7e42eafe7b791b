package io.tenure.core.rpc;

import io.tenure.core.port.Peer;
import io.tenure.protocol.Ids;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The group that an operator has said this host belongs to, if any. A host with an empty folder has
 * otherwise only addresses to go by, and any of those may have passed to another group.
 */
public final class NamedGroup {
  private static final Logger LOG = LoggerFactory.getLogger(NamedGroup.class);

  private final @Nullable String id;
  private @Nullable String doubt;
  private boolean required;

  NamedGroup(@Nullable String id) {
    this.id = id;
  }

  public boolean isGiven() {
    return id != null;
  }

  /** Before the host starts, if it has no TLS and is not on loopback. */
  public void require() {
    required = true;
  }

  /** Whether the host must not take its seeds' word for which group is its own. */
  public boolean isMissing() {
    return required && id == null;
  }

  public boolean is(long group) {
    return id != null && group != 0 && id.equals(Ids.groupTag(group));
  }

  /** False of zero, which stands for no group yet. */
  public boolean rulesOut(long group) {
    return id != null && group != 0 && !is(group);
  }

  /** The first host of another group that was met, for an operator who may have mistyped the id. */
  public @Nullable String doubt() {
    return doubt;
  }

  void noteStranger(Peer stranger, long group) {
    if (doubt == null) {
      doubt =
          "names group %s, but %s is in group %s. Start the right hosts, or correct --group or --join"
              .formatted(id, stranger.address(), Ids.groupTag(group));
      LOG.warn("This host {}", doubt);
    }
  }

  @Override
  public String toString() {
    return "group " + id;
  }
}
