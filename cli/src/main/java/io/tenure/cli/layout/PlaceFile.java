package io.tenure.cli.layout;

import io.tenure.cli.file.StrictFile;
import io.tenure.placement.Policy;
import io.tenure.placement.Problem;
import io.tenure.placement.Quantity;
import io.tenure.placement.Rule;
import io.tenure.placement.RuleSyntaxException;
import io.tenure.placement.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The input of {@code tenure place}, as it is written. */
record PlaceFile(
    List<Host> hosts,
    int replicas,
    List<String> rules,
    @Nullable List<String> existing,
    @Nullable List<String> unavailable,
    @Nullable Integer shards) {
  private static final int MAX_SHARDS = 1_000_000;

  record Host(String name, @Nullable Map<String, String> tags) {}

  static Problem read(Path file) {
    return StrictFile.read(file, PlaceFile.class).check(file);
  }

  private Problem check(Path file) {
    var names = new HashSet<String>();
    var sites = new ArrayList<Site>();
    for (Host host : hosts) {
      if (!names.add(host.name())) {
        throw StrictFile.fault(file, "two hosts are named " + host.name(), "hosts", sites.size());
      }
      sites.add(site(file, host, sites.size()));
    }
    int count = Objects.requireNonNullElse(shards, 1);
    if (count < 1 || count > MAX_SHARDS) {
      throw StrictFile.fault(file, "shards must be from 1 to " + MAX_SHARDS, "shards");
    }
    return new Problem(
        policy(file),
        sites,
        known(file, "existing", existing, names),
        known(file, "unavailable", unavailable, names),
        count);
  }

  private Policy policy(Path file) {
    var parsed = new ArrayList<Rule>();
    try {
      rules.forEach(rule -> parsed.add(Rule.parse(rule)));
      return new Policy(replicas, parsed);
    } catch (RuleSyntaxException bad) {
      throw StrictFile.fault(file, String.valueOf(bad.getMessage()), "rules", parsed.size());
    } catch (IllegalArgumentException bad) {
      String key = rules.size() > Policy.MAX_RULES ? "rules" : "replicas";
      throw StrictFile.fault(file, String.valueOf(bad.getMessage()), key);
    }
  }

  private static Site site(Path file, Host host, int at) {
    Map<String, String> tags = Objects.requireNonNullElse(host.tags(), Map.of());
    try {
      Site.requireOneValueEach(tags);
    } catch (IllegalArgumentException bad) {
      throw StrictFile.fault(file, String.valueOf(bad.getMessage()), "hosts", at, "tags");
    }
    String held = tags.getOrDefault(Site.SHARDS, "0");
    if (!held.matches("[0-9]{1,8}")) {
      throw StrictFile.fault(
          file, "shards must be a whole number", "hosts", at, "tags", Site.SHARDS);
    }
    double bytes = Double.NaN;
    double percent = Double.NaN;
    String free = tags.get(Site.FREEDISK);
    for (String part : free == null ? List.<String>of() : List.of(free.split(",", -1))) {
      Quantity amount = Quantity.parse(part.strip());
      if (amount != null && amount.kind() == Quantity.Kind.BYTES) {
        bytes = amount.amount();
      } else if (amount != null && amount.kind() == Quantity.Kind.PERCENT) {
        percent = amount.amount();
      } else {
        throw StrictFile.fault(
            file,
            "freedisk must be a size, a percentage or both, such as 200GiB, 15% or \"200GiB, 15%\"",
            "hosts",
            at,
            "tags",
            Site.FREEDISK);
      }
    }
    return new Site(host.name(), tags, bytes, percent, Integer.parseInt(held));
  }

  private static List<String> known(
      Path file, String key, @Nullable List<String> given, Set<String> names) {
    List<String> listed = Objects.requireNonNullElse(given, List.of());
    var seen = new HashSet<String>();
    for (String name : listed) {
      if (!names.contains(name)) {
        throw StrictFile.fault(
            file, key + ": " + name + " is not among the hosts", key, seen.size());
      }
      if (!seen.add(name)) {
        throw StrictFile.fault(file, key + ": " + name + " is listed twice", key, seen.size());
      }
    }
    return listed;
  }
}
