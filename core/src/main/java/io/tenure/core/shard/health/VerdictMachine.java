package io.tenure.core.shard.health;

import static java.util.Objects.requireNonNull;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Verdict;
import io.tenure.core.wire.Verdicts;
import io.tenure.protocol.wire.Empty;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts and demotions that stand. The leader acts on its own at once, and commits them
 * meanwhile, for the other hosts and for its successor.
 */
final class VerdictMachine implements StateMachine<Verdicts, Empty, Verdicts> {
  private final Scheduler scheduler;
  private final Controller controller;
  private final Roster roster;
  private final Function<Verdicts, Async<Empty>> commit;
  private final VerdictBudget budget;
  private final Map<String, Verdict> byHost = new TreeMap<>();
  private final Map<String, Integer> demotions = new TreeMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private Verdicts committed = Verdicts.getDefaultInstance();
  private boolean announcing;
  private boolean committing;

  VerdictMachine(Scheduler scheduler, Controller controller, Roster roster, VerdictBudget budget) {
    this.budget = budget;
    this.scheduler = scheduler;
    this.controller = controller;
    this.roster = roster;
    Verdicts none = Verdicts.getDefaultInstance();
    commit = controller.register("verdicts", this, none, Empty.getDefaultInstance(), none);
    controller.onLeadership(this::adoptCommitted);
  }

  /** Null unless there is one against the process that the roster has. */
  @Nullable Verdict of(String name) {
    Verdict verdict = byHost.get(name);
    return verdict != null && stands(verdict) ? verdict : null;
  }

  Stream<Verdict> ofHostsThatAreUp() {
    return byHost.values().stream()
        .filter(verdict -> stands(verdict) && requireNonNull(roster.host(verdict.getHost())).up());
  }

  /** By how many {@link Scores#STEPS steps} each host is demoted, if it is. */
  Map<String, Integer> demotions() {
    return Collections.unmodifiableMap(demotions);
  }

  /** The hosts that are set aside, or demoted by half. */
  Set<String> unfit() {
    var hosts = new HashSet<>(demotions.keySet());
    hosts.removeIf(host -> 2 * demotions.getOrDefault(host, 0) < Scores.STEPS);
    ofHostsThatAreUp().map(Verdict::getHost).forEach(hosts::add);
    return hosts;
  }

  /** On the leader. */
  void demote(String host, int steps) {
    demotions.compute(host, (_, _) -> steps == 0 ? null : steps);
    announceSoon();
  }

  /** A verdict lapses with its process, which takes no commit. */
  private boolean stands(Verdict verdict) {
    Roster.Host host = roster.host(verdict.getHost());
    return host != null && host.peer().incarnation() == verdict.getIncarnation();
  }

  /** On the leader. */
  void put(Verdict verdict) {
    if (!verdict.equals(byHost.put(verdict.getHost(), verdict))) {
      announceSoon();
    }
  }

  /** On the leader. */
  void lift(String name) {
    byHost.remove(name);
    announceSoon();
  }

  /** Whether a successor would know every verdict that can be handed on. */
  boolean saved() {
    return standing(byHost.values()).equals(standing(committed.getVerdictsList()))
        && (demotions.equals(committed.getDemotionsMap()) || !controller.clusterRuns(Release.V0_5));
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Verdicts that are reached together, such as a rack's, are announced together. */
  void announceSoon() {
    if (!announcing) {
      announcing = true;
      scheduler.soon(
          () -> {
            announcing = false;
            commitChanges();
            listeners.forEach(Runnable::run);
          });
    }
  }

  @Override
  public Empty apply(long position, Verdicts command) {
    restore(command);
    return Empty.getDefaultInstance();
  }

  @Override
  public Verdicts snapshot() {
    return committed;
  }

  @Override
  public void restore(Verdicts snapshot) {
    committed = snapshot;
    if (!controller.leading()) {
      budget.inherit(snapshot.getDebt());
      adoptCommitted();
    }
  }

  @Override
  public void recovered(long position) {
    restore(Verdicts.getDefaultInstance());
  }

  @Override
  public Release since() {
    return Release.V0_3;
  }

  private void adoptCommitted() {
    if (!List.copyOf(byHost.values()).equals(committed.getVerdictsList())
        || !demotions.equals(committed.getDemotionsMap())) {
      demotions.clear();
      demotions.putAll(committed.getDemotionsMap());
      byHost.clear();
      committed.getVerdictsList().forEach(this::put);
      announceSoon();
    }
  }

  private void commitChanges() {
    if (!committing && controller.leading() && !saved()) {
      committing = true;
      var command = Verdicts.newBuilder().addAllVerdicts(standing(byHost.values()));
      if (controller.clusterRuns(Release.V0_5)) {
        command.putAllDemotions(demotions).setDebt((float) budget.debt());
      }
      commit
          .apply(command.build())
          .always(() -> scheduler.after(Lateness.TICK_NANOS, this::commitAgain));
    }
  }

  private void commitAgain() {
    committing = false;
    commitChanges();
  }

  private List<Verdict> standing(Collection<Verdict> verdicts) {
    return verdicts.stream().filter(this::stands).toList();
  }
}
