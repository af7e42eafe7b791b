package io.tenure.examples;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A player's state.
 *
 * @param items what the player may use
 * @param pledges for each unsettled trade, by its escrow's id, the item set aside for it; empty
 *     once the other player's item has been collected in its place
 */
public record Inventory(List<String> items, Map<String, String> pledges) {
  private static final String COLLECTED = "";

  /** The item is gone, or the player has pledged to this trade before. */
  static final class CannotPledge extends IllegalArgumentException {
    CannotPledge(String item) {
      super(item + " cannot be set aside for this trade");
    }
  }

  public Inventory {
    items = List.copyOf(items);
    pledges = Map.copyOf(pledges);
    if (items.contains(COLLECTED)) {
      throw new IllegalArgumentException("an item needs a name");
    }
  }

  /** A new object's empty state is an empty inventory. */
  public static Inventory of(byte[] state) {
    if (state.length == 0) {
      return new Inventory(List.of(), Map.of());
    }
    List<String> fields = Fields.read(state);
    int endOfItems = 1 + Integer.parseInt(fields.get(0));
    var pledges = new TreeMap<String, String>();
    for (int i = endOfItems; i < fields.size(); i += 2) {
      pledges.put(fields.get(i), fields.get(i + 1));
    }
    return new Inventory(fields.subList(1, endOfItems), pledges);
  }

  public byte[] bytes() {
    var fields = new ArrayList<String>();
    fields.add(Integer.toString(items.size()));
    fields.addAll(items);
    new TreeMap<>(pledges).forEach((escrow, item) -> fields.addAll(List.of(escrow, item)));
    return Fields.write(fields);
  }

  private boolean collected(String escrow) {
    return COLLECTED.equals(pledges.get(escrow));
  }

  Inventory pledge(String escrow, String item) {
    var rest = new ArrayList<>(items);
    if (!rest.remove(item) || pledges.containsKey(escrow)) {
      throw new CannotPledge(item);
    }
    return new Inventory(rest, pledgesWith(escrow, item));
  }

  /** Gives up the pledged item for another, unless that has been done. */
  Inventory collect(String escrow, String item) {
    return pledges.containsKey(escrow) && !collected(escrow)
        ? new Inventory(itemsWith(item), pledgesWith(escrow, COLLECTED))
        : this;
  }

  /** Drops a trade. An item that is still pledged to it comes back. */
  Inventory without(String escrow) {
    var rest = new TreeMap<>(pledges);
    String item = rest.remove(escrow);
    return new Inventory(item == null || collected(escrow) ? items : itemsWith(item), rest);
  }

  private List<String> itemsWith(String item) {
    var more = new ArrayList<>(items);
    more.add(item);
    return more;
  }

  private Map<String, String> pledgesWith(String escrow, String item) {
    var more = new TreeMap<>(pledges);
    more.put(escrow, item);
    return more;
  }
}
