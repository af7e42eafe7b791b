package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Closing;
import io.tenure.core.directory.Directory;
import io.tenure.core.directory.FastBallots;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Heads;
import io.tenure.core.record.RecordBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.Contents;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Imports a batch of objects in parcels: their names are decided together, and then their records
 * created together. Whatever is not so plain goes to the {@link Restorer}, one object at a time.
 */
public final class Importer {
  /**
   * An object to create.
   *
   * @param home the cluster to create it in; null for this one
   */
  public record Line(String id, Wrapped body, long version, @Nullable String home) {
    public Line(String id, ByteString state, long version, @Nullable String home) {
      this(id, Wrapped.bare(state), version, home);
    }

    public ByteString state() {
      return body.state();
    }
  }

  private final WorkScheduler work;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final FastBallots ballots;
  private final Restorer restorer;

  public Importer(
      WorkScheduler work,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Restorer restorer) {
    this.work = work;
    this.configView = configView;
    this.rpc = rpc;
    this.restorer = restorer;
    ballots = new FastBallots(configView, rpc);
    rpc.serveParcels(
        ClusterRequest.KindCase.RESTORE,
        (served, request) -> {
          // The items are taken before the thread is given up.
          restorer.requireOpen(EraFence.of(configView, request));
          return records.open(served, request, this::take);
        });
  }

  /**
   * Gives each line's outcome, in order. Safe to repeat.
   *
   * @param likelyThere ask the homes first, which saves the round among the directory's keepers
   */
  public Async<List<Async<RestoreOutcome>>> load(
      String className, List<Line> lines, boolean likelyThere) {
    requireOpenWhileMixed(className);
    boolean onlyCompares = likelyThere || configView.objectClass(className).getClosed();
    var fence = EraFence.begin(configView);
    var byHome = new LinkedHashMap<@Nullable String, List<Line>>();
    var ids = new HashSet<String>();
    for (Line line : lines) {
      if (isPlain(line) && ids.add(line.id())) {
        byHome.computeIfAbsent(line.home(), _ -> new ArrayList<>()).add(line);
      }
    }
    var outcomes = new IdentityHashMap<Line, RestoreOutcome>();
    var parts = new ArrayList<Async<Done>>();
    byHome.forEach(
        (home, some) ->
            parts.add(
                Async.attempt(
                        () -> new Batch(className, home, fence, outcomes).run(some, onlyCompares))
                    // Alone, each line gets the refusal that is its own.
                    .recover(refusal -> Async.DONE)));
    return Async.all(parts).then(together -> loadRest(className, lines, fence, outcomes));
  }

  /** The same for deleted names. Of each line, only the fence in its envelope counts. */
  public Async<List<Async<RestoreOutcome>>> loadDeleted(String className, List<Line> lines) {
    requireOpenWhileMixed(className);
    var fence = EraFence.begin(configView);
    return work.startAll(
        Work.BULK,
        lines,
        _ -> 0,
        WorkScheduler.NO_DEADLINE,
        line -> restorer.restoreDeleted(className, line, fence));
  }

  /** Only a record can tell a repeat from a new line, but before 0.5.1 it refuses neither. */
  private void requireOpenWhileMixed(String className) {
    ObjectClass type = configView.objectClass(className);
    if (!configView.groupRuns(Release.V0_5_1)) {
      Closing.requireOpen(type);
    }
  }

  private boolean isPlain(Line line) {
    try {
      Refusals.checkId(line.id());
      Refusals.checkState(line.state().size());
      return configView.minted(line.id()).isEmpty() && line.body().wrapping() == Head.Wrapping.BARE;
    } catch (Refusal bad) {
      return false;
    }
  }

  private Async<List<Async<RestoreOutcome>>> loadRest(
      String className, List<Line> lines, EraFence fence, Map<Line, RestoreOutcome> known) {
    return work.startAll(
            Work.BULK,
            lines.stream().filter(line -> !known.containsKey(line)).toList(),
            line -> line.state().size(),
            WorkScheduler.NO_DEADLINE,
            line ->
                restorer.restore(
                    className, line.home(), line.id(), line.version(), line.body(), fence))
        .map(
            started -> {
              Iterator<Async<RestoreOutcome>> alone = started.iterator();
              return lines.stream()
                  .map(line -> known.containsKey(line) ? Async.of(known.get(line)) : alone.next())
                  .toList();
            });
  }

  /** Creates an item that has a head, and compares the state of any other. */
  private boolean take(RecordBatch batch, SeatRecord record, Parcel.Item item) {
    if (!item.hasHead()) {
      return Restorer.isSame(record, Wrapped.bare(item.getBody())) && Custody.isSecure(record);
    }
    // An heir would have to look in the earlier lists for a record that it lacks.
    if (!restorer.isUnused(record)
        || record.list().getHolderSince() > 0
        || restorer.classOf(record).getClosed()) {
      return false;
    }
    batch.change(record, Restorer.fresh(record, item.getHead().getVersion()), item.getBody());
    return true;
  }

  /** The lines of one home. Each stage notes the outcomes that it settles, and gives the rest. */
  private final class Batch {
    private final int table;
    private final int seat;
    private final EraFence fence;
    private final Map<Line, RestoreOutcome> outcomes;

    Batch(
        String className,
        @Nullable String home,
        EraFence fence,
        Map<Line, RestoreOutcome> outcomes) {
      this.fence = fence;
      table = configView.objectClass(className).getTable();
      seat = restorer.seatOf(home);
      this.outcomes = outcomes;
    }

    Async<Done> run(List<Line> lines, boolean likelyThere) {
      return (likelyThere ? Async.of(lines) : decide(lines).then(this::create))
          .then(this::compare)
          .map(rest -> Done.DONE);
    }

    /** Gives those whose first home this seat now is. */
    private Async<List<Line>> decide(List<Line> lines) {
      List<String> names = lines.stream().map(line -> Directory.name(table, line.id())).toList();
      return ballots
          .propose(names, seat)
          .map(
              lost ->
                  IntStream.range(0, lines.size())
                      .filter(i -> !lost.contains(names.get(i)))
                      .mapToObj(lines::get)
                      .toList());
    }

    private Async<List<Line>> create(List<Line> lines) {
      return send(lines, RestoreOutcome.RESTORE_CREATED);
    }

    private Async<List<Line>> compare(List<Line> lines) {
      return send(lines, RestoreOutcome.RESTORE_IDENTICAL);
    }

    private Async<List<Line>> send(List<Line> lines, RestoreOutcome ifTaken) {
      if (lines.isEmpty()) {
        return Async.of(lines);
      }
      var parcel = Parcel.newBuilder();
      for (Line line : lines) {
        var item = Parcel.Item.newBuilder().setId(line.id()).setBody(line.state());
        if (ifTaken == RestoreOutcome.RESTORE_CREATED) {
          item.setHead(Heads.imported(Head.getDefaultInstance(), line.version()));
        }
        parcel.addItems(item);
      }
      var request =
          fence
              .request(table, seat, lines.getFirst().id())
              .setPriority(ClusterRequest.Priority.IMPORT)
              .setRestore(Contents.getDefaultInstance())
              .setParcel(parcel);
      int holder = ConfigView.holder(ConfigView.current(configView.chain(table, seat)));
      return rpc.sendParcel(holder, request).map(left -> settle(lines, left, ifTaken));
    }

    private List<Line> settle(List<Line> lines, Set<String> left, RestoreOutcome ifTaken) {
      var rest = new ArrayList<Line>();
      for (Line line : lines) {
        if (left.contains(line.id())) {
          rest.add(line);
        } else {
          outcomes.put(line, ifTaken);
        }
      }
      return rest;
    }
  }
}
