package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.List;

/**
 * The members of one superseded list that have swept their shards, or that could.
 *
 * @param whole those of them that had lost no shard of the table
 */
public record Sweeps(List<Integer> members, List<Integer> whole) {
  /**
   * Whether nothing is left to pass on: the usual quorum has passed on everything, or else all who
   * are left have passed on what they have.
   */
  public boolean finish(ConfigurationOrBuilder configuration, ListChain chain, KeeperList list) {
    List<Integer> all = list.getMembersList();
    boolean quorum =
        ChainId.isDirectory(chain)
            ? whole.size() >= Places.quorumOnceSuperseded(all.size())
            : whole.contains(all.getFirst()) || (all.size() > 1 && whole.size() == all.size() - 1);
    // Until the gate opens, what the abandoned took with them is not on record.
    return quorum
        || all.stream()
            .allMatch(
                member ->
                    members.contains(member)
                        || (Gate.isOpen(configuration)
                            && Gone.in(configuration).isAbandoned(member)));
  }
}
