package io.tenure.placement;

import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * One parsed placement rule. Its {@code toString} is the text that the operator wrote, on one line.
 */
public final class Rule {
  private final String text;
  private final boolean strict;
  private final Form form;

  Rule(String text, boolean strict, Form form) {
    this.text = text.replaceAll("\\R|\\p{Cc}", " ");
    this.strict = strict;
    this.form = form;
  }

  /**
   * Reads a rule that an operator has just written.
   *
   * @throws RuleSyntaxException with the position of the fault and the forms that are allowed
   */
  public static Rule parse(String text) {
    return new RuleParser(text, false).rule();
  }

  /** Reads a rule that was accepted once, perhaps by a release that refused fewer mistakes. */
  static Rule stored(String text) {
    return new RuleParser(text, true).rule();
  }

  /**
   * Whether it is strict, and lets only some replicas be on one side of a {@code freedisk} bound.
   * Nobody can keep that: a host knows only its own disk, and the leader's readings are old.
   */
  public boolean countsDisks(int replicas) {
    return strict
        && tag().equals(Site.FREEDISK)
        && form instanceof Form.Count
        && Stream.of(Form.PASSES, Form.FAILS)
            .map(group -> form.cap(group, replicas))
            .anyMatch(cap -> cap > 0 && cap < replicas);
  }

  /** A rule that implies this one, and that each host can keep by looking at its own disk. */
  Rule forEachHost(int replicas) {
    if (!countsDisks(replicas) || !(form instanceof Form.Count(int min, int max, var condition))) {
      return this;
    }
    return new Rule(
        text + " (a count of disks cannot be kept, so every replica is held to it)",
        strict,
        new Form.Count(min > 0 ? replicas : 0, max < replicas ? 0 : max, condition));
  }

  /**
   * The text to use in place of a rule that {@link #countsDisks}: that of the rule that it is read
   * as, or if no layout could meet that one, a preference.
   */
  public String keepableText(int replicas) {
    if (!countsDisks(replicas) || !(form instanceof Form.Count(int min, int max, var _))) {
      return text;
    }
    return min > 0 && max < replicas
        ? "prefer " + text
        : text.replaceFirst("[0-9]+", min > 0 ? String.valueOf(replicas) : "0");
  }

  /** False for a {@code prefer} rule. */
  public boolean strict() {
    return strict;
  }

  /** The one tag that the rule looks at. */
  public String tag() {
    return form.tag();
  }

  /** Whether it asks for more matching replicas than a class of this size has. */
  public boolean needsMoreThan(int replicas) {
    return form.cap(Form.FAILS, replicas) < 0;
  }

  /** Hosts in the same group are alike to this rule. */
  public String group(Site site) {
    return form.group(site);
  }

  /** Whether any replica on this host is a breach, wherever the others are. */
  public boolean excludes(Site site, int replicas) {
    return form.cap(form.group(site), replicas) <= 0;
  }

  /** Whether it is strict, and about a tag that only an operator changes. */
  public boolean strictAndFixed() {
    return strict && !tag().equals(Site.FREEDISK) && !tag().equals(Site.SHARDS);
  }

  /** Whether it may bar hosts. A spread {@link #excludes} only one that lacks its tag. */
  public boolean mayExclude(int replicas) {
    return form.cap(Form.PASSES, replicas) <= 0
        || (form.cap(Form.FAILS, replicas) <= 0 && !(form instanceof Form.Spread));
  }

  /** How many replicas breach the rule, in a layout that may be only part of {@code replicas}. */
  public int breaches(List<Site> layout, int replicas) {
    int breaches = Math.max(0, -form.cap(Form.FAILS, replicas));
    var held = new HashMap<String, Integer>();
    for (Site site : layout) {
      String group = form.group(site);
      if (held.merge(group, 1, Integer::sum) > form.cap(group, replicas)) {
        breaches++;
      }
    }
    return breaches;
  }

  /** What the rule sees on a host, such as {@code rack is r1}. */
  public String reading(Site site) {
    String value = site.tag(tag());
    return value == null ? "it has no tag " + tag() : tag() + " is " + value;
  }

  Form form() {
    return form;
  }

  @Override
  public String toString() {
    return text;
  }
}
