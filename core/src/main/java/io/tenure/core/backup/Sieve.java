package io.tenure.core.backup;

import static io.tenure.core.move.Survey.LATEST;

import io.tenure.core.directory.Directory;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Fate;
import io.tenure.core.record.FinishedMark;
import io.tenure.core.record.Heads;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.Head;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps those of a page's records that were their objects at the cut. One that was moving, or being
 * handed over, has a record in two clusters, and the later counts if it had arrived. It also finds
 * out which of the page's supposed absences were lost at the cut, and which deleted.
 */
final class Sieve {
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;
  private final Backups.Reading reading;
  private final int table;
  private final Map<Integer, List<Holder>> bySeat = new HashMap<>();

  Sieve(
      ConfigView configView,
      ClusterRpc rpc,
      Directory directory,
      Backups.Reading reading,
      int table) {
    this.directory = directory;
    this.configView = configView;
    this.rpc = rpc;
    this.reading = reading;
    this.table = table;
    for (Holder holder : reading.holders()) {
      bySeat.computeIfAbsent(holder.seat(), _ -> new ArrayList<>()).add(holder);
    }
  }

  Async<CutPage> sift(CutPage page) {
    return page.getAbsencesCount() == 0
        ? siftRecords(page)
        : Async.all(page.getAbsencesList().stream().map(this::judge).toList())
            .then(
                verdicts -> {
                  CutPage.Builder judged = page.toBuilder().clearAbsences();
                  verdicts.forEach(verdict -> verdict.ifPresent(judged::addAbsences));
                  return siftRecords(judged.build());
                });
  }

  private Async<CutPage> siftRecords(CutPage page) {
    return Async.all(page.getRecordsList().stream().map(this::counts).toList())
        .map(
            counts -> {
              if (!counts.contains(false)) {
                return page;
              }
              CutPage.Builder kept = page.toBuilder().clearRecords();
              for (int i = 0; i < counts.size(); i++) {
                if (counts.get(i)) {
                  kept.addRecords(page.getRecords(i));
                }
              }
              return kept.build();
            });
  }

  private Async<Boolean> counts(CutRecord record) {
    List<Holder> holders = holders(record.getSeat());
    for (int own = 0; own < holders.size(); own++) {
      if (holders.get(own).since() == record.getHolderSince()) {
        return latest(holders.subList(0, own), record.getObject().getId())
            .then(later -> later.outranksEarlier() ? Async.of(false) : isHere(record));
      }
    }
    return Async.of(false); // Its list was finished, and it had yet to be cleared up.
  }

  /** A state that was carried for another seat is the object only if it had yet to arrive. */
  private Async<Boolean> isHere(CutRecord record) {
    int receiver = record.getCarriedTo();
    if (receiver == 0) {
      return Async.of(true);
    }
    String id = record.getObject().getId();
    requireSameEra();
    // What a seat has lost may have been a later state.
    return configView.losses().mayHaveTaken(table, receiver, id)
        ? latestAnywhere(id)
            .then(
                last ->
                    last.getGeneration() == record.getGeneration()
                        ? fate(id, last).map(Fate.KEPT::equals)
                        : Async.of(false))
        : latest(holders(receiver), id)
            .map(there -> there.head.getGeneration() < record.getGeneration());
  }

  private Async<Head> latestAnywhere(String id) {
    return Async.all(bySeat.values().stream().map(holders -> latest(holders, id)).toList())
        .map(found -> Collections.max(found.stream().map(Found::head).toList(), LATEST));
  }

  /** What the receiver of a carried state has lost may have been its erasure. */
  private Async<Fate> fate(String id, Head latest) {
    requireSameEra();
    Fate fate = configView.losses().fate(table, id, latest);
    return fate != Fate.KEPT
        ? Async.of(fate)
        : wasErased(id, latest).map(erased -> erased ? Fate.LOST : Fate.KEPT);
  }

  /** An erasure in this era would have left a later head, so one such has come after the cut. */
  private Async<Boolean> wasErased(String id, Head carried) {
    return directory
        .hasErased(table, id, carried)
        .then(
            erased ->
                erased
                    ? directory.erasedMs(table, id, reading.era()).map(sinceCut -> sinceCut == 0)
                    : Async.of(false));
  }

  private void requireSameEra() {
    if (configView.group().configuration().getEra() != reading.era()) {
      throw Cut.givenUpSince();
    }
  }

  /** Only the latest of all seats' records speaks for the id; the directory, if none has any. */
  private Async<Optional<Absence>> judge(Absence supposed) {
    String id = supposed.getId();
    return latestAnywhere(id)
        .then(
            latest -> {
              if (latest.getGeneration() != supposed.getGeneration()) {
                return Async.of(Optional.empty());
              }
              return latest.getKind() == Head.Kind.NONE
                  ? Async.of(absence(id, latest, true))
                  : fate(id, latest).map(fate -> absence(id, latest, fate == Fate.LOST));
            });
  }

  private Optional<Absence> absence(String id, Head latest, boolean lost) {
    boolean exists = Heads.meant(latest).getKind() == Head.Kind.HELD;
    return lost
            || ShardReading.barsPosts(latest)
            || (!exists && configView.losses().isLostUnlessRecorded(table, id))
        ? Optional.of(
            Absence.newBuilder()
                .setId(id)
                .setLost(lost)
                .setPostsAfterMs(latest.getPostsAfterMs())
                .build())
        : Optional.empty();
  }

  /**
   * What some holders had of a name.
   *
   * @param forgotten whether the id was deleted and forgotten, if an earlier holder still has it
   */
  private record Found(Head head, boolean forgotten) {
    boolean outranksEarlier() {
      return head.getKind() != Head.Kind.NONE || forgotten;
    }
  }

  /** Reads the holders in turn until one has a record, as an heir would. */
  private Async<Found> latest(List<Holder> holders, String id) {
    if (holders.isEmpty()) {
      return Async.of(new Found(Head.getDefaultInstance(), false));
    }
    Holder holder = holders.getFirst();
    var request =
        ClusterRpc.request(table, holder.seat(), id)
            .setList(holder.since())
            .setPriority(ClusterRequest.Priority.SWEEP)
            .setGenerationAtCut(reading.cut());
    return rpc.ask(holder.member(), request)
        .then(
            answer -> {
              boolean forgotten =
                  configView.minted(id).isPresent()
                      && FinishedMark.of(answer).provesHoldersBefore(holder.since());
              var found = new Found(answer.getHead(), forgotten);
              return found.outranksEarlier()
                  ? Async.of(found)
                  : latest(holders.subList(1, holders.size()), id);
            });
  }

  private List<Holder> holders(int seat) {
    List<Holder> holders = bySeat.get(seat);
    if (holders == null) {
      throw Cut.broken("a record is of seat " + seat + ", which the cut does not have");
    }
    return holders;
  }
}
