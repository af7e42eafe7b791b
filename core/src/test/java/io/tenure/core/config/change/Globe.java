package io.tenure.core.config.change;

import static java.util.Objects.requireNonNull;

import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.LeaseTerms;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PastChange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Clusters a, b, c… on a line, 10 ms apart, and the configuration that changes have led to. */
final class Globe implements Surroundings {
  static final int RACK = 1;
  static final int CLUSTER = 2;
  static final ClassSpec INVENTORY = new ClassSpec("inventory", 3, false, List.of());
  static final ClassSpec TRADE = new ClassSpec("trade", 3, true, List.of("at most 1 per rack"));

  final DrainedFacts facts = new DrainedFacts();
  final Set<String> dark = new HashSet<>();

  /** The clusters that still have a host of release 0.3.0. */
  final Set<String> older = new HashSet<>();

  Duration held = Duration.ZERO;
  boolean upgraded = true;
  long wallMillis = 1_000;
  Configuration now =
      Configuration.newBuilder()
          .setLeases(LeaseTerms.newBuilder().setStandingMs(20_000).setIsolationLimitMs(3_600_000))
          .build();

  private final IntUnaryOperator hosts;

  Globe(String clusters) {
    this(clusters, letter -> 3);
  }

  Globe(String clusters, IntUnaryOperator hosts) {
    this.hosts = hosts;
    apply(new ConfigChange.Found(names(clusters), List.of(INVENTORY, TRADE)));
  }

  static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  Configuration apply(ConfigChange change) {
    var entry = PastChange.newBuilder().setTimestampMs(wallMillis).build();
    now = NextConfiguration.of(now, change, this, entry);
    facts.follow(now);
    return now;
  }

  void add(String clusters) {
    apply(new ConfigChange.Add(names(clusters)));
  }

  void retire(String clusters) {
    apply(new ConfigChange.Retire(names(clusters), true, null));
  }

  /** A version that changes nothing, but prunes. */
  void touch() {
    apply(new ConfigChange.Inject(Seats.names(Seats.joined(now)), false, null));
  }

  ListChain chain(int table, int subject) {
    return requireNonNull(new ChainIndex(now).find(table, subject));
  }

  /** Each list as its members' names, such as {@code bac} for holder b and standbys a and c. */
  List<String> lists(int table, int subject) {
    return chain(table, subject).getListsList().stream().map(this::spell).toList();
  }

  String spell(KeeperList list) {
    return String.join(
        "", list.getMembersList().stream().map(id -> Seats.byId(now, id).getCluster()).toList());
  }

  void drain(int table, int subject, int index, int member, boolean coversEarlier) {
    facts.add(
        Drained.newBuilder()
            .setTable(table)
            .setSubject(subject)
            .setIndex(index)
            .setMember(member)
            .setCoversEarlier(coversEarlier)
            .setVersion(now.getVersion())
            .build());
  }

  void drainEverything() {
    for (Handovers.Unfinished each : new Handovers(now, this).unfinished()) {
      ListChain chain = each.chain();
      for (int member : each.list().getMembersList()) {
        drain(chain.getTable(), chain.getSubject(), each.list().getIndex(), member, false);
      }
    }
  }

  @Override
  public long identify(String cluster) {
    return cluster.charAt(0);
  }

  @Override
  public boolean serves(long cluster) {
    return !dark.contains(Character.toString((int) cluster));
  }

  @Override
  public boolean isHeard(long cluster) {
    return serves(cluster);
  }

  @Override
  public boolean saves(long cluster, int table) {
    return serves(cluster);
  }

  @Override
  public int hosts(long cluster) {
    return hosts.applyAsInt((int) cluster);
  }

  @Override
  public long roundTripMicros(long one, long other) {
    return 10_000 * Math.abs(one - other);
  }

  @Override
  public boolean isUpgraded() {
    return upgraded;
  }

  @Override
  public Release release(long cluster) {
    if (!upgraded) {
      return Release.V0_2;
    }
    return older.contains(Character.toString((int) cluster)) ? Release.V0_3 : Release.CURRENT;
  }

  @Override
  public boolean mayHaveForgottenVersions() {
    return false;
  }

  @Override
  public boolean finished(ListChain chain, KeeperList list) {
    return facts.finished(chain, list);
  }

  @Override
  public boolean needsHolder(ListChain chain, KeeperList list) {
    return facts.needsHolder(chain, list);
  }

  @Override
  public long heldForNanos(long version) {
    return held.toNanos();
  }
}
