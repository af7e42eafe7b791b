package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardTerm;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On a primary, holds a term's members against the strict rules about fixed tags. When a rule is
 * tightened, or a host comes back in another rack, this refuses writes until the planner has acted.
 *
 * <p>A leaving member does not count toward a spread. But it is sent every write, so there are none
 * while a rule excludes it.
 */
final class TermJudge {
  private static final int MAX_VERDICTS = 1 << 14;

  private final Views views;
  private final Tables tables;
  // Asked at every write, so a term is looked up as the object that its primary keeps. Never
  // iterated. An empty verdict is an acquittal.
  private final IdentityHashMap<ShardTerm, String> verdicts = new IdentityHashMap<>();
  private long edition = -1;

  TermJudge(Views views, Tables tables) {
    this.views = views;
    this.tables = tables;
  }

  @Nullable String breach(int number, ShardTerm term) {
    if (edition != tables.edition() || verdicts.size() > MAX_VERDICTS) {
      edition = tables.edition();
      verdicts.clear();
    }
    String verdict = verdicts.get(term);
    if (verdict == null) {
      Table table = tables.find(number);
      verdict = table == null ? "" : judge(table, term);
      verdicts.put(term, verdict);
    }
    return verdict.isEmpty() ? null : verdict;
  }

  private String judge(Table table, ShardTerm term) {
    var sites = new ArrayList<Site>();
    var leaving = new ArrayList<Site>();
    for (ShardMember member : term.getMembersList()) {
      Roster.Host host = views.current().hosts().host(member.getHost());
      if (host != null) {
        (member.getLeaving() ? leaving : sites).add(Terrain.site(host));
      }
    }
    List<String> names = sites.stream().map(Site::name).toList();
    int replicas = table.policy().replicas();
    if (term.getReplicas() < replicas) {
      return "%s: a shard is about to grow to %s replicas".formatted(table.name(), replicas);
    }
    for (Rule rule : table.policy().rules()) {
      if (rule.strictAndFixed() && rule.breaches(sites, replicas) > 0) {
        return "%s: replicas on %s break '%s', and are about to move"
            .formatted(table.name(), names, rule);
      }
    }
    for (Site member : leaving) {
      Exclusion exclusion = Exclusion.of(table, member);
      if (exclusion != null) {
        return exclusion.refusal();
      }
    }
    return term.getUnmet().contains(Terms.NEEDS_TWO_RACKS) ? term.getUnmet() : "";
  }
}
