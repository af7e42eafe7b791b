package io.tenure.cli.data;

import io.tenure.core.record.ConfigView;
import java.nio.charset.StandardCharsets;
import java.util.SortedSet;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a group calls a restore. A run keeps what earlier ones of its name have put, so the name
 * says what they put where, what they may revive, and what they leave out.
 *
 * @param plain the backup, its selection and its homes
 * @param revivals empty if it may revive nothing
 * @param erasures empty if it leaves nothing out
 */
record RestoreName(String plain, String revivals, String erasures) {
  private static final String WITHOUT = "-without-";

  static RestoreName of(String plain, SortedSet<String> leftOut) {
    var digest = UUID.nameUUIDFromBytes(leftOut.toString().getBytes(StandardCharsets.UTF_8));
    String erasures = WITHOUT + "%016x".formatted(digest.getMostSignificantBits());
    return new RestoreName(plain, "", leftOut.isEmpty() ? "" : erasures);
  }

  RestoreName reviving(boolean namesakes, boolean withArchive) {
    String revivals =
        (namesakes ? "-reviving-namesakes" : "-reviving") + (withArchive ? "" : "-no-archive");
    return new RestoreName(plain, revivals, erasures);
  }

  String whole() {
    return plain + revivals + erasures;
  }

  /** Under this one the group is closed, but cannot be rewritten, and so can be opened again. */
  String look() {
    return plain + ConfigView.ONLY_LOOKS;
  }

  /** If that left other objects out, it is all put again in a new era. */
  boolean resumes(@Nullable String unfinished) {
    return unfinished != null
        && unfinished.matches(
            Pattern.quote(plain + revivals) + "(" + WITHOUT + "\\p{XDigit}{16})?");
  }
}
