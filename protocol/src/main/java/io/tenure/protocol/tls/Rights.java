package io.tenure.protocol.tls;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a limited certificate allows. Its subject has an L for each use, an O for each class, and
 * perhaps an ST such as {@code sessions:5}. Any other ST is a real state or province.
 *
 * @param classes empty for every class
 * @param sessions the most that its name may have in a cluster; 0 for no cap of its own
 */
public record Rights(Set<Use> uses, Set<String> classes, int sessions) {
  public static final Rights ALL = new Rights(EnumSet.allOf(Use.class), Set.of(), 0);

  static final String CAP_IN_SUBJECT = "sessions:";

  private static final String CAP = ", with sessions up to ";

  /** The kinds of call. */
  public enum Use {
    /** Claims, and all that an owner does, which includes sending letters. */
    OWN,
    LOOK,
    POST,
    UPDATE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Rights {
    if (uses.isEmpty() || !classes.stream().allMatch(name -> name.matches("[\\w.-]{1,64}"))) {
      throw new IllegalArgumentException(
          "a limited certificate needs one of own, look, post and update, and may name classes");
    }
    if (sessions < 0) {
      throw new IllegalArgumentException("a cap on sessions cannot be negative");
    }
    uses = Collections.unmodifiableSet(EnumSet.copyOf(uses));
    classes = Collections.unmodifiableSet(new TreeSet<>(classes));
  }

  static Rights of(List<String> uses, List<String> classes, List<String> caps) {
    if (!caps.stream().allMatch(cap -> cap.matches("[1-9]\\d{0,8}"))) {
      throw new IllegalArgumentException(
          "a cap on sessions is a number from 1, as in ST=sessions:5");
    }
    var known = EnumSet.noneOf(Use.class);
    Stream.of(Use.values()).filter(use -> uses.contains(use.toString())).forEach(known::add);
    return new Rights(
        known, Set.copyOf(classes), caps.stream().mapToInt(Integer::parseInt).min().orElse(0));
  }

  /** The opposite of {@link #toString}. */
  static Rights parse(String text) {
    List<String> parts = List.of(text.split(CAP, -1));
    List<String> words = List.of(parts.get(0).split(" ", -1));
    List<String> classes = words.size() > 1 ? List.of(words.get(2).split(",", -1)) : List.of();
    return of(List.of(words.get(0).split(",", -1)), classes, parts.subList(1, parts.size()));
  }

  public boolean allow(Use use, String className) {
    return uses.contains(use) && (classes.isEmpty() || classes.contains(className));
  }

  /** Such as {@code look,post in guild,inventory}. */
  @Override
  public String toString() {
    String may = uses.stream().map(Use::toString).collect(Collectors.joining(","));
    return may
        + (classes.isEmpty() ? "" : " in " + String.join(",", classes))
        + (sessions == 0 ? "" : CAP + sessions);
  }
}
