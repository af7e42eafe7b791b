package io.tenure.core.layout;

import static java.util.Objects.requireNonNull;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.LayoutStatus.SickHost;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Peer;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.DiskNotice;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.core.wire.Verdict;
import io.tenure.placement.Cells;
import io.tenure.placement.Placer;
import io.tenure.placement.Placer.Access;
import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import io.tenure.placement.Safeguard;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cluster at one moment, in the placer's terms. Plans and reports both start from it. */
public final class Terrain {
  /** By how much a host should clear a {@code freedisk} bound; see {@link Placer}. */
  static final double HEADROOM = 0.1;

  /** A host that clears one by less than this takes no more writes, if others can. */
  private static final double BRIM = HEADROOM / 2;

  /** Each distance from a bound at which a plan may change. */
  static final List<Double> MARGINS = List.of(2 * HEADROOM, HEADROOM, BRIM, 0.0);

  private static final SurveyedHost UNLISTED =
      SurveyedHost.newBuilder().setWhyUnusable("it is not on the roster").build();

  private record Host(
      Site site, SurveyedHost surveyed, boolean draining, boolean up, Peer process) {}

  private final HostSurvey survey;
  private final Cells cells;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<Integer, List<ShardState>> shards = new HashMap<>();
  private final Map<String, Integer> held = new HashMap<>();

  Terrain(
      HostSurvey survey,
      List<Roster.Host> roster,
      List<HostSelector> drained,
      Cells cells,
      Collection<ShardState> states) {
    this.survey = survey;
    this.cells = cells;
    var byName = new HashMap<String, Roster.Host>();
    roster.forEach(host -> byName.put(host.peer().name(), host));
    for (SurveyedHost surveyed : survey.getHostsList()) {
      Roster.Host host = byName.get(surveyed.getName());
      if (host != null) {
        Site site = withDisk(site(host), surveyed);
        boolean draining = drained.stream().anyMatch(target -> target.covers(site));
        hosts.put(site.name(), new Host(site, surveyed, draining, host.up(), host.peer()));
      }
    }
    for (ShardState shard : states) {
      shards.computeIfAbsent(shard.getPlacement().getTable(), _ -> new ArrayList<>()).add(shard);
      moved(List.of(), shard.getPlacement().getHostsList());
    }
  }

  private Terrain(Terrain other) {
    survey = other.survey;
    cells = other.cells;
    hosts.putAll(other.hosts);
    shards.putAll(other.shards);
    held.putAll(other.held);
  }

  /** One on which moves can be tried. */
  Terrain copy() {
    return new Terrain(this);
  }

  /** A host's fixed tags, built-in ones included. */
  public static Site site(Roster.Host host) {
    var tags = new TreeMap<>(host.tags());
    String address = host.peer().address().text();
    int port = address.lastIndexOf(':');
    String ip = port < 0 ? address : address.substring(0, port);
    tags.put(Site.IP, ip.replace("[", "").replace("]", ""));
    tags.put(Site.CLUSTER, host.peer().cluster());
    return Site.of(host.peer().name(), tags);
  }

  /** A new leader has no readings yet. It assumes room, as each host will speak for itself. */
  static Site withDisk(Site site, SurveyedHost surveyed) {
    DiskNotice disk = surveyed.getDisk();
    return surveyed.hasDisk()
        ? site.withDisk(disk.getFreeBytes(), disk.getCapacityBytes())
        : site.withDisk(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  List<ShardState> shards(int table) {
    return shards.getOrDefault(table, List.of());
  }

  List<ShardState> shards() {
    return shards.values().stream().flatMap(List::stream).toList();
  }

  HostSurvey survey() {
    return survey;
  }

  Cells cells() {
    return cells;
  }

  int hostCount() {
    return hosts.size();
  }

  /** Every host on the roster, by name. */
  List<Site> sites() {
    return sites(List.copyOf(hosts.keySet()));
  }

  /** Those of the named hosts that are on the roster. */
  List<Site> sites(List<String> names) {
    var sites = new ArrayList<Site>(names.size());
    for (String name : names) {
      Host host = hosts.get(name);
      if (host != null) {
        sites.add(host.site().withShards(held.getOrDefault(name, 0)));
      }
    }
    return sites;
  }

  boolean usable(String name) {
    return whyUnusable(name) == null;
  }

  private SurveyedHost surveyed(String name) {
    Host host = hosts.get(name);
    return host == null ? UNLISTED : host.surveyed();
  }

  @Nullable String whyUnusable(String name) {
    String why = surveyed(name).getWhyUnusable();
    return why.isEmpty() ? null : why;
  }

  /** Whether the host is usable, and has not been set aside as sick. */
  boolean well(String name) {
    return usable(name) && surveyed(name).getWhySick().isEmpty();
  }

  /** How many shards the host should lead, as a fraction of what most hosts do. */
  double leadShare(String name) {
    return 1 - surveyed(name).getLeadRelief();
  }

  /** Those that are up, and have been set aside. */
  List<SickHost> sick() {
    var sick = new ArrayList<SickHost>();
    hosts.forEach(
        (name, host) -> {
          SurveyedHost seen = host.surveyed();
          if (host.up() && !seen.getWhySick().isEmpty()) {
            sick.add(
                new SickHost(
                    name, seen.getSickness(), seen.getWhySick(), held.getOrDefault(name, 0)));
          }
        });
    return sick;
  }

  List<String> completeInReach(ShardState shard) {
    return shard.getCompleteList().stream().filter(this::usable).toList();
  }

  /** Whether the host is usable, and has not said that it is about to end. */
  boolean lasting(String name) {
    return usable(name)
        && !surveyed(name).getSickness().equalsIgnoreCase(Verdict.Kind.STOPPING.name());
  }

  /**
   * The hosts whose complete copies can be relied on. The map speaks of processes: one that has
   * restarted may have an empty disk, and one that the next term leaves out misses its writes.
   */
  List<String> provenCopies(ShardState shard) {
    return shard.getCompleteList().stream()
        .filter(name -> lasting(name) && !shard.getRecovering())
        .filter(
            name -> {
              Peer process = requireNonNull(hosts.get(name)).process();
              return Terms.includes(shard.getOpen(), process)
                  && Terms.includes(Terms.latest(shard), process);
            })
        .toList();
  }

  /** Why a shard that is placed so refuses saves; empty if it takes them. */
  String unmet(ShardPlacement placement) {
    if (!placement.getUnmet().isEmpty()) {
      return placement.getUnmet();
    }
    List<String> full = placement.getHostsList().stream().filter(this::exhausted).toList();
    if (!full.isEmpty()) {
      return "the disk of " + String.join(" and ", full) + " is full";
    }
    List<String> tight =
        placement.getHostsList().stream()
            .filter(name -> isShort(name, placement.getTable()))
            .toList();
    return tight.isEmpty()
        ? ""
        : "the disk of %s is too near its freedisk bound for the larger states"
            .formatted(String.join(" and ", tight));
  }

  /** Whether a new replica there has no room for the states that come with its entries. */
  boolean isCramped(String name, int table) {
    return surveyed(name).getDisk().getCrampedTablesList().contains(table);
  }

  private boolean isShort(String name, int table) {
    return surveyed(name).getDisk().getShortTablesList().contains(table);
  }

  /** Why no placement would let the shard take a save just now; empty if some would. */
  String outOfReach(ShardState shard) {
    if (shard.getLost()) {
      return "some of its shards are LOST";
    }
    return shard.hasOpen() && provenCopies(shard).isEmpty()
        ? "some of its shards have no current copy in reach"
        : "";
  }

  /** The rules that a placement leaves unmet or bends, in words. */
  List<String> complaints(Table table, ShardPlacement placement) {
    String unmet = unmet(placement);
    if (!unmet.isEmpty()) {
      return List.of(unmet);
    }
    List<Rule> bent =
        placement.getRelaxed() ? table.policy().bent(sites(placement.getHostsList())) : List.of();
    return bent.stream().map(rule -> "bends '" + rule + "'").toList();
  }

  boolean draining(String name) {
    Host host = hosts.get(name);
    return host != null && host.draining();
  }

  /** Whether its heartbeats arrive, though it may be too slow to use. */
  boolean up(String name) {
    Host host = hosts.get(name);
    return host != null && host.up();
  }

  /** Whether the next writes to the table could take the host past what its disk allows. */
  boolean brimming(String name, Table table) {
    Host host = hosts.get(name);
    return host != null
        && (exhausted(name)
            || isShort(name, table.number())
            || table.shortOfDisk(host.site(), BRIM));
  }

  @Nullable Exclusion exclusion(String name, Table table) {
    Host host = hosts.get(name);
    return host == null ? null : Exclusion.of(table, host.site());
  }

  /** Why saves wait for a copy, if only excluded hosts are complete; otherwise empty. */
  String waitForAllowedCopy(Table table, ShardState shard) {
    String why = "";
    for (String name : completeInReach(shard)) {
      Exclusion exclusion = exclusion(name, table);
      if (exclusion == null) {
        return "";
      }
      why = exclusion.refusal();
    }
    return why;
  }

  boolean exhausted(String name) {
    return surveyed(name).getDisk().getExhausted();
  }

  /** Whether it has lately been short of room. */
  boolean wary(String name) {
    return surveyed(name).getDisk().getWary();
  }

  /** Whether an operator has given the host up. */
  boolean gone(String name) {
    return !hosts.containsKey(name);
  }

  boolean everyDiskKnown() {
    return hosts.values().stream()
        .allMatch(h -> h.surveyed().hasDisk() || !usable(h.site().name()));
  }

  Access access(String name, int table) {
    Host host = hosts.get(name);
    if (host == null || host.draining() || exhausted(name) || isShort(name, table)) {
      return Access.LEAVING;
    }
    if (!well(name)) {
      return Access.AVOIDED;
    }
    return host.surveyed().getDisk().getFullTablesList().contains(table)
        ? Access.FULL
        : Access.OPEN;
  }

  Placer placer(Table table) {
    return placer(table, _ -> true);
  }

  /** A placer over the usable hosts that pass a test, with the table's present loads. */
  Placer placer(Table table, Predicate<Site> included) {
    var loads = new HashMap<String, Integer>();
    for (ShardState shard : shards(table.number())) {
      shard.getPlacement().getHostsList().forEach(host -> loads.merge(host, 1, Integer::sum));
    }
    List<Site> sites = sites();
    Policy policy = table.policy();
    var placer = new Placer(policy, Safeguard.of(policy, table.domains(), sites), HEADROOM);
    for (Site site : sites) {
      if (usable(site.name()) && included.test(site)) {
        placer.add(site, loads.getOrDefault(site.name(), 0), access(site.name(), table.number()));
      }
    }
    return placer;
  }

  /** Counts a planned move, so that the {@code shards} tag is right for the next table. */
  void moved(List<String> from, List<String> to) {
    from.forEach(host -> held.merge(host, -1, Integer::sum));
    to.forEach(host -> held.merge(host, 1, Integer::sum));
  }
}
