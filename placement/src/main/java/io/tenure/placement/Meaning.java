package io.tenure.placement;

import inet.ipaddr.IPAddress;
import inet.ipaddr.IPAddressString;
import inet.ipaddr.IPAddressStringParameters;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes the spelling out of a value, so that {@code r1}, {@code R1} and {@code "r1 "} are one. */
final class Meaning {
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  // A shell takes quotes off, but a unit file, an environment file or a word processor may not.
  private static final Pattern EDGES =
      Pattern.compile("^[ \"'\\p{Pi}\\p{Pf}]+|[ \"'\\p{Pi}\\p{Pf}]+$");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9]+$)");
  // The library would also read "7", "1.10" and 32 hexadecimal digits as addresses.
  private static final IPAddressStringParameters WRITTEN_OUT =
      new IPAddressStringParameters.Builder()
          .allowEmpty(false)
          .allowAll(false)
          .allowPrefixOnly(false)
          .allowSingleSegment(false)
          .allow_inet_aton(false)
          .toParams();

  private Meaning() {}

  /** Equal for two values exactly if they mean the same. */
  static String of(String text) {
    if (isPlainWord(text)) {
      return text;
    }
    String tidy = tidy(text);
    Quantity quantity = Quantity.parse(tidy);
    if (quantity != null) {
      // 1024MiB is 1GiB, but bare digits are a name: version 1.10 is not version 1.1.
      return quantity.kind() == Quantity.Kind.PLAIN
          ? LEADING_ZEROS.matcher(tidy).replaceFirst("")
          : quantity.toString();
    }
    IPAddress address = addresses(tidy);
    return address == null ? tidy : address.toCanonicalString();
  }

  /** The text in lower case, without quotes, stray spaces and characters that cannot be seen. */
  static String tidy(String text) {
    String visible =
        INVISIBLE.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC)).replaceAll("");
    return EDGES
        .matcher(SPACES.matcher(visible).replaceAll(" "))
        .replaceAll("")
        .toLowerCase(Locale.ROOT);
  }

  /** The address, subnet or range that tidy text names; null if it is something else. */
  static @Nullable IPAddress addresses(String tidy) {
    if (tidy.indexOf('.') < 0 && tidy.indexOf(':') < 0) {
      return null;
    }
    String bare = tidy.replace("[", "").replace("]", "");
    try {
      return new IPAddressString(bare, WRITTEN_OUT).getAddress();
    } catch (RuntimeException unreadable) {
      // The library returns null for most that it cannot read, but throws several kinds of
      // exception for such as 10.0.1.300-. Stored rules and tags come here at every start.
      return null;
    }
  }

  /** Most values are like {@code r1}, and the placer asks about each very often. */
  private static boolean isPlainWord(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if ((c < 'a' || c > 'z') && (i == 0 || ((c < '0' || c > '9') && c != '-'))) {
        return false;
      }
    }
    return true;
  }
}
