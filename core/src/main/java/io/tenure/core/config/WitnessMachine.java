package io.tenure.core.config;

import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.SavingTerms;
import io.tenure.core.wire.Witnessed;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What this cluster has heard of the terms in which the others could save. It only rises. */
final class WitnessMachine implements StateMachine<SavingTerms, SavingTerms, Witnessed> {
  private final Map<Long, SavingTerms> clusters = new TreeMap<>();

  /** Zero for a table that has had no such term. */
  static long latest(List<Long> byTable, int table) {
    return table < byTable.size() ? byTable.get(table) : 0;
  }

  static List<Long> later(List<Long> one, List<Long> other) {
    return IntStream.range(0, Math.max(one.size(), other.size()))
        .mapToObj(table -> Math.max(latest(one, table), latest(other, table)))
        .toList();
  }

  SavingTerms of(long cluster) {
    return clusters.getOrDefault(cluster, SavingTerms.newBuilder().setUnsure(true).build());
  }

  SavingTerms with(SavingTerms news) {
    List<Long> latest = later(of(news.getClusterId()).getLatestList(), news.getLatestList());
    return SavingTerms.newBuilder().setClusterId(news.getClusterId()).addAllLatest(latest).build();
  }

  @Override
  public SavingTerms apply(long position, SavingTerms news) {
    clusters.put(news.getClusterId(), with(news));
    return of(news.getClusterId());
  }

  @Override
  public Witnessed snapshot() {
    return Witnessed.newBuilder().addAllClusters(clusters.values()).build();
  }

  @Override
  public void restore(Witnessed snapshot) {
    clusters.clear();
    snapshot.getClustersList().forEach(each -> clusters.put(each.getClusterId(), each));
  }

  @Override
  public void recovered(long position) {
    clusters.replaceAll((_, terms) -> terms.toBuilder().setUnsure(true).build());
  }

  @Override
  public Release since() {
    return Release.V0_3_1;
  }
}
