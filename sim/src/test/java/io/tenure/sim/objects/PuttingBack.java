package io.tenure.sim.objects;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.util.List;

/** Steps for stories in which clusters' disks are put back from snapshots. */
final class PuttingBack {
  private PuttingBack() {}

  /** Each cluster has saved "old" under its own name. */
  static Stage withOldState(List<String> clusters, String className) {
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, clusters);
    clusters.forEach(each -> stage.put(each, className, each, "old"));
    stage.run(5);
    return stage;
  }

  /** Puts every disk back to before the work. */
  static void undo(Stage stage, Runnable work) {
    undo(stage, stage.group.clusters(), work);
  }

  static void undo(Stage stage, List<String> clusters, Runnable work) {
    List<Machine<Node>> hosts =
        clusters.stream().flatMap(each -> stage.group.hosts(each).stream()).toList();
    List<SimDisk.Snapshot> images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    work.run();
    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
    hosts.forEach(Machine::start);
    stage.run(15);
  }

  /** The runbook, for the clusters that were put back. */
  static void recover(Stage stage, List<String> clusters) {
    clusters.forEach(each -> sayPutBack(stage, each));
    clusters.forEach(each -> keepOlder(stage, each));
  }

  static void sayPutBack(Stage stage, String cluster) {
    stage.await(
        stage.group.node(cluster).controller().recover(List.of(), false, RecoveryOption.PUT_BACK));
    stage.run(40);
  }

  static ChangeOutcome keepOlder(Stage stage, String cluster) {
    ChangeOutcome told =
        stage.await(
            stage.group.persist(
                () -> stage.group.node(cluster).aftermath().questions().keepOlder("test")));
    stage.run(10);
    return told;
  }
}
