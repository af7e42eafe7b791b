package io.tenure.core.config;

import static java.util.Objects.requireNonNull;

import io.tenure.core.config.change.DrainedFacts;
import io.tenure.core.config.change.Surroundings;
import io.tenure.core.gossip.Cards;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A survey with its own copy of what gossip goes on changing, for another thread to read. */
final class FrozenSurvey implements Surroundings {
  /** Only for its replies, which never change. */
  private final GroupSurvey survey;

  private final Cards cards;
  private final DrainedFacts facts;
  private final boolean upgraded;
  private final boolean mayHaveForgottenVersions;
  private final Map<String, Async<Long>> ids = new HashMap<>();
  private final Map<Long, Long> heldForNanos = new HashMap<>();

  /** {@code named} are the clusters that the change names. */
  FrozenSurvey(GroupSurvey survey, List<String> named) {
    this.survey = survey;
    cards = survey.knowledge().cards().copy();
    facts = survey.knowledge().facts().copy();
    upgraded = survey.isUpgraded();
    mayHaveForgottenVersions = survey.mayHaveForgottenVersions();
    named.forEach(name -> ids.put(name, Async.attempt(() -> Async.of(survey.identify(name)))));
    for (Seat seat : survey.knowledge().held().get().getSeatsList()) {
      heldForNanos.computeIfAbsent(seat.getRemovedVersion(), survey::heldForNanos);
    }
  }

  @Override
  public long identify(String cluster) {
    return requireNonNull(ids.get(cluster)).now();
  }

  @Override
  public boolean answers(long cluster) {
    return survey.answers(cluster);
  }

  @Override
  public boolean isHeard(long cluster) {
    return survey.isHeard(cluster);
  }

  @Override
  public boolean saves(long cluster, int table) {
    return survey.saves(cluster, table);
  }

  @Override
  public int hosts(long cluster) {
    return survey.hosts(cluster);
  }

  @Override
  public long roundTripMicros(long one, long other) {
    return cards.roundTripMicros(one, other);
  }

  @Override
  public boolean isUpgraded() {
    return upgraded;
  }

  @Override
  public Release release(long cluster) {
    return cards.release(cluster);
  }

  @Override
  public boolean mayHaveForgottenVersions() {
    return mayHaveForgottenVersions;
  }

  @Override
  public boolean finished(ListChain chain, KeeperList list) {
    return facts.finished(chain, list);
  }

  @Override
  public boolean needsHolder(ListChain chain, KeeperList list) {
    return facts.needsHolder(chain, list);
  }

  /** Knows the versions that retired a cluster. */
  @Override
  public long heldForNanos(long version) {
    return heldForNanos.getOrDefault(version, -1L);
  }
}
