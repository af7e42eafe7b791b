package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Objects from before a rebuild that wait for an operator: they may have left for a cluster that
 * has since lost records, so nothing can vouch for the copy that stayed.
 *
 * @param holder the cluster that has those copies now
 * @param loser the one that has lost records
 */
public record HeldBack(Seat holder, String className, String loser) {
  public static List<HeldBack> in(Configuration configuration, Handovers handovers) {
    return handovers.unfinished().stream()
        .filter(each -> !ChainId.isDirectory(each.chain()))
        .flatMap(
            each ->
                losers(configuration, each)
                    .map(
                        loser ->
                            new HeldBack(
                                Seats.holder(configuration, each.chain()),
                                handovers.className(each.chain()),
                                loser.getCluster())))
        .distinct()
        .toList();
  }

  /** In words, with the way out. */
  public String describe() {
    return ("%s objects that a rebuilt cluster may have forgotten sending to %s, whose records are"
            + " lost, until `tenure cluster recover --keep-older` at a host of %s")
        .formatted(className, loser, holder.getCluster());
  }

  private static Stream<Seat> losers(Configuration configuration, Handovers.Unfinished handover) {
    int table = handover.chain().getTable();
    List<Rebuild> rebuilds = Rebuilds.since(configuration, handover.chain(), handover.list());
    if (rebuilds.stream().allMatch(each -> Rebuilds.lossesAgreed(configuration, each))) {
      return Stream.empty();
    }
    return new ChainIndex(configuration)
        .all().stream()
            .filter(other -> other.getTable() == table)
            .filter(other -> other.getSubject() != handover.chain().getSubject())
            .filter(other -> Gone.in(configuration).hasWrittenOffAny(other))
            .map(ListChain::getSubject)
            .map(seat -> Seats.byId(configuration, seat))
            .filter(
                seat ->
                    rebuilds.stream().anyMatch(each -> Rebuilds.mayHaveSentTo(each, table, seat)));
  }
}
