package io.tenure.core.shard.health;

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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that stand. The leader acts on its own at once, and commits them meanwhile, for the
 * other hosts and for its successor.
 */
final class VerdictMachine implements StateMachine<Verdicts, Empty, Verdicts> {
  private final Scheduler scheduler;
  private final Controller controller;
  private final Roster roster;
  private final Function<Verdicts, Async<Empty>> commit;
  private final Map<String, Verdict> byHost = new TreeMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private Verdicts committed = Verdicts.getDefaultInstance();
  private boolean announcing;
  private boolean committing;

  VerdictMachine(Scheduler scheduler, Controller controller, Roster roster) {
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
    return standing(byHost.values()).equals(standing(committed.getVerdictsList()));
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
    if (!List.copyOf(byHost.values()).equals(committed.getVerdictsList())) {
      byHost.clear();
      committed.getVerdictsList().forEach(this::put);
      announceSoon();
    }
  }

  private void commitChanges() {
    if (!committing && controller.leading() && !saved()) {
      committing = true;
      commit
          .apply(standing(byHost.values()))
          .always(() -> scheduler.after(Lateness.TICK_NANOS, this::commitAgain));
    }
  }

  private void commitAgain() {
    committing = false;
    commitChanges();
  }

  private Verdicts standing(Collection<Verdict> verdicts) {
    return Verdicts.newBuilder()
        .addAllVerdicts(verdicts.stream().filter(this::stands).toList())
        .build();
  }
}
