package io.tenure.placement;

import java.util.List;

/**
 * Where a shard's replicas go if every rule likes that as well as any other place.
 *
 * @param cell the hosts that are meant to have it
 * @param guests those that stand in when the cell has too few that can
 */
public record Home(List<String> cell, List<String> guests) {
  /** No host is nearer than another. */
  public static final Home ANYWHERE = new Home(List.of(), List.of());

  /** Two for a host of the cell, one for a guest, and otherwise none. */
  int nearness(String host) {
    return cell.contains(host) ? 2 : guests.contains(host) ? 1 : 0;
  }
}
