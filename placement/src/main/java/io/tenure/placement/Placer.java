package io.tenure.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses hosts for the shards of one class. Among the layouts that meet the strict rules it takes
 * the one with the fewest breaches of {@code prefer} rules, then the least copying, then the
 * nearest miss on numbers, then the hosts of the shard's {@link Home}, then the lightest hosts. It
 * finds one whenever one exists, unless it {@link #gaveUp}.
 *
 * <p>Its only state is the hosts and their loads, which the caller keeps current with {@link
 * #move}.
 */
public final class Placer {
  /** How willing a host is, whatever the rules say. */
  public enum Access {
    OPEN,
    /** It has a replica only where any other host would break or bend a rule. */
    AVOIDED,
    /** It keeps its complete replicas, and has others only if they can go nowhere else. */
    FULL,
    /** It has only replicas that can go nowhere else. */
    LEAVING
  }

  /** A host that replicas may be put on or left on. */
  private static final class Host {
    Site site;
    int load;
    final Access access;
    // As a place for a new replica; null if it cannot take one.
    @Nullable Candidate offer;
    // As the holder of a complete one, once that has been asked.
    @Nullable Candidate holder;

    Host(Site site, int load, Access access) {
      this.site = site;
      this.load = load;
      this.access = access;
    }
  }

  /** A layout, and the same with one replica moved. */
  private record Swap(Search.Found before, Search.Found after) {}

  /** See {@link Solver#cheapest}. */
  private interface Chooser {
    Search.@Nullable Found cheapest(Collection<Candidate> pool, int size, List<Candidate> present);
  }

  /**
   * A host that has more than this, in averages, is no shard's home. So a cell of four bears the
   * loss of one host, and no rule, rack or disk can make cells load a host any further.
   */
  private static final double HOME_LOAD = 1.35;

  private final Policy policy;
  private final Appraiser appraiser;
  private final Solver solver;
  private final Solver acrossRacks;
  private final boolean impossible;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final TreeSet<Candidate> offers = new TreeSet<>();
  private boolean expectsReturns;
  private int mostAtHome = Integer.MAX_VALUE;

  /**
   * Starts with no hosts.
   *
   * @param headroom the fraction by which a host should clear {@code freedisk} bounds to keep a
   *     replica, and twice which to gain one; it never makes a layout impossible
   */
  public Placer(Policy policy, double headroom) {
    this(policy, List.of(), headroom);
  }

  /** Also spreads replicas as the safeguards ask, wherever the strict rules allow. */
  public Placer(Policy policy, List<Safeguard> safeguards, double headroom) {
    this.policy = policy;
    appraiser = new Appraiser(policy, safeguards, headroom);
    solver = new Solver(appraiser.shared());
    acrossRacks = new Solver(appraiser.demandingTwoRacks());
    impossible = policy.broken(List.of()) != null;
  }

  /** A placer by the rules alone, over hosts that hold nothing of the class. */
  public static Placer over(Policy policy, List<Site> sites) {
    var placer = new Placer(policy, 0);
    sites.forEach(site -> placer.add(site, 0, Access.OPEN));
    return placer;
  }

  /**
   * Makes a host available.
   *
   * @param load its replicas of this class, which the site's {@code shards} includes
   */
  public void add(Site site, int load, Access access) {
    var host = new Host(site, load, access);
    if (hosts.putIfAbsent(site.name(), host) != null) {
      throw new IllegalArgumentException("two hosts are named " + site.name());
    }
    reoffer(host);
  }

  /** Says how many shards the class has, once every host has been added. */
  public void expect(int shards) {
    long willing =
        hosts.values().stream().filter(h -> h.offer != null && h.access == Access.OPEN).count();
    mostAtHome = (int) Math.ceil(HOME_LOAD * shards * policy.replicas() / Math.max(1, willing));
  }

  /** How much searching it has done, in steps of some microseconds; the same on every run. */
  public long effort() {
    return solver.effort() + acrossRacks.effort();
  }

  /** Whether the strict rules proved too tangled to settle. Later searches are then brief. */
  public boolean gaveUp() {
    return solver.gaveUp();
  }

  /** Whether {@link #place} would keep these hosts, and they bend no rule. Needs no search. */
  public boolean content(List<Copy> copies) {
    Search.Found now = (impossible || copies.size() != policy.replicas()) ? null : price(copies);
    return now != null && now.cost().flawless();
  }

  /** Whether these hosts lack nothing, unless it is the widest spread that there could be. */
  public boolean sound(List<Copy> copies) {
    Search.Found now = (impossible || copies.size() != policy.replicas()) ? null : price(copies);
    return now != null && now.cost().sound();
  }

  /** The best hosts for a shard, or null if the strict rules cannot be met. Changes no load. */
  public @Nullable List<String> place(List<Copy> copies) {
    return place(copies, Home.ANYWHERE);
  }

  public @Nullable List<String> place(List<Copy> copies, Home home) {
    return place(copies, home, policy.replicas());
  }

  /** The best start on a layout: {@code size} of its hosts, which break no strict rule. */
  public @Nullable List<String> place(List<Copy> copies, Home home, int size) {
    Search.Found found = search(copies, home, size, null, solver::cheapest);
    return found == null ? null : names(found);
  }

  /**
   * The best of the hosts that pass the test, if the safeguard that keeps a shard in two racks were
   * a strict rule. It may use hosts that are leaving, which {@link #place} would not do for that.
   */
  public @Nullable List<String> placeAcrossRacks(List<Copy> copies, Predicate<String> able) {
    Predicate<Candidate> kept = host -> able.test(host.site.name());
    Search.Found found =
        search(
            copies,
            Home.ANYWHERE,
            policy.replicas(),
            null,
            (pool, size, present) ->
                acrossRacks.cheapest(
                    pool.stream().filter(kept).toList(),
                    size,
                    present.stream().filter(kept).toList()));
    return found == null ? null : names(found);
  }

  /**
   * The layout with one replica moved off a host to a lighter one, if the rules like that as well
   * and it leaves the two hosts more even; otherwise null.
   */
  @Nullable List<String> relieve(List<String> layout, Home home, String from) {
    return relieve(layout, home, from, List.of());
  }

  /** The layout with one replica nearer to its home, if the rules like that as well; or null. */
  public @Nullable List<String> bringHome(List<String> layout, Home home) {
    if (home.cell().containsAll(layout) || home.cell().isEmpty()) {
      return null;
    }
    for (String from : fullestFirst(layout)) {
      Swap swap = home.cell().contains(from) ? null : swap(layout, home, from, List.of());
      if (swap != null && swap.after().cost().nearness() > swap.before().cost().nearness()) {
        return names(swap.after());
      }
    }
    return null;
  }

  /** The layout with a host that has an older copy in place of a fuller one, on the same terms. */
  public @Nullable List<String> handBack(List<String> layout, String host) {
    return fullestFirst(layout).stream()
        .map(
            from -> relieve(layout, Home.ANYWHERE, from, List.of(new Copy(host, Copy.State.STALE))))
        .filter(moved -> moved != null && moved.contains(host))
        .findFirst()
        .orElse(null);
  }

  /** Counts a {@link #handBack} that is yet to come, so that no move is made that it would undo. */
  public void expectBack(List<String> layout, String host) {
    fullestFirst(layout).stream().findFirst().ifPresent(standIn -> weighDown(standIn, -1));
    weighDown(host, 1);
    expectsReturns = true;
  }

  /** Of equals, the first host of the layout is last, as it leads. */
  private List<String> fullestFirst(List<String> layout) {
    return layout.reversed().stream().sorted(Comparator.comparingInt(name -> -load(name))).toList();
  }

  private @Nullable List<String> relieve(
      List<String> layout, Home home, String from, List<Copy> older) {
    Swap swap = swap(layout, home, from, older);
    if (swap == null) {
      return null;
    }
    long lighter = swap.before().cost().load() - swap.after().cost().load();
    // Each class rounds its loads, and all would round the same way.
    boolean evensTotals =
        lighter >= 0 && held(swap.before()) - held(swap.after()) >= slack(site(from).shards());
    // Loads that count on returns are a guess, and may each be out by one.
    boolean evens =
        expectsReturns
            ? lighter >= slack(load(from)) + 2
            : lighter >= slack(load(from)) || evensTotals;
    return evens ? names(swap.after()) : null;
  }

  /** The best move of a replica off that host; null unless it costs nothing but its copy. */
  private @Nullable Swap swap(List<String> layout, Home home, String from, List<Copy> older) {
    List<Copy> copies = Copy.complete(layout);
    Search.Found now = layout.size() == policy.replicas() ? price(copies, home) : null;
    if (now == null) {
      return null;
    }
    List<Copy> all = Stream.concat(copies.stream(), older.stream()).toList();
    Search.Found moved = search(all, home, layout.size(), from, solver::cheapest);
    if (moved == null) {
      return null;
    }
    Cost oneCopy = new Cost(0, 0, Copy.State.ABSENT.price, 0, 0, 0);
    boolean asGood =
        moved.cost().withoutLoad().compareTo(now.cost().plus(oneCopy).withoutLoad()) <= 0;
    // Two unwilling hosts cost the same, but evenness is no reason to give either a replica.
    boolean willing =
        names(moved).stream()
            .allMatch(
                name ->
                    layout.contains(name) || requireNonNull(hosts.get(name)).access == Access.OPEN);
    return asGood && willing ? new Swap(now, moved) : null;
  }

  /** The replicas of every class that the layout's hosts have together. */
  private static int held(Search.Found layout) {
    return layout.hosts().stream().mapToInt(host -> host.site.shards()).sum();
  }

  /** How much lighter a move must leave a replica's host. The last 3% is not worth copying for. */
  static int slack(int load) {
    return Math.max(1, load / 32);
  }

  /** Equal for two replicas only if {@link #relieve} has the same choices for both. */
  Object predicament(List<String> layout, Home home, String from) {
    var parts = new HashMap<Object, Integer>(Map.of(home, 1));
    for (String name : layout) {
      Host host = hosts.get(name);
      Candidate held = host == null ? null : appraise(host, Copy.State.COMPLETE, home);
      Object part = held == null ? name : held.kind();
      parts.merge(name.equals(from) ? List.of(part) : part, 1, Integer::sum);
    }
    return parts;
  }

  /** Records that a shard's replicas have gone from one list of hosts to another. */
  public void move(List<String> from, List<String> to) {
    for (String name : from) {
      if (!to.contains(name)) {
        count(name, -1);
      }
    }
    for (String name : to) {
      if (!from.contains(name)) {
        count(name, 1);
      }
    }
  }

  /** Makes a host seem to have so many more replicas, to balance but to no rule. */
  public void weighDown(String name, int replicas) {
    Host host = hosts.get(name);
    if (host != null) {
      host.load += replicas;
      reoffer(host);
    }
  }

  /** A host's replicas of this class; 0 if it is not available. */
  public int load(String name) {
    Host host = hosts.get(name);
    return host == null ? 0 : host.load;
  }

  /** The least load of any host that is willing to take a replica. */
  public int leastLoad() {
    return (int)
        offers.stream()
            .filter(offer -> offer.cost.leaving() == 0)
            .mapToLong(offer -> offer.cost.load() - 1)
            .min()
            .orElse(0);
  }

  boolean has(String name) {
    return hosts.containsKey(name);
  }

  /** Of an available host, with its present replicas. */
  Site site(String name) {
    return requireNonNull(hosts.get(name)).site;
  }

  /** Whether the host is available, and is not being relieved of its replicas. */
  boolean keeps(String name) {
    Host host = hosts.get(name);
    return host != null && (host.access == Access.OPEN || host.access == Access.FULL);
  }

  /** The hosts that would gladly take a replica, rules aside; the lightest first. */
  List<String> willing() {
    return hosts.values().stream()
        .filter(host -> host.access == Access.OPEN)
        .sorted(Comparator.comparingInt(host -> host.site.shards()))
        .map(host -> host.site.name())
        .toList();
  }

  /** The available hosts, as they would be with one more replica. */
  public List<Site> open() {
    return hosts.values().stream()
        .map(host -> host.site.withShards(host.site.shards() + 1))
        .toList();
  }

  private Search.@Nullable Found search(
      List<Copy> copies, Home home, int size, @Nullable String without, Chooser chooser) {
    if (impossible) {
      return null;
    }

    // For this one search, the hosts that have a copy, or are near, are offered at their own price.
    var withdrawn = new ArrayList<Candidate>();
    var lent = new ArrayList<Candidate>();
    var present = new ArrayList<Candidate>();
    for (Copy copy : withNearHosts(copies, home)) {
      Host host = hosts.get(copy.host());
      if (host == null) {
        continue;
      }
      if (host.offer != null && offers.remove(host.offer)) {
        withdrawn.add(host.offer);
      }
      Candidate held = appraise(host, copy.state(), home);
      if (held != null && !copy.host().equals(without) && offers.add(held)) {
        lent.add(held);
        if (copy.state().counted()) {
          present.add(held);
        }
      }
    }
    Search.Found found = chooser.cheapest(offers, size, present);
    lent.forEach(offers::remove);
    offers.addAll(withdrawn);
    return found;
  }

  private static List<Copy> withNearHosts(List<Copy> copies, Home home) {
    var all = new ArrayList<>(copies);
    Stream.concat(home.cell().stream(), home.guests().stream())
        .filter(host -> copies.stream().noneMatch(copy -> copy.host().equals(host)))
        .forEach(host -> all.add(new Copy(host, Copy.State.ABSENT)));
    return all;
  }

  /** What the layout costs as it is; null if it is not allowed. */
  private Search.@Nullable Found price(List<Copy> copies) {
    return price(copies, Home.ANYWHERE);
  }

  private Search.@Nullable Found price(List<Copy> copies, Home home) {
    var holders = new ArrayList<Candidate>(copies.size());
    for (Copy copy : copies) {
      Host host = hosts.get(copy.host());
      Candidate held = host == null ? null : appraise(host, copy.state(), home);
      if (held == null) {
        return null;
      }
      holders.add(held);
    }
    return solver.price(holders);
  }

  private @Nullable Candidate appraise(Host host, Copy.State state, Home home) {
    Candidate plain = state == Copy.State.ABSENT ? host.offer : appraise(host, state);
    return plain == null || plain.cost.load() > mostAtHome
        ? plain
        : plain.withNearness(home.nearness(host.site.name()));
  }

  private @Nullable Candidate appraise(Host host, Copy.State state) {
    if (state != Copy.State.COMPLETE) {
      return appraiser.appraise(host.site, host.load, state, host.access);
    }
    if (host.holder == null) {
      host.holder = appraiser.appraise(host.site, host.load, state, host.access);
    }
    return host.holder;
  }

  private void count(String name, int change) {
    Host host = hosts.get(name);
    if (host != null) {
      host.load += change;
      host.site = host.site.withShards(host.site.shards() + change);
      reoffer(host);
    }
  }

  private void reoffer(Host host) {
    if (host.offer != null) {
      offers.remove(host.offer);
    }
    host.holder = null;
    host.offer = appraise(host, Copy.State.ABSENT);
    if (host.offer != null) {
      offers.add(host.offer);
    }
  }

  private static List<String> names(Search.Found found) {
    var names = new ArrayList<String>(found.hosts().size());
    found.hosts().forEach(host -> names.add(host.site.name()));
    return names;
  }
}
