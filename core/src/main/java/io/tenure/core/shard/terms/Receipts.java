package io.tenure.core.shard.terms;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.CommitReceipt;
import io.tenure.core.wire.CommitReceipts;
import io.tenure.core.wire.CommitReceiptsRequest;
import io.tenure.core.wire.DiskReport;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Finds disks that were all put back to an earlier moment of one term, which no member of the shard
 * can notice. Each primary's host tells the voters how far it has committed, and waits for no
 * answer. They {@link HeardReceipts keep} that to themselves; only a receipt that has shown a disk
 * up goes into the log.
 */
public final class Receipts {
  private static final long ASK_NANOS = Duration.ofMillis(500).toNanos();

  private final Ports ports;
  private final Messenger messenger;
  private final Roster roster;
  private final HeardReceipts heard;
  private final ReceiptBook logged = new ReceiptBook();
  private final Function<CommitReceipts, Async<CommitReceipts>> log;

  private Async<?> gathering = Async.DONE;

  public Receipts(Ports ports, Messenger messenger, Controller controller, Roster roster) {
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
    heard = new HeardReceipts(ports);
    var none = CommitReceipts.getDefaultInstance();
    log = controller.register("receipts", logged, none, none, none);
    messenger.on(CommitReceipts.class, Messenger.Scope.CLUSTER, (_, more) -> heard.add(more));
    messenger.serve(
        CommitReceiptsRequest.class, Messenger.Scope.CLUSTER, (_, _) -> Async.of(heard.snapshot()));
  }

  /** On a voter: told whenever it hears of commits. */
  public void onHeard(Runnable listener) {
    heard.onAdd(listener);
  }

  /** On a primary's host: tells the voters. */
  public void spread(CommitReceipts receipts) {
    otherVoters().forEach(voter -> messenger.send(voter, receipts));
    if (roster.voters().contains(ports.self().name())) {
      heard.add(receipts);
    }
  }

  /** On a new leader, which may have restarted: asks the other voters for theirs. */
  Async<?> gather() {
    gathering =
        Async.all(
            otherVoters().stream()
                .map(
                    voter ->
                        messenger
                            .call(
                                voter,
                                CommitReceiptsRequest.getDefaultInstance(),
                                CommitReceipts.class,
                                ASK_NANOS)
                            .handle(this::keep, silence -> Async.DONE))
                .toList());
    return gathering;
  }

  boolean gathered() {
    return gathering.isDone();
  }

  /** The same answers, but that a disk which lacks a commit counts as one without the shard. */
  Map<String, DiskReport> discount(ShardState state, Map<String, DiskReport> answers) {
    long shard = ShardId.of(state.getPlacement()).packed();
    long term = state.getOpen().getNumber();
    long committed = Math.max(heard.committed(shard, term), logged.committed(shard, term));
    var sound = new TreeMap<>(answers);
    sound.replaceAll(
        (_, disk) -> {
          // A rebuild's survivor need not have been a member of that term.
          boolean mustHaveIt = !state.getRecovering() || disk.getTerm() >= term;
          long due = mustHaveIt ? committed : Terms.savedThrough(state, disk.getTerm());
          return disk.getLast() < due ? DiskReport.getDefaultInstance() : disk;
        });
    if (!sound.equals(answers) && committed > logged.committed(shard, term)) {
      ports.probe().count("shard_disk_behind_receipt");
      var _ =
          log.apply(
              CommitReceipts.newBuilder().addReceipts(receipt(shard, term, committed)).build());
    }
    return sound;
  }

  private Async<Done> keep(CommitReceipts theirs) {
    heard.add(theirs);
    return Async.DONE;
  }

  private List<Address> otherVoters() {
    return roster.voters().stream()
        .filter(name -> !name.equals(ports.self().name()))
        .map(roster::host)
        .filter(Objects::nonNull)
        .filter(Roster.Host::up)
        .map(host -> host.peer().address())
        .toList();
  }

  private static CommitReceipt receipt(long shard, long term, long position) {
    return CommitReceipt.newBuilder().setShard(shard).setTerm(term).setPosition(position).build();
  }
}
