package io.tenure.placement;

import java.util.Locale;
import java.util.regex.Pattern;

/** Names a character that looks like a space or like nothing, as pasted from a web page. */
public final class Invisible {
  private static final Pattern CHARACTER = Pattern.compile("[\\p{Z}\\p{Cf}&&[^ ]]");

  private Invisible() {}

  /** A clause to add to the refusal of this text; empty if it has no such character. */
  public static String remark(String text) {
    var found = CHARACTER.matcher(text);
    if (!found.find()) {
      return "";
    }
    int character = text.codePointAt(found.start());
    return "; it has a %s (U+%04X), so type it again with plain spaces"
        .formatted(Character.getName(character).toLowerCase(Locale.ROOT), character);
  }
}
