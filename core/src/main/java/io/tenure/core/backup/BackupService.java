package io.tenure.core.backup;

import io.tenure.core.move.Activations;
import io.tenure.core.move.Survey;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.session.LiveSessions;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Shards;
import io.tenure.core.work.WorkScheduler;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The parts of this package, wired together. */
public final class BackupService {
  private final Backups backups;
  private final Restores restores;

  public BackupService(
      Ports ports,
      Messenger messenger,
      WorkScheduler work,
      Shards shards,
      ServedShards servedShards,
      Survey survey,
      Activations parts,
      BiFunction<SeatRecord, Long, Async<Done>> applyPart,
      Consumer<PrimaryHandle> tidy) {
    ConfigView configView = parts.configView();
    ClusterRpc rpc = parts.rpc();
    IntSupplier leases =
        () -> {
          LiveSessions sessions = configView.view().sessions();
          return Math.max(sessions.count(), sessions.mayHaveOwners(_ -> true) ? 1 : 0);
        };
    var cuts = new Cuts(ports, work, configView, servedShards, shards, rpc, leases, tidy);
    var musters =
        new Musters(ports, work.memory(), messenger, configView, shards, servedShards, cuts);
    var decisions = new Decisions(configView, rpc, parts.records(), applyPart);
    var rewriter = new Rewriter(configView, rpc, decisions, parts.directory(), survey);
    var clearer = new Clearer(ports.scheduler(), work, decisions, rewriter);
    backups = new Backups(ports, configView, rpc, musters, shards, parts.directory());
    restores = new Restores(work, configView, rpc, musters, rewriter, clearer, parts.directory());
  }

  public Backups backups() {
    return backups;
  }

  public Restores restores() {
    return restores;
  }
}
