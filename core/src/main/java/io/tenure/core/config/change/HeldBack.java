package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Objects from before a rebuild that wait for an operator: they may have left for a cluster that
 * has since lost records. So nothing can vouch for the copy that stayed, or for a state that was on
 * its way to the rebuilt cluster and that its sender still carries.
 *
 * @param holder the cluster that has the rebuilt one's copies now
 * @param loser the one that has lost records
 */
public record HeldBack(Seat holder, String className, String loser) {
  public static List<HeldBack> in(Configuration configuration, Handovers handovers) {
    if (configuration.getRebuildsCount() == 0) {
      return List.of();
    }
    Stream<HeldBack> stayed =
        handovers.unfinished().stream()
            .filter(each -> !ChainId.isDirectory(each.chain()))
            .flatMap(each -> stayed(configuration, each, handovers.className(each.chain())));
    Stream<HeldBack> carried =
        new ChainIndex(configuration)
            .all().stream()
                .filter(chain -> !ChainId.isDirectory(chain))
                .flatMap(chain -> carried(configuration, chain, handovers.className(chain)));
    return Stream.concat(stayed, carried).distinct().toList();
  }

  /** The clusters whose word for the seat's older copies is from before the latest loss. */
  public static List<Seat> awaitedWords(Configuration configuration, ListChain receiver) {
    return Rebuilds.keeping(configuration, receiver)
        .filter(rebuild -> !Rebuilds.lossesAgreed(configuration, rebuild))
        .map(rebuild -> holderOfCopies(configuration, rebuild, receiver))
        .toList();
  }

  /** In words, with the way out. */
  public String describe() {
    return ("%s objects that a rebuilt cluster may have forgotten sending to %s, whose records are"
            + " lost, until `tenure cluster recover --keep-older` at a host of %s")
        .formatted(className, loser, holder.getCluster());
  }

  private static Stream<HeldBack> stayed(
      Configuration configuration, Handovers.Unfinished handover, String className) {
    ListChain chain = handover.chain();
    List<Rebuild> rebuilds = Rebuilds.since(configuration, chain, handover.list());
    if (rebuilds.stream().allMatch(each -> Rebuilds.lossesAgreed(configuration, each))) {
      return Stream.empty();
    }
    return losers(configuration, chain)
        .filter(
            seat ->
                rebuilds.stream()
                    .anyMatch(each -> Rebuilds.mayHaveSentTo(each, chain.getTable(), seat)))
        .map(
            seat -> new HeldBack(Seats.holder(configuration, chain), className, seat.getCluster()));
  }

  /** Such a state stays until it is claimed, however long ago the handover ended. */
  private static Stream<HeldBack> carried(
      Configuration configuration, ListChain receiver, String className) {
    return awaitedWords(configuration, receiver).stream()
        .flatMap(
            holder ->
                losers(configuration, receiver)
                    .map(seat -> new HeldBack(holder, className, seat.getCluster())));
  }

  /** The receiver's own holder, unless the rebuilt cluster's copies only spread to it. */
  private static Seat holderOfCopies(
      Configuration configuration, Rebuild rebuild, ListChain receiver) {
    ListChain held =
        Stream.concat(Stream.of(receiver), others(configuration, receiver))
            .filter(chain -> Rebuilds.along(configuration, chain).contains(rebuild))
            .findFirst()
            .orElse(receiver);
    return Seats.holder(configuration, held);
  }

  private static Stream<Seat> losers(Configuration configuration, ListChain chain) {
    return others(configuration, chain)
        .filter(other -> Gone.in(configuration).hasWrittenOffAny(other))
        .map(other -> Seats.byId(configuration, other.getSubject()));
  }

  private static Stream<ListChain> others(Configuration configuration, ListChain chain) {
    return new ChainIndex(configuration)
        .ofTable(chain.getTable()).stream()
            .filter(other -> other.getSubject() != chain.getSubject());
  }
}
