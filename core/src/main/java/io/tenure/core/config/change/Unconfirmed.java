package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;

/**
 * Questions about a superseded holder's change that only a standby which is gone could have
 * confirmed. It was either acknowledged, or passed over while another seat kept the object. Where
 * no other seat's record can tell which, it waits for an operator's word.
 */
public record Unconfirmed(ConfigurationOrBuilder configuration, ListChain chain, KeeperList list) {
  /**
   * Whether its generation proves nothing. What is kept after a rebuild is raised above anything
   * that was passed over, but release 0.4.1 did not do that, and no record says who judged.
   */
  public boolean mayOutrankWhatWasKept() {
    long joinedIn = Seats.byId(configuration, chain.getSubject()).getJoinedVersion();
    return configuration.getRebuildsList().stream()
        .filter(rebuild -> joinedIn < rebuild.getVersion())
        .anyMatch(rebuild -> Fences.olderHeirsMayHaveRead(rebuild, supersededIn()));
  }

  /** Whether the word was given where it is inherited, since the last loss. */
  public boolean isAgreedTo() {
    long agreedIn = heir().getKeepsOlderIn();
    return agreedIn > supersededIn() && !Gone.in(configuration).anyAfter(agreedIn);
  }

  /** Where the word is to be given. */
  public Seat heir() {
    return Seats.holder(configuration, chain);
  }

  private long supersededIn() {
    return Seats.byId(configuration, list.getMembers(0)).getRemovedVersion();
  }
}
