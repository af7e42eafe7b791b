package io.tenure.core.config.change;

import io.tenure.core.wire.PastChange;

/**
 * Keeps the history small. A summary may quote every rule of every class, and each step of a vote
 * puts the whole configuration in the controller's log.
 */
final class Summaries {
  private static final int MOST_CHARACTERS = 1_000;
  private static final String CUT = "...";

  private Summaries() {}

  static void shorten(PastChange.Builder change) {
    String summary = change.getSummary();
    if (summary.codePointCount(0, summary.length()) > MOST_CHARACTERS) {
      int end = summary.offsetByCodePoints(0, MOST_CHARACTERS - CUT.length());
      change.setSummary(summary.substring(0, end) + CUT);
    }
  }
}
