package io.tenure.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/**
 * Something that a rule names and no host has. It may be meant for a host that is still to come, so
 * it is remarked on, not refused.
 *
 * @param tag empty if it is the tag itself that no host has
 * @param nearest what some host has that is most like it; empty if there is nothing
 */
public record Stray(String rule, String tag, String wanted, String nearest) {
  /** What the rules name in vain on these hosts. */
  public static List<Stray> among(Policy policy, List<Site> sites) {
    var strays = new ArrayList<Stray>();
    for (Rule rule : policy.rules()) {
      String tag = rule.tag();
      List<String> values = sites.stream().map(s -> s.tag(tag)).filter(Objects::nonNull).toList();
      if (values.isEmpty()) {
        Stream<String> tags = sites.stream().flatMap(site -> site.tags().keySet().stream());
        List<String> known =
            Stream.concat(tags, Site.BUILT_IN.stream()).filter(t -> !t.equals(tag)).toList();
        strays.add(new Stray(rule.toString(), "", tag, nearest(tag, known)));
      }
      // Said even without the tag, since another cluster may have the tag and lack the value.
      for (String wanted : unmatched(rule, sites)) {
        strays.add(new Stray(rule.toString(), tag, wanted, nearest(wanted, values)));
      }
    }
    return strays;
  }

  /** Of what several clusters found, that which every one of them lacks. */
  public static List<Stray> everywhere(List<List<Stray>> clusters) {
    var strays = new ArrayList<Stray>();
    for (Stray stray : clusters.isEmpty() ? List.<Stray>of() : clusters.getFirst()) {
      if (clusters.stream().allMatch(found -> found.stream().anyMatch(stray::sameWant))) {
        List<String> near =
            clusters.stream()
                .flatMap(List::stream)
                .filter(stray::sameWant)
                .map(Stray::nearest)
                .toList();
        strays.add(new Stray(stray.rule, stray.tag, stray.wanted, nearest(stray.wanted, near)));
      }
    }
    return strays;
  }

  /** Hosts that a rule cannot judge, although they have its tag: one remark for each such rule. */
  public static List<String> unjudged(Policy policy, List<Site> sites) {
    var remarks = new ArrayList<String>();
    for (Rule rule : policy.rules()) {
      String tag = rule.tag();
      Predicate<Site> unlike =
          switch (rule.form().condition()) {
            case Condition.Compare compare when !tag.equals(Site.FREEDISK) ->
                site -> Double.isNaN(site.number(tag, compare.bound().kind()));
            case Condition.OneOf oneOf
                when tag.equals(Site.IP) && oneOf.values().stream().allMatch(Value::isAddress) ->
                site -> Meaning.addresses(String.valueOf(site.meaning(tag))) == null;
            case null, default -> _ -> false;
          };
      sites.stream()
          .filter(site -> site.tag(tag) != null && unlike.test(site))
          .findFirst()
          .ifPresent(
              site ->
                  remarks.add(
                      "'%s': on %s %s, which cannot be compared with that"
                          .formatted(rule, site.name(), rule.reading(site))));
    }
    return remarks;
  }

  private static List<String> unmatched(Rule rule, List<Site> sites) {
    String tag = rule.tag();
    if (!(rule.form().condition() instanceof Condition.OneOf oneOf) || tag.equals(Site.SHARDS)) {
      return List.of();
    }
    return oneOf.values().stream()
        .filter(value -> sites.stream().noneMatch(site -> value.matches(site, tag)))
        .map(Value::toString)
        .toList();
  }

  private static String nearest(String wanted, Collection<String> known) {
    String tidy = Meaning.tidy(wanted);
    Comparator<String> distance =
        Comparator.comparing(
            other -> LevenshteinDistance.getDefaultInstance().apply(tidy, Meaning.tidy(other)));
    return known.stream()
        .filter(other -> !other.isEmpty())
        .distinct()
        .min(distance.thenComparing(Comparator.naturalOrder()))
        .orElse("");
  }

  private boolean sameWant(Stray other) {
    return rule.equals(other.rule) && tag.equals(other.tag) && wanted.equals(other.wanted);
  }

  @Override
  public String toString() {
    return "'%s': no host has %s %s%s"
        .formatted(
            rule,
            tag.isEmpty() ? "the tag" : tag + " =",
            wanted,
            nearest.isEmpty() ? "" : "; the nearest is " + nearest);
  }
}
