package io.tenure.examples;

import io.tenure.client.Live;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.Stream;

/**
 * A player's state, for {@link Barter}.
 *
 * @param items what the player may use
 * @param offers those made to this player, each with the item that it has brought
 */
public record Bag(List<String> items, List<Offer> offers) {
  public static final Live.Codec<Bag> CODEC = Live.Codec.of(Bag::decode, Bag::encode);

  /** The seller gives {@code item}, and asks {@code price} for it. */
  public record Offer(String seller, String item, String price) {}

  public Bag {
    items = List.copyOf(items);
    offers = List.copyOf(offers);
  }

  public Bag with(String item) {
    return new Bag(plus(items, item), offers);
  }

  /** Throws {@link NoSuchElementException} if it is not there, which calls off any trade. */
  public Bag without(String item) {
    return new Bag(minus(items, item), offers);
  }

  Bag with(Offer offer) {
    return new Bag(items, plus(offers, offer));
  }

  Bag without(Offer offer) {
    return new Bag(items, minus(offers, offer));
  }

  private static <T> List<T> plus(List<T> list, T more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  private static <T> List<T> minus(List<T> list, T gone) {
    var rest = new ArrayList<>(list);
    if (!rest.remove(gone)) {
      throw new NoSuchElementException(gone + " is not in the bag");
    }
    return rest;
  }

  private static Bag decode(byte[] state) {
    List<String> fields = state.length == 0 ? List.of("0") : Fields.read(state);
    int endOfItems = 1 + Integer.parseInt(fields.get(0));
    var offers = new ArrayList<Offer>();
    for (int i = endOfItems; i < fields.size(); i += 3) {
      offers.add(new Offer(fields.get(i), fields.get(i + 1), fields.get(i + 2)));
    }
    return new Bag(fields.subList(1, endOfItems), offers);
  }

  private byte[] encode() {
    var fields = new ArrayList<>(List.of(Integer.toString(items.size())));
    fields.addAll(items);
    offers.forEach(offer -> fields.addAll(List.of(offer.seller(), offer.item(), offer.price())));
    return Fields.write(fields);
  }
}
