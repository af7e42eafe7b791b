package io.tenure.placement;

import inet.ipaddr.IPAddress;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a rule compares a tag with: one value, a subnet, or a pattern with {@code *}. */
final class Value {
  // One that starts with a number is a slip in an address, such as 10.0.1.x.
  private static final Pattern DNS_NAME = Pattern.compile("(?![0-9]+(\\.|$))[a-z0-9*._-]+");

  private final String written;
  private final String tidy;
  private final String meaning;
  private final @Nullable IPAddress addresses;
  // The text between its wildcards.
  private final List<String> pieces;

  private Value(String written) {
    this.written = written;
    tidy = Meaning.tidy(written);
    meaning = Meaning.of(written);
    IPAddress named = Meaning.addresses(tidy);
    // 10.0.1.7/24 is how a machine shows its own subnet.
    addresses = named != null && named.isPrefixed() ? named.toPrefixBlock() : named;
    pieces = List.of(tidy.split("\\*", -1));
  }

  static Value of(String written) {
    return new Value(written);
  }

  boolean isEmpty() {
    return tidy.isEmpty();
  }

  /** Whether a host's {@code ip} could ever match it. */
  boolean namesMachines() {
    return addresses != null || DNS_NAME.matcher(tidy).matches();
  }

  /** Whether it is an address or a subnet, which says nothing of a host known by a DNS name. */
  boolean isAddress() {
    return addresses != null;
  }

  boolean matches(Site site, String tag) {
    if (tag.equals(Site.HOST)) {
      return matches(site.name())
          || (tidy.contains("/") && matches(site.tag(Site.CLUSTER) + "/" + site.name()));
    }
    Quantity amount = tag.equals(Site.FREEDISK) ? Quantity.parse(tidy) : null;
    if (amount != null) {
      return site.number(tag, amount.kind()) == amount.amount();
    }
    String value = site.tag(tag);
    return value != null && matches(value);
  }

  private boolean matches(String value) {
    IPAddress address = addresses == null ? null : Meaning.addresses(Meaning.tidy(value));
    if (addresses != null && address != null) {
      return addresses.contains(address);
    }
    return pieces.size() > 1 ? fitsPattern(Meaning.tidy(value)) : meaning.equals(Meaning.of(value));
  }

  /** Not a regular expression, on which a rule with many wildcards could take years. */
  private boolean fitsPattern(String value) {
    int at = pieces.getFirst().length();
    for (String piece : pieces.subList(1, pieces.size() - 1)) {
      int found = value.indexOf(piece, at);
      if (found < 0) {
        return false;
      }
      at = found + piece.length();
    }
    return value.startsWith(pieces.getFirst())
        && value.endsWith(pieces.getLast())
        && at <= value.length() - pieces.getLast().length();
  }

  @Override
  public String toString() {
    return written;
  }
}
