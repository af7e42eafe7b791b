package io.tenure.core.layout;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.shard.ShardId;
import io.tenure.core.view.Views;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.placement.Domain;
import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tables that this cluster keeps, with their parsed rules: the directory, and each class. */
final class Tables {
  /**
   * A table. The directory's name is one that no class can have.
   *
   * @param domains what it should outlive the loss of, whatever its rules say
   */
  record Table(int number, String name, Policy policy, List<Domain> domains) {
    static Table of(ObjectClass objects) {
      return new Table(
          objects.getTable(),
          objects.getName(),
          Policy.parse(objects.getReplicas(), objects.getRulesList()),
          List.of(Domain.RACK));
    }

    /** Whether a host fails to clear a strict {@code freedisk} bound by this fraction. */
    boolean shortOfDisk(Site host, double headroom) {
      return shortOfDisk(host, headroom, true);
    }

    boolean shortOfDisk(Site host, double headroom, boolean strict) {
      for (Rule rule : policy.rules()) {
        if (rule.strict() == strict
            && rule.tag().equals(Site.FREEDISK)
            && rule.excludes(host.withHeadroom(headroom), policy.replicas())) {
          return true;
        }
      }
      return false;
    }
  }

  private static final int DIRECTORY_REPLICAS = 3;

  private final Supplier<Configuration> group;
  private final Supplier<Hosts> roster;
  private final Map<Roster.Host, List<String>> domainsOfHosts = new HashMap<>();
  private @Nullable List<Table> tables;
  private long version;
  private List<ObjectClass> classes = List.of();
  private long edition;

  Tables(Supplier<Configuration> group, Supplier<Hosts> roster) {
    this.group = group;
    this.roster = roster;
  }

  /** As a shard loop sees them. */
  static Tables of(Views views) {
    var tables =
        new Tables(() -> views.current().group().configuration(), () -> views.current().hosts());
    views.onHostsChange(tables::hostsChanged);
    return tables;
  }

  void hostsChanged() {
    tables = null;
  }

  /** Empty until there is a configuration. */
  List<Table> all() {
    Configuration configuration = group.get();
    if (version != configuration.getVersion()) {
      // Adding or retiring a cluster changes no rule, and every shard would be judged again.
      if (version == 0 || !classes.equals(configuration.getClassesList())) {
        tables = null;
      }
      version = configuration.getVersion();
      classes = configuration.getClassesList();
    }
    if (tables == null) {
      edition++;
      domainsOfHosts.clear();
      tables = new ArrayList<>();
      if (version > 0) {
        List<Table> ofClasses = classes.stream().map(this::read).toList();
        tables.add(directory(Domain.usedBy(ofClasses.stream().map(Table::policy).toList())));
        tables.addAll(ofClasses);
      }
    }
    return tables;
  }

  /** A stored rule may count disks, which no host can check. See {@link Policy#forEachHost}. */
  Table read(ObjectClass objects) {
    Table table = Table.of(objects);
    Policy policy = table.policy().forEachHost();
    return new Table(table.number(), table.name(), policy, table.domains());
  }

  /** Changes whenever the rules or the roster may have. */
  long edition() {
    all();
    return edition;
  }

  @Nullable Table find(int number) {
    for (Table table : all()) {
      if (table.number() == number) {
        return table;
      }
    }
    return null;
  }

  /** Every kind of failure domain that some class is spread over. */
  List<Domain> domains() {
    Table directory = find(ShardId.DIRECTORY);
    return directory == null ? List.of(Domain.RACK) : directory.domains();
  }

  /** Those that the host is in. */
  List<String> domainsOf(Roster.Host host) {
    List<Domain> domains = domains();
    return domainsOfHosts.computeIfAbsent(
        host,
        _ -> {
          Site site = Terrain.site(host);
          return domains.stream().map(domain -> domain.tag() + " " + domain.of(site)).toList();
        });
  }

  /** Every class needs the directory, so it must outlive whatever any of them does. */
  Table directory(List<Domain> domains) {
    int replicas = Math.clamp(roster.get().hosts().size(), 1, DIRECTORY_REPLICAS);
    return new Table(ShardId.DIRECTORY, "(directory)", new Policy(replicas, List.of()), domains);
  }
}
