package io.tenure.core.catalog;

import io.tenure.core.directory.Directory;
import io.tenure.core.move.Survey;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Fate;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Peek;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Looks an object up by asking every seat. It neither claims nor moves it. */
public final class Inspector {
  private final ConfigView configView;
  private final Directory directory;
  private final Survey survey;

  /** The seat that has the object, or is carrying it for another. */
  public record Found(int seat, Head head, ClusterAnswer answer) {
    /**
     * Gives the object's seat. None can change it while it is carried between two.
     *
     * @param to begins a request about it to a seat
     */
    public Async<Integer> endMove(ClusterRpc rpc, IntFunction<ClusterRequest.Builder> to) {
      if (head.getCarrying() == Head.Kind.NONE) {
        return Async.of(seat);
      }
      int receiver = head.getMovedTo();
      return rpc.askHolder(to.apply(receiver).setCollectFrom(seat))
          .handle(_ -> Async.of(receiver), _ -> Async.refused(Refusals.onItsWay()));
    }
  }

  public Inspector(ConfigView configView, Directory directory, Survey survey) {
    this.configView = configView;
    this.directory = directory;
    this.survey = survey;
  }

  /** Refused as a claim would be: {@code NOT_FOUND}, {@code STRANDED}, {@code LOST} and so on. */
  public Async<ObjectInfo> show(String className, String id, boolean state, boolean placement) {
    Refusals.checkId(id);
    int table = configView.objectClass(className).getTable();
    Peek peek = Peek.newBuilder().setState(state).setPlacement(placement).build();
    return find(table, id, peek).map(found -> describe(table, id, peek, found));
  }

  /** As a listing has it, so also if it is deleted or in an atomic write. */
  public Async<ObjectInfo> list(String className, String id, boolean state) {
    Refusals.checkId(id);
    int table = configView.objectClass(className).getTable();
    Peek peek = Peek.newBuilder().setState(state).build();
    return findRecord(table, id, peek).map(found -> describe(table, id, peek, withoutPart(found)));
  }

  /** A part from before the upgrade to 0.4.1 stays, as its write may have been acknowledged. */
  private static Found withoutPart(Found found) {
    if (found.head().getWrapping() != Head.Wrapping.PREPARED) {
      return found;
    }
    Wrapped body = Wrapped.of(Head.Wrapping.PREPARED, found.answer().getBody());
    if (!body.envelope().getPrepared().getAwaited()) {
      return found;
    }
    var before = new Wrapped(body.envelope().toBuilder().clearPrepared().build(), body.state());
    return new Found(
        found.seat(),
        found.head().toBuilder().setWrapping(before.wrapping()).build(),
        found.answer().toBuilder().setBody(before.body()).build());
  }

  /** Refused as {@link #show} is. */
  public Async<Found> find(int table, String id, Peek peek) {
    return findRecord(table, id, peek)
        .then(
            found ->
                found.head().getKind() == Head.Kind.DELETED
                    ? Async.refused(Refusals.notFound())
                    : Async.of(found));
  }

  Async<Found> findRecord(int table, String id, Peek peek) {
    configView.requireNoRewriting();
    int era = configView.group().configuration().getEra();
    return askSeats(table, id, peek, era, blanks -> askDirectory(table, id, peek, era, blanks));
  }

  private Async<Found> askSeats(
      int table, String id, Peek peek, int era, Function<Survey.Sightings, Async<Found>> ifNone) {
    return survey
        .ask(table, id, peek)
        .then(sightings -> unlessRestoredSince(era, sightings))
        .then(
            sightings ->
                sightings
                    .latest()
                    .map(latest -> found(table, id, sightings, latest))
                    .orElseGet(() -> ifNone.apply(sightings)));
  }

  /** A restore that this host had yet to hear of may have dropped the object for a while. */
  private Async<Survey.Sightings> unlessRestoredSince(int era, Survey.Sightings sightings) {
    if (sightings.latest().filter(each -> each.head().getKind() == Head.Kind.HELD).isPresent()) {
      return Async.of(sightings);
    }
    long version =
        sightings.all().stream().mapToLong(each -> each.answer().getVersion()).max().orElse(0);
    return configView
        .control()
        .catchUpWithGroup(version)
        .map(
            caughtUp -> {
              configView.requireNoRewriting();
              if (configView.group().configuration().getEra() != era) {
                throw Refusals.superseded();
              }
              return sightings;
            });
  }

  /**
   * In place of a lost entry, the directory names any seat that has a record by now. So a blank
   * counts only if the seat has shown it after it was named.
   */
  private Async<Found> askDirectory(
      int table, String id, Peek peek, int era, Survey.Sightings blanks) {
    return directory
        .firstHome(table, id)
        .then(
            first ->
                first != 0 && configView.losses().entryLostIn(Directory.name(table, id)) != 0
                    ? askSeats(table, id, peek, era, anew -> explainAbsence(table, id, first, anew))
                    : explainAbsence(table, id, first, blanks));
  }

  private Async<Found> explainAbsence(int table, String id, int first, Survey.Sightings blanks) {
    checkAnswered(table, id, first, blanks);
    throw configView.losses().wasRestoredAsLost(table, id) ? Refusals.lost() : Refusals.notFound();
  }

  private Async<Found> found(
      int table, String id, Survey.Sightings sightings, Survey.Sighting latest) {
    Head head = latest.head();
    if (head.getKind() != Head.Kind.MOVED) {
      return Async.of(unlessLost(latest, head));
    }
    boolean isKept =
        sightings.all().stream().allMatch(each -> each.refusal() == null)
            && configView.losses().fate(table, id, head) == Fate.KEPT;
    if (!isKept) {
      checkAnswered(table, id, head.getMovedTo(), sightings);
    }
    if (head.getCarrying() == Head.Kind.NONE) {
      // The receiver had the id when such a pointer was made, so its blank means forgotten.
      boolean isForgotten =
          head.getInferredAt() == head.getGeneration()
              && configView.minted(id).isPresent()
              && sightings.all().stream()
                  .anyMatch(
                      each ->
                          each.seat() == head.getMovedTo()
                              && each.head().getKind() == Head.Kind.NONE);
      throw isForgotten ? Refusals.notFound() : Refusals.onItsWay();
    }
    // While the receiver has nothing newer, the state that is carried for it is the object.
    Found carried = unlessLost(latest, head.toBuilder().setKind(head.getCarrying()).build());
    // But what the receiver has lost may have been its erasure.
    return (isKept ? directory.hasErased(table, id, head) : Async.of(false))
        .then(erased -> erased ? Async.refused(Refusals.lost()) : Async.of(carried));
  }

  private static Found unlessLost(Survey.Sighting latest, Head head) {
    if (head.getKind() == Head.Kind.DELETED && head.getLost()) {
      throw Refusals.lost();
    }
    return new Found(latest.seat(), head, latest.answer());
  }

  private ObjectInfo describe(int table, String id, Peek peek, Found found) {
    Head head = found.head();
    ClusterAnswer answer = found.answer();
    if (head.getKind() == Head.Kind.HELD && head.getWrapping() == Head.Wrapping.PREPARED) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE, "an atomic write of the object is still being finished", 50);
    }
    int holder = ConfigView.holder(ConfigView.current(configView.chain(table, found.seat())));
    var info =
        ObjectInfo.of(
            id,
            configView.seat(holder).getCluster(),
            head,
            head.getOwned() ? answer.getOwnerLabel() : null,
            peek.getState() ? answer.getBody() : null,
            peek.getPlacement() ? answer.getPlacementList() : null);
    return peek.getPlacement() && configView.minted(id).isEmpty()
        ? info.withDirectory(directory.keepers(Directory.name(table, id)))
        : info;
  }

  /** Refuses unless the seat's having no such object can be believed. Seat 0 is nobody's. */
  private void checkAnswered(int table, String id, int seat, Survey.Sightings sightings) {
    boolean hasRecords = configView.findChain(table, seat) != null;
    Survey.Sighting own =
        sightings.all().stream().filter(each -> each.seat() == seat).findAny().orElse(null);
    if (seat > configView.seatCount() || (hasRecords && own == null)) {
      throw Refusals.superseded();
    }
    if (own != null && own.refusal() != null) {
      throw Survey.unlessInDoubt(own.refusal(), sightings.doubt());
    }
    if (hasRecords && configView.losses().mayHaveTaken(table, seat, id)) {
      throw lostUnlessElsewhere(sightings);
    }
  }

  /**
   * The object may have left before its home was lost, for any seat that has not said otherwise.
   */
  private Refusal lostUnlessElsewhere(Survey.Sightings sightings) {
    List<Refusal> refusals =
        sightings.all().stream().map(Survey.Sighting::refusal).filter(Objects::nonNull).toList();
    if (refusals.isEmpty()) {
      long version = configView.version();
      return sightings.all().stream().allMatch(each -> each.answer().getVersion() == version)
          ? Refusals.lost()
          : Refusals.superseded();
    }
    Refusal first = Objects.requireNonNullElse(sightings.doubt(), refusals.getFirst());
    return first.code() == ErrorCode.STRANDED || first.code() == ErrorCode.OWNED
        ? first
        : Refusals.unavailable(
            "the object may be lost, which is known only once every cluster has answered: "
                + first.reason());
  }
}
