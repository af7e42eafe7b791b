package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.handover.Pace;
import io.tenure.core.handover.Pass;
import io.tenure.core.move.Survey;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A restore's second half: sweeps a shard for what was not rewritten, and so is not to exist. */
final class Clearer {
  /** The command hears so often that a shard has more. */
  private static final long ANSWER_NANOS = Duration.ofSeconds(1).toNanos();

  private record Sweep(ServedShard served, long restore, boolean forRoom) {}

  private final Scheduler scheduler;
  private final Pace pace;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Decisions decisions;
  private final Rewriter rewriter;
  private final Map<Sweep, Async<Done>> sweeps = new HashMap<>();

  Clearer(Scheduler scheduler, WorkScheduler work, Decisions decisions, Rewriter rewriter) {
    this.scheduler = scheduler;
    pace = new Pace(scheduler, work, Work.BULK);
    configView = decisions.configView();
    rpc = decisions.rpc();
    this.decisions = decisions;
    this.rewriter = rewriter;
    configView.views().onListsChange(() -> sweeps.keySet().removeIf(sweep -> !isWanted(sweep)));
    rpc.serve(ClusterRequest.KindCase.CLEAR_REST, this::receive);
  }

  private Async<ClusterAnswer> receive(ServedShard served, ClusterRequest request) {
    var sweep = new Sweep(served, request.getClearRest(), request.getForRoom());
    return rewriter
        .enter(served, sweep.restore())
        .then(
            entered ->
                request.hasHash()
                    ? advance(sweep)
                    : clear(sweep, request.getSubject(), request.getId()).map(done -> false))
        .map(more -> ClusterAnswer.newBuilder().setMore(more).build());
  }

  private boolean isWanted(Sweep sweep) {
    return sweep.restore() == configView.version();
  }

  /** True if the shard has more. A new primary begins again, as does a sweep that was refused. */
  private Async<Boolean> advance(Sweep sweep) {
    rewriter.requireLoading(sweep.restore());
    Async<Done> pass = sweeps.computeIfAbsent(sweep, this::begin);
    var more = new Async<Boolean>();
    scheduler.after(ANSWER_NANOS, () -> more.complete(true));
    pass.then(done -> sweep.served().confirm()).map(confirmed -> false).forwardTo(more);
    more.whenDone(_ -> {}, _ -> sweeps.remove(sweep, pass));
    return more;
  }

  private Async<Done> begin(Sweep sweep) {
    var chore =
        new Pass.Chore() {
          @Override
          public boolean concerns(Scanned record) {
            Key key = record.key();
            return key.kind() == Key.Kind.HOME
                && key.list()
                    == ConfigView.current(configView.chain(sweep.served().table(), key.subject()))
                        .getHolderSince();
          }

          @Override
          public Async<Done> run(Key key, int bytes) {
            return clear(sweep, key.subject(), key.id());
          }
        };
    return Pass.over(pace, sweep.served(), chore, () -> isWanted(sweep));
  }

  private Async<Done> clear(Sweep sweep, int seat, String id) {
    ServedShard served = sweep.served();
    long restore = sweep.restore();
    if (sweep.forRoom()) {
      return decisions.enter(served, seat, id, record -> rewriter.dropState(record, restore));
    }
    int table = served.table();
    if (rewriter.firstHomeIfMinted(id) == 0
        || configView.chains(table).stream()
            .noneMatch(chain -> configView.losses().mayHaveTaken(table, chain.getSubject(), id))) {
      return clearRecord(served, seat, id, restore);
    }
    return decisions
        .enter(served, seat, id, record -> Async.of(record.head()))
        .then(
            own ->
                own.getKind() == Head.Kind.NONE || rewriter.isRewritten(own)
                    ? Async.DONE
                    : rewriter
                        .askEverySeat(table, id)
                        .then(all -> clearAmidLosses(served, seat, id, own, all, restore)));
  }

  /**
   * For a minted id of which a seat may have lost a record. If it is lost now, and the backup
   * cannot say whether it was then, all its records stay: without them it would be {@code
   * NOT_FOUND}, which means deleted.
   *
   * <p>Otherwise its latest record alone may show that it is not lost. So that one goes last, and
   * every seat comes to the same answer in whatever order they are swept.
   */
  private Async<Done> clearAmidLosses(
      ServedShard served, int seat, String id, Head own, Survey.Sightings all, long restore) {
    int table = served.table();
    Head latest = all.latest().map(Survey.Sighting::head).orElse(own);
    if (!rewriter.tellsLosses() && isALoss(table, id, latest)) {
      return Async.DONE;
    }
    Async<?> others =
        Survey.LATEST.compare(own, latest) < 0
            ? Async.DONE
            : Async.each(all.all(), each -> clearIfEarlier(table, id, each, own, restore));
    return others.then(cleared -> clearRecord(served, seat, id, restore));
  }

  private Async<Done> clearIfEarlier(
      int table, String id, Survey.Sighting other, Head latest, long restore) {
    if (other.head().getKind() == Head.Kind.NONE) {
      // A blank there would mean that the object is lost.
      return other.seat() == rewriter.firstHomeIfMinted(id)
              && configView.losses().mayHaveTaken(table, other.seat(), id)
          ? rewriter.deleteAtFirstHome(restore, table, id)
          : Async.DONE;
    }
    return Survey.LATEST.compare(other.head(), latest) < 0
        ? clearAt(table, other.seat(), id, restore, false)
        : Async.DONE;
  }

  /** Has a seat's holder clear its record of one id. */
  Async<Done> clearAt(int table, int seat, String id, long restore, boolean forRoom) {
    return rpc.askHolder(
            ClusterRpc.request(table, seat, id)
                .setPriority(ClusterRequest.Priority.SWEEP)
                .setForRoom(forRoom)
                .setClearRest(restore))
        .map(cleared -> Done.DONE);
  }

  private boolean isALoss(int table, String id, Head latest) {
    return !rewriter.isRewritten(latest) && configView.losses().isLost(table, id, latest);
  }

  private Async<Done> clearRecord(ServedShard served, int seat, String id, long restore) {
    return decisions
        .enter(served, seat, id, record -> clear(record, restore).map(done -> record.head()))
        .then(
            head -> {
              if (isErasedId(id, head)) {
                return rewriter.keepErased(restore, served.table(), id, head);
              }
              return head.getCarrying() == Head.Kind.HELD
                  ? rewriter.deleteCarried(restore, served.table(), id, head)
                  : Async.DONE;
            });
  }

  private boolean isErasedId(String id, Head head) {
    return Stamps.isErased(Heads.meant(head)) && rewriter.firstHomeIfMinted(id) != 0;
  }

  private Async<Done> clear(SeatRecord record, long restore) {
    rewriter.requireLoading(restore);
    Head head = record.head();
    if (head.getKind() == Head.Kind.NONE
        || rewriter.isRewritten(head)
        || isErasedId(record.id(), head)) {
      return Async.DONE;
    }
    int first = rewriter.firstHomeIfMinted(record.id());
    if (first == 0) {
      return head.getKind() == Head.Kind.HELD
              || (head.getKind() == Head.Kind.DELETED
                  && (rewriter.wasLostUnlessNamed(record)
                      || (head.getLost() && rewriter.tellsLosses())))
          ? rewriter.delete(record)
          : Async.DONE;
    }

    // Where records may have been lost, only a tombstone tells a deleted object from a lost one.
    if (first == record.seat() && record.afterLoss()) {
      return rewriter.delete(record);
    }
    // No tombstone may stay: it would hide the object, if that was restored at another seat.
    Head.Builder tombstone = Heads.bare(Head.Kind.DELETED, head.getGeneration());
    return record.change(tombstone, ByteString.EMPTY).then(deleted -> record.purge());
  }
}
