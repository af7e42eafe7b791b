package io.tenure.core.layout;

import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.port.Ports;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Judges this host by the strict rules, and by its disk as it is now. */
final class OwnRules {
  private final Ports ports;
  private final Store store;
  private final Views views;
  private final Tables tables;
  private @Nullable Site self;

  OwnRules(Ports ports, Store store, Views views, Tables tables) {
    this.store = store;
    this.ports = ports;
    this.views = views;
    this.tables = tables;
    views.onHostsChange(() -> self = null);
  }

  /** What will stay free if only so much more is saved. */
  long freeBytes(long moreBytes) {
    return Math.max(0, ports.disk().freeBytes() - moreBytes - store.owedBytes(moreBytes));
  }

  /** This host, as it would be with so much more saved. */
  Site site(long moreBytes) {
    return withFree(freeBytes(moreBytes));
  }

  /** The strict rule that this host would break with so much more saved. */
  @Nullable Rule excluding(int number, long moreBytes, double headroom) {
    return excluding(number, site(moreBytes).withHeadroom(headroom));
  }

  /** The same for states that replace equal ones, and so need no further room for compaction. */
  @Nullable Rule excludingRewritten(int number, long bytes) {
    return excluding(number, withFree(Math.max(0, freeBytes(0) - bytes)));
  }

  private @Nullable Rule excluding(int number, Site site) {
    Table table = tables.find(number);
    if (table == null) {
      return null;
    }
    for (Rule rule : table.policy().rules()) {
      // The planner's count of shards is exact, so a host has nothing to add to it.
      if (rule.strict()
          && !rule.tag().equals(Site.SHARDS)
          && rule.excludes(site, table.policy().replicas())) {
        return rule;
      }
    }
    return null;
  }

  /** How much more could be saved, after so much, without breaking a strict rule. */
  long roomBytes(int number, long moreBytes) {
    return leastWhere(
            0,
            ports.disk().freeBytes() + 1,
            bytes -> excluding(number, moreBytes + bytes, 0) != null)
        - 1;
  }

  /** How many of the {@link Terrain#MARGINS} above a {@code freedisk} bound the disk is within. */
  int tightness(int number) {
    Table table = tables.find(number);
    Site site = site(0);
    return table == null
        ? 0
        : (int) Terrain.MARGINS.stream().filter(each -> table.shortOfDisk(site, each)).count();
  }

  /** Whether it is so near a {@code freedisk} bound that replicas leave it, or soon will. */
  boolean isNearABound() {
    Site site = site(0);
    return tables.all().stream()
        .anyMatch(
            table ->
                table.shortOfDisk(site, Terrain.HEADROOM)
                    || table.shortOfDisk(site, 2 * Terrain.HEADROOM, false));
  }

  /** What must be free to keep the replicas of every table whose bound is within reach. */
  long wantedFreeBytes(long reachableBytes) {
    long bound = 0;
    for (Table table : tables.all()) {
      if (table.shortOfDisk(withFree(bound), 0)
          && !table.shortOfDisk(withFree(reachableBytes), 0)) {
        bound = leastWhere(bound, reachableBytes, free -> !table.shortOfDisk(withFree(free), 0));
      }
    }
    return (long) (bound * (1 + Terrain.HEADROOM));
  }

  /** By halving, as a rule may put its bound in several ways. */
  private static long leastWhere(long above, long atMost, LongPredicate holds) {
    if (atMost - above <= 1) {
      return atMost;
    }
    long middle = above + (atMost - above) / 2;
    return holds.test(middle)
        ? leastWhere(above, middle, holds)
        : leastWhere(middle, atMost, holds);
  }

  private Site withFree(long freeBytes) {
    if (self == null) {
      Roster.Host host = views.current().hosts().host(ports.self().name());
      self = Terrain.site(host == null ? new Roster.Host(ports.self(), Map.of(), true) : host);
    }
    return self.withDisk(freeBytes, ports.disk().capacityBytes());
  }
}
