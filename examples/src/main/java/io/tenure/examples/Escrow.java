package io.tenure.examples;

import java.util.List;
import java.util.Optional;

/**
 * An escrow's state: the terms of a trade, and the one place that says whether it happened.
 *
 * @param collector the player who has collected, if only one has; the second deletes the escrow
 */
record Escrow(
    String seller, String offered, String buyer, String asked, boolean agreed, String collector) {

  static Escrow offer(String seller, String offered, String buyer, String asked) {
    return new Escrow(seller, offered, buyer, asked, false, "");
  }

  /** Empty if the seller's server stopped before it wrote the offer. */
  static Optional<Escrow> of(byte[] state) {
    if (state.length == 0) {
      return Optional.empty();
    }
    List<String> fields = Fields.read(state);
    return Optional.of(
        new Escrow(
            fields.get(0),
            fields.get(1),
            fields.get(2),
            fields.get(3),
            Boolean.parseBoolean(fields.get(4)),
            fields.get(5)));
  }

  byte[] bytes() {
    return Fields.write(
        List.of(seller, offered, buyer, asked, Boolean.toString(agreed), collector));
  }

  Escrow agree() {
    return new Escrow(seller, offered, buyer, asked, true, collector);
  }

  String itemFor(String player) {
    return player.equals(seller) ? asked : offered;
  }

  boolean collectedByTheOther(String player) {
    return !collector.isEmpty() && !collector.equals(player);
  }

  Escrow collectedBy(String player) {
    return new Escrow(seller, offered, buyer, asked, agreed, player);
  }
}
