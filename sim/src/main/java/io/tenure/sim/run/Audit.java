package io.tenure.sim.run;

import io.tenure.client.Claim;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ObjectClass;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Demands full service from a healed group. The checker then judges what the objects held. */
final class Audit {
  /** Time for a few wide-area round trips, and none for waiting out a lease. */
  private static final Duration PROMPT = Duration.ofSeconds(5);

  private static final Duration HANDOVER = Duration.ofSeconds(60);

  private final SimGroup group;
  private final Workload load;
  private final List<String> joined;

  Audit(SimGroup group, Workload load) {
    this.group = group;
    this.load = load;
    joined = ConfigurationWatch.joined(group.configurations().latest());
  }

  void run() {
    requireLeaders();
    requireActiveHosts();
    SeatWatch.check(group);
    List<SimClient> clients = joined.stream().map(name -> group.client(name, PROMPT)).toList();
    load.dues().requireAllOffered(clients, load.catalog().touched());
    var visits = new ArrayList<Async<Done>>();
    for (Catalog.Name name : load.catalog().touched()) {
      visits.add(visit(load.dice().pick(clients), name, Claim.FAIL));
    }
    for (SimClient client : clients) {
      var name =
          new Catalog.Name(load.catalog().anyClass(), "new-in-" + client.machine().cluster());
      visits.add(visit(client, name, Claim.FAIL.orCreate()));
    }
    demand("FULL_SERVICE", Async.all(visits));
    requireHandoverDone();
    SeatWatch.check(group);
    requireNoStatesHeld();
    var classes = new ArrayList<ClassSpec>();
    for (ObjectClass form : group.configurations().latest().getClassesList()) {
      classes.add(
          new ClassSpec(
              form.getName(), form.getReplicas(), form.getSurvivesCluster(), form.getRulesList()));
    }
    classes.add(new ClassSpec("added", 3, false, List.of()));
    var host = load.dice().pick(group.hosts(load.dice().pick(joined)));
    demand("CONFIGURATION_NOT_STUCK", group.inject(host, new ConfigChange.ApplyClasses(classes)));
  }

  /** Retired clusters too, since handover reads from them. */
  private void requireLeaders() {
    for (String cluster : group.clusters()) {
      for (var host : group.hosts(cluster)) {
        String problem = host.get().controller().problem();
        if (problem != null) {
          throw new BrokenInvariant("EVERY_HOST_ACTIVE", problem);
        }
      }
    }
  }

  private void requireActiveHosts() {
    long version = group.configurations().latest().getVersion();
    for (String cluster : joined) {
      for (var host : group.hosts(cluster)) {
        var view = host.get().group();
        if (!view.active() || view.configuration().getVersion() != version) {
          throw new BrokenInvariant(
              "EVERY_HOST_ACTIVE",
              "%s has version %d of %d; active: %b"
                  .formatted(host, view.configuration().getVersion(), version, view.active()));
        }
      }
    }
  }

  private void requireHandoverDone() {
    if (!group.world().pollWithin(HANDOVER, () -> unfinished().isEmpty())) {
      throw new BrokenInvariant("HANDOVER_FINISHES", "unfinished: " + unfinished());
    }
  }

  /** A permit that some fault kept from being closed would shrink the host's room for good. */
  private void requireNoStatesHeld() {
    for (var host : group.hosts()) {
      BooleanSupplier clear =
          () ->
              !host.running()
                  || host.get().loops().stream()
                      .allMatch(loop -> loop.work().memory().statesBytes() == 0);
      if (!group.world().pollWithin(HANDOVER, clear)) {
        throw new BrokenInvariant("MEMORY_IS_RETURNED", host + " still counts a large state");
      }
    }
  }

  private List<String> unfinished() {
    var view = group.node(joined.getFirst()).group();
    var lists = new ArrayList<String>();
    for (var chain : view.configuration().getChainsList()) {
      for (var list : chain.getListsList().subList(0, chain.getListsCount() - 1)) {
        if (!list.getAbandoned() && !view.finished(chain, list)) {
          lists.add(
              "table %d subject %d list %d %s"
                  .formatted(
                      chain.getTable(),
                      chain.getSubject(),
                      list.getIndex(),
                      list.getMembersList()));
        }
      }
    }
    return lists;
  }

  private Async<Done> visit(SimClient client, Catalog.Name name, Claim claim) {
    return client
        .activate(name.className(), name.id(), claim)
        .then(
            holding ->
                client
                    .write(holding, load.copies().stamp(0))
                    .then(written -> client.read(holding))
                    .then(contents -> client.release(holding)))
        .handle(
            released -> Async.DONE,
            refusal -> {
              boolean gone = refusal.code() == ErrorCode.NOT_FOUND && !claim.create();
              // The LossWatch says whether it may be.
              boolean lost =
                  refusal.code() == ErrorCode.LOST && group.configurations().latest().getEra() > 0;
              if (gone || lost) {
                return Async.DONE;
              }
              throw new Refusal(
                  refusal.code(),
                  refusal.reason() + " (" + name + " from " + client.machine() + ")");
            });
  }

  private void demand(String invariant, Async<?> work) {
    if (!group.world().runWithin(PROMPT.multipliedBy(5), work::isDone)) {
      throw new BrokenInvariant(invariant, "no answer");
    }
    work.whenDone(
        done -> {},
        refusal -> {
          throw new BrokenInvariant(invariant, refusal.code() + " " + refusal.reason());
        });
  }
}
