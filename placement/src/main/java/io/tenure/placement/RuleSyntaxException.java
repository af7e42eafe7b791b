package io.tenure.placement;

/** A rule that cannot be read. The message shows where, and what may be written instead. */
public final class RuleSyntaxException extends IllegalArgumentException {
  private static final String FORMS =
      """
      A rule is one of these, and may start with 'prefer':
        TAG OP VALUE                                        freedisk > 200GiB, disk in (ssd, nvme)
        at most N per TAG                                   at most 1 per rack
        at least / at most / exactly N where TAG OP VALUE   at least 1 where zone = a
      OP is one of = != < <= > >= in, not in.\
      """;

  private final int column;

  RuleSyntaxException(String rule, int offset, String problem) {
    super(
        "bad rule at column %s: %s\n  %s\n  %s^\n%s"
            .formatted(
                offset + 1,
                problem + Invisible.remark(rule),
                rule.replaceAll("\\p{Cc}", " "),
                " ".repeat(offset),
                FORMS));
    this.column = offset + 1;
  }

  /** Counted from 1. */
  public int column() {
    return column;
  }
}
