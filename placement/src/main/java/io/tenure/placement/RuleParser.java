package io.tenure.placement;

import io.tenure.placement.Quantity.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads one rule, by recursive descent with one token in hand. */
final class RuleParser {
  private static final int MAX_LENGTH = 4096;
  private static final Pattern TOKEN =
      Pattern.compile("\"[^\"\\p{Cc}]*\"|'[^'\\p{Cc}]*'|[=!<>]+|[(),]|[^\\s=!<>(),\"'\\p{Cc}]+");
  private static final Pattern TAG = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_./:-]*");

  private final String text;
  private final boolean stored;
  // Empty at the end of the rule.
  private String token = "";
  private int start;

  RuleParser(String text, boolean stored) {
    if (text.length() > MAX_LENGTH) {
      throw new RuleSyntaxException(
          text.substring(0, 40) + "...", 0, "it is longer than " + MAX_LENGTH + " characters");
    }
    this.text = text;
    this.stored = stored;
    advance();
  }

  Rule rule() {
    boolean strict = !accept("prefer");
    Form form = form();
    if (!token.isEmpty()) {
      throw expected("the end of the rule (give each rule as an item of its own)");
    }
    return new Rule(text.strip(), strict, form);
  }

  private Form form() {
    if (accept("exactly")) {
      int count = count();
      return new Form.Count(count, count, where("'where'"));
    }
    if (!accept("at")) {
      return new Form.Every(condition());
    }
    if (accept("least")) {
      return new Form.Count(count(), Integer.MAX_VALUE, where("'where'"));
    }
    require("most", "'least' or 'most'");
    int countAt = start;
    int count = count();
    if (!accept("per")) {
      return new Form.Count(0, count, where("'per' or 'where'"));
    }
    if (count == 0) {
      throw new RuleSyntaxException(text, countAt, "at most 0 per tag allows no replica anywhere");
    }
    if (token.equals(Site.FREEDISK) || token.equals(Site.SHARDS)) {
      mistake(token + " is an amount that changes, not a place to spread over");
    }
    return new Form.Spread(count, tag());
  }

  private Condition where(String wanted) {
    require("where", wanted);
    return condition();
  }

  private Condition condition() {
    String tag = tag();
    String operator = token;
    return switch (operator) {
      case "=", "!=" -> {
        advance();
        yield new Condition.OneOf(tag, List.of(value(tag)), operator.equals("!="));
      }
      case "<", "<=", ">", ">=" -> {
        advance();
        Quantity bound = quantity(tag);
        advance();
        yield new Condition.Compare(tag, operator.startsWith(">"), operator.endsWith("="), bound);
      }
      case "in", "not" -> {
        boolean negated = accept("not");
        require("in", "'in'");
        yield new Condition.OneOf(tag, values(tag), negated);
      }
      default -> throw expected("an operator");
    };
  }

  private List<Value> values(String tag) {
    require("(", "'(' and a list of values");
    var values = new ArrayList<Value>();
    do {
      values.add(value(tag));
    } while (accept(","));
    require(")", "',' or ')'");
    return List.copyOf(values);
  }

  private Value value(String tag) {
    if (tag.equals(Site.FREEDISK) || tag.equals(Site.SHARDS)) {
      quantity(tag);
    }
    if (token.isEmpty() || "=!<>(),".indexOf(token.charAt(0)) >= 0) {
      throw expected("a value");
    }
    Value value = Value.of(token);
    if (tag.equals(Site.FREEDISK)) {
      mistake("free space is hardly ever one exact amount; compare it with > or <");
    } else if (value.isEmpty()) {
      mistake("no tag has an empty value");
    } else if (tag.equalsIgnoreCase(Site.IP) && !value.namesMachines()) {
      mistake(
          "expected an address without its port, a subnet such as 10.0.1.0/24 or 10.0.1.*, or a DNS name, but found '%s'"
              .formatted(token));
    }
    advance();
    return value;
  }

  private Quantity quantity(String tag) {
    Quantity quantity = Quantity.parse(token);
    Kind kind = quantity == null ? null : quantity.kind();
    if (tag.equals(Site.FREEDISK) && kind != Kind.BYTES && kind != Kind.PERCENT) {
      throw expected("a size with its unit, such as 200GiB, or a percentage, such as 15%");
    }
    if (tag.equals(Site.SHARDS) && kind != Kind.PLAIN) {
      throw expected("a number of replicas");
    }
    if (quantity == null) {
      throw expected("a number, such as 8, 200GiB or 15%");
    }
    if (tag.equals(Site.FREEDISK)
        && (quantity.amount() < 0 || (kind == Kind.PERCENT && quantity.amount() > 100))) {
      throw expected("an amount that a disk can have free");
    }
    return quantity;
  }

  private int count() {
    if (!token.matches("[0-9]{1,6}")) {
      throw expected("a whole number of replicas");
    }
    return Integer.parseInt(advance());
  }

  private String tag() {
    if (!TAG.matcher(token).matches()) {
      throw expected("a tag's name");
    }
    return advance();
  }

  private void require(String word, String wanted) {
    if (!accept(word)) {
      throw expected(wanted);
    }
  }

  private boolean accept(String word) {
    boolean found = token.equals(word);
    if (found) {
      advance();
    }
    return found;
  }

  /** Returns the token that was in hand. */
  private String advance() {
    String passed = token;
    start += passed.length();
    while (start < text.length() && Character.isWhitespace(text.charAt(start))) {
      start++;
    }
    var next = TOKEN.matcher(text).region(start, text.length());
    if (start < text.length() && !next.lookingAt()) {
      throw new RuleSyntaxException(text, start, "an unclosed quote, or a control character");
    }
    token = start < text.length() ? next.group() : "";
    return passed;
  }

  /** The token in hand can be read, but cannot mean what its writer meant. */
  private void mistake(String cause) {
    if (!stored) {
      throw new RuleSyntaxException(text, start, cause);
    }
  }

  private RuleSyntaxException expected(String wanted) {
    String found = token.isEmpty() ? "the rule ends" : "found '" + token + "'";
    return new RuleSyntaxException(text, start, "expected " + wanted + ", but " + found);
  }
}
