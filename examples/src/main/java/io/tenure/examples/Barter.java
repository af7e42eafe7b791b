package io.tenure.examples;

import io.tenure.client.Claim;
import io.tenure.client.Live;
import io.tenure.client.Tenure;
import io.tenure.protocol.wire.Letter;
import java.time.Instant;
import java.util.List;

/**
 * Logins, gifts, purchases and trades. An item is at every moment in one bag or in one letter, so
 * no failure needs any recovery: whoever logs the player in next finds it.
 */
public final class Barter {
  public static final String INVENTORIES = "inventory";

  private Barter() {}

  /** As the player enters the login queue. The login then waits for no other region. */
  public static void expect(Tenure tenure, String player) {
    var unused = tenure.prefetchAsync(INVENTORIES, player, true);
  }

  /** Any other server saves the player and lets go. Close the result at logout. */
  public static Live<Bag> login(Tenure tenure, String player) {
    return tenure
        .open(INVENTORIES, player, Claim.TAKE.orCreate(), Bag.CODEC)
        .onLetter(Barter::take);
  }

  /** Between two players on this server. */
  public static void swap(
      Tenure tenure, Live<Bag> one, String gives, Live<Bag> other, String gets) {
    tenure.together(
        one.changing(bag -> bag.without(gives).with(gets)),
        other.changing(bag -> bag.without(gets).with(gives)));
  }

  /** To a player who may be anywhere, or offline. */
  public static void give(Live<Bag> giver, String item, String to) {
    giver.send(INVENTORIES, to, letter(item), bag -> bag.without(item));
  }

  /** From a shop. Repeat it, with the same order and time, until it returns. */
  public static void sell(Tenure tenure, String item, String to, String order, Instant ordered) {
    tenure.post(INVENTORIES, to, order, ordered, letter(item));
  }

  /** The item goes with the offer, and waits among the buyer's {@link Bag#offers} for an answer. */
  public static void offer(Live<Bag> seller, String item, String buyer, String price) {
    seller.send(INVENTORIES, buyer, letter(item, price), bag -> bag.without(item));
  }

  public static void accept(Live<Bag> buyer, Bag.Offer offer) {
    buyer.send(
        INVENTORIES,
        offer.seller(),
        letter(offer.price()),
        bag -> bag.without(offer).without(offer.price()).with(offer.item()));
  }

  public static void decline(Live<Bag> buyer, Bag.Offer offer) {
    buyer.send(INVENTORIES, offer.seller(), letter(offer.item()), bag -> bag.without(offer));
  }

  /** What a letter of this recipe carries. */
  public static String itemIn(Letter letter) {
    return Fields.read(letter.getBody().toByteArray()).get(0);
  }

  private static byte[] letter(String... itemAndPrice) {
    return Fields.write(List.of(itemAndPrice));
  }

  private static Bag take(Bag bag, Letter letter) {
    List<String> fields = Fields.read(letter.getBody().toByteArray());
    return fields.size() == 1 || letter.hasReturned()
        ? bag.with(fields.get(0))
        : bag.with(new Bag.Offer(letter.getFrom().getId(), fields.get(0), fields.get(1)));
  }
}
