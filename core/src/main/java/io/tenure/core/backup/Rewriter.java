package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.move.Survey;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.DueTimes;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Heads;
import io.tenure.core.record.LossRules;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.Restore;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.wire.Rewrite;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;

/**
 * Gives one object the state that a restore wants, or deletes it. Every rewritten record has the
 * first generation of the restore's era, which outranks all epochs before it and shows a repeat
 * that there is nothing left to do. Nothing is granted, created or moved meanwhile.
 *
 * <p>A name is rewritten where it is now, so all pointers to it stay true. A minted id may be half
 * forgotten, so it starts afresh, and the {@link Clearer} removes its other records.
 */
final class Rewriter {
  /** A version that cannot be compared with all earlier ones starts at the era times 2^32. */
  private static final int ERA_SHIFT = 32;

  private static final ClusterAnswer LEFT_ERASED =
      ClusterAnswer.newBuilder().setRestored(RestoreOutcome.RESTORE_KEPT).build();

  private final ConfigView configView;
  private final Decisions decisions;
  private final Directory directory;
  private final Survey survey;

  Rewriter(
      ConfigView configView,
      ClusterRpc rpc,
      Decisions decisions,
      Directory directory,
      Survey survey) {
    this.configView = configView;
    this.decisions = decisions;
    this.directory = directory;
    this.survey = survey;
    rpc.serve(ClusterRequest.KindCase.REWRITE, this::receive);
  }

  /** Refuses unless that restore may still change objects. */
  void requireLoading(long restore) {
    Configuration configuration = configView.group().configuration();
    if (configuration.getVersion() < restore) {
      throw Refusals.unavailable("this host has yet to learn of the restore");
    }
    if (configuration.getVersion() != restore || configuration.getRestore().getSince() != restore) {
      throw new Refusal(ErrorCode.CONFLICT, "the configuration changed during the restore");
    }
    // The group opens only when no host is active under this version, so no late request gets in.
    if (!configView.active()) {
      throw Refusals.unavailable("this host is out of touch with its controller or the group");
    }
  }

  /** Makes sure that no later primary of the shard grants or moves an object either. */
  Async<Done> enter(ServedShard served, long restore) {
    requireLoading(restore);
    return served.pin(restore);
  }

  boolean isRewritten(Head head) {
    return head.getGeneration() >= generation();
  }

  /**
   * Safe to repeat. A name that does not exist is created at {@code home}. False if the object has
   * been erased, and stays so.
   */
  Async<Boolean> put(long restore, int table, int home, SavedObject object) {
    String id = object.getId();
    Refusals.checkId(id);
    if (bodyOf(object).wrapping() != Head.Wrapping.BARE) {
      DueTimes.requireFit(configView, bodyOf(object).envelope());
    }
    Envelope saved = bodyOf(object).envelope();
    return lostErasureMs(table, id)
        .then(
            erasedMs ->
                keepsOut(erasedMs, id, saved)
                    ? put(restore, table, home, asDeleted(id, saved)).map(_ -> false)
                    : putUnlessBuried(restore, table, home, object));
  }

  private Async<Long> lostErasureMs(int table, String id) {
    return underWay().hasEra() && asksDirectory(table)
        ? lostErasureMs(table, id, underWay().getEra())
        : Async.of(0L);
  }

  /**
   * What the directory has heard of an erasure whose tombstone may be lost. An object that was made
   * after a loss lacks the mark, so one from before the era of the group's own backup does not
   * count. For the same reason it must not get into a record, where it would count against all.
   */
  Async<Long> lostErasureMs(int table, String id, int sinceEra) {
    return directory.erasedMs(table, id, sinceEra);
  }

  boolean asksDirectory(int table) {
    return configView.losses().mayHaveTakenAny(table);
  }

  private boolean keepsOut(long erasedMs, String id, Envelope saved) {
    return Marks.keepsOut(erasedMs, id, saved.getErasedMs(), underWay().getRevivesThroughMs());
  }

  private static Absence asDeleted(String id, Envelope saved) {
    PostFence fence = PostFence.of(saved.getPostsAfterMs()).through(saved.getKeysList());
    return Absence.newBuilder().setId(id).setPostsAfterMs(fence.stored()).build();
  }

  private Async<Boolean> putUnlessBuried(long restore, int table, int home, SavedObject object) {
    String id = object.getId();
    Rewrite rewrite = Rewrite.newBuilder().setRestore(restore).setObject(object).build();
    int first = firstHomeIfMinted(id);
    if (first == 0) {
      return rewriteName(table, home, id, rewrite).map(Rewriter::isPut);
    }
    Rewrite pointer = rewrite.toBuilder().setPointTo(home).build();
    return decisions
        .askAlongTrail(table, first, id, trace(restore))
        .map(Heads::meant)
        .then(
            end ->
                Stamps.isErased(end)
                    ? keepErased(restore, table, id, end).map(_ -> false)
                    : ask(table, home, id, rewrite)
                        .then(
                            made -> first == home ? Async.of(made) : ask(table, first, id, pointer))
                        .map(Rewriter::isPut));
  }

  private static boolean isPut(ClusterAnswer answer) {
    return !answer.equals(LEFT_ERASED);
  }

  /**
   * Moves the mark of a minted id's erasure to its first home, where every later restore looks. If
   * a broken trail hid the tombstone, the object has been put back, and is deleted again.
   */
  Async<Done> keepErased(long restore, int table, String id, Head tombstone) {
    int first = firstHomeIfMinted(id);
    Rewrite erasure =
        Rewrite.newBuilder()
            .setRestore(restore)
            .setErasedMs(Stamps.of(tombstone).getErasedMs())
            .build();
    return ask(table, first, id, trace(restore))
        .map(ClusterAnswer::getHead)
        .then(
            head ->
                head.getKind() == Head.Kind.MOVED && isRewritten(head)
                    ? ask(table, head.getMovedTo(), id, erasure)
                    : Async.of(ClusterRpc.DONE))
        .then(_ -> ask(table, first, id, erasure))
        .map(_ -> Done.DONE);
  }

  private static Rewrite trace(long restore) {
    return Rewrite.newBuilder().setRestore(restore).setTrace(true).build();
  }

  /** Safe to repeat. Leaves a tombstone where a search for the id ends. */
  Async<Done> put(long restore, int table, int home, Absence absence) {
    String id = absence.getId();
    Refusals.checkId(id);
    Rewrite rewrite =
        Rewrite.newBuilder()
            .setRestore(restore)
            .setLost(absence.getLost())
            .setPostsAfterMs(absence.getPostsAfterMs())
            .build();
    int first = firstHomeIfMinted(id);
    return (first == 0 ? rewriteName(table, home, id, rewrite) : ask(table, first, id, rewrite))
        .map(made -> Done.DONE);
  }

  private Async<ClusterAnswer> rewriteName(int table, int home, String id, Rewrite rewrite) {
    return directory
        .resolve(Directory.name(table, id), home)
        .then(entry -> follow(table, entry.getFirstHome(), id, rewrite));
  }

  /** Leaves a tombstone at a minted id's first home, unless its record has been rewritten. */
  Async<Done> deleteAtFirstHome(long restore, int table, String id) {
    return ask(table, firstHomeIfMinted(id), id, Rewrite.newBuilder().setRestore(restore).build())
        .map(made -> Done.DONE);
  }

  /** Deletes the name that a pointer is carrying, unless it has been rewritten. */
  Async<Done> deleteCarried(long restore, int table, String id, Head pointer) {
    Rewrite rewrite = Rewrite.newBuilder().setRestore(restore).build();
    return follow(table, pointer.getMovedTo(), id, ledBy(pointer, rewrite)).map(made -> Done.DONE);
  }

  /** Leaves a tombstone that is yet to be rewritten, and that alone of all keeps its version. */
  Async<Done> dropState(SeatRecord record, long restore) {
    requireLoading(restore);
    Head head = record.head();
    return head.getKind() == Head.Kind.HELD && !isRewritten(head)
        ? record.change(
            head.toBuilder().setKind(Head.Kind.DELETED).clearOwned().clearCreated(),
            ByteString.EMPTY)
        : Async.DONE;
  }

  Async<Done> delete(SeatRecord record) {
    return bury(record, record.head(), wasLostUnlessNamed(record), 0);
  }

  /** Whether the backup has the id as lost if it has no word of it. */
  boolean wasLostUnlessNamed(SeatRecord record) {
    return LossRules.cover(
        configView, underWay().getLossRulesList(), record.served().table(), record.id());
  }

  /** Whether the backup says what was lost. An older one leaves that as the group has it. */
  boolean tellsLosses() {
    return underWay().getTellsLosses();
  }

  private Restore underWay() {
    return configView.group().configuration().getRestore();
  }

  /** Here and below, {@code latest} is the record's head as {@link #withLatestName} gives it. */
  private Async<Done> bury(SeatRecord record, Head latest, boolean lost, long postsAfterMs) {
    Head.Builder tombstone =
        head(Head.Kind.DELETED)
            .setLost(lost)
            .setPostsAfterMs(Math.max(postsAfterMs, latest.getPostsAfterMs()));
    return record.change(stamped(record, latest, tombstone), ByteString.EMPTY);
  }

  private Async<Done> markErased(SeatRecord record, long erasedMs) {
    Stamp mark = Stamp.newBuilder().setErasedMs(erasedMs).build();
    Head marked = head(Head.Kind.DELETED).setStamp(mark.toByteString()).build();
    return bury(record, Heads.withNameOf(record.head(), marked), false, 0);
  }

  private static Head.Builder stamped(SeatRecord record, Head latest, Head.Builder draft) {
    return Stamps.version(record, draft.setStamp(latest.getStamp()), Stamp.Cause.RESTORE);
  }

  /** Where the tombstone of an absent id would go; zero if anywhere will do. */
  Async<Integer> firstHome(int table, String id) {
    Refusals.checkId(id);
    return directory.firstHome(table, id);
  }

  /** Zero for a name. */
  int firstHomeIfMinted(String id) {
    return configView.minted(id).map(minted -> Ids.seatOf(minted.session())).orElse(0);
  }

  /** What each seat has, once every one has answered. */
  Async<Survey.Sightings> askEverySeat(int table, String id) {
    return survey
        .ask(table, id, Peek.getDefaultInstance())
        .map(
            sightings -> {
              for (Survey.Sighting sighting : sightings.all()) {
                if (sighting.refusal() != null) {
                  throw Refusals.unavailable(sighting.refusal().reason());
                }
              }
              return sightings;
            });
  }

  private Async<ClusterAnswer> follow(int table, int seat, String id, Rewrite rewrite) {
    if (!configView.losses().mayHaveTaken(table, seat, id)) {
      return rewriteAt(table, seat, id, rewrite);
    }
    // The pointer onward may be among what was lost.
    return askEverySeat(table, id)
        .then(
            found -> {
              Survey.Sighting latest = found.latest().orElse(null);
              if (latest == null || latest.head().getGeneration() < rewrite.getPromised()) {
                return rewriteAt(table, seat, id, rewrite);
              }
              Head head = latest.head();
              int at = head.getKind() == Head.Kind.MOVED ? head.getMovedTo() : latest.seat();
              return rewriteAt(table, at, id, ledBy(head, rewrite));
            });
  }

  private Async<ClusterAnswer> rewriteAt(int table, int seat, String id, Rewrite rewrite) {
    return ask(table, seat, id, rewrite)
        .then(
            answer ->
                answer.hasHead()
                    ? follow(
                        table, answer.getHead().getMovedTo(), id, ledBy(answer.getHead(), rewrite))
                    : Async.of(answer));
  }

  private static Rewrite ledBy(Head pointer, Rewrite rewrite) {
    var next = rewrite.toBuilder().setPromised(pointer.getGeneration()).clearCarriedVersion();
    next.setOfName(Heads.withNameOf(nameIn(rewrite), pointer).toByteString());
    if (pointer.getCarrying() == Head.Kind.HELD) {
      next.setCarriedVersion(pointer.getVersion());
    }
    return next.build();
  }

  private static Head nameIn(Rewrite rewrite) {
    return ServedShard.parse(rewrite.getOfName(), Head.getDefaultInstance());
  }

  /** Until the name has arrived, its latest head is the pointer that led here. */
  private static Head withLatestName(Head own, Rewrite rewrite) {
    return own.getGeneration() < rewrite.getPromised()
        ? Heads.withNameOf(own, nameIn(rewrite))
        : own;
  }

  private Async<ClusterAnswer> ask(int table, int seat, String id, Rewrite rewrite) {
    return decisions.ask(table, seat, id, rewrite);
  }

  /** The answer has a head only if that was asked for, or is a pointer to follow. */
  private Async<ClusterAnswer> receive(ServedShard served, ClusterRequest request) {
    Rewrite rewrite = request.getRewrite();
    return enter(served, rewrite.getRestore())
        .then(
            entered ->
                rewrite.hasApply() || rewrite.hasTrace()
                    ? decisions
                        .records()
                        .enter(
                            served, request, Access.Sweep.RESTORE, record -> show(record, rewrite))
                    : decisions.enter(
                        served,
                        request.getSubject(),
                        request.getId(),
                        record -> rewrite(record, rewrite)));
  }

  private Async<ClusterAnswer> show(SeatRecord record, Rewrite rewrite) {
    requireLoading(rewrite.getRestore());
    return (rewrite.hasApply()
            ? decisions.hear(record, rewrite.getApply())
            : record.served().confirm())
        .map(_ -> ClusterAnswer.newBuilder().setHead(record.head()).build());
  }

  private Async<ClusterAnswer> rewrite(SeatRecord record, Rewrite rewrite) {
    requireLoading(rewrite.getRestore());
    Head head = record.head();
    int first = firstHomeIfMinted(record.id());
    if (isRewritten(head) && !rewrite.hasErasedMs()) {
      // The first try may have reached too few replicas to count.
      ByteString state =
          rewrite.hasObject() && head.getKind() == Head.Kind.HELD
              ? bodyOf(rewrite.getObject()).body()
              : record.body(Memory.Use.LEAVING);
      return record.change(head.toBuilder(), state).map(done -> outcome(record, rewrite));
    }
    if (first == 0
        && head.getKind() == Head.Kind.MOVED
        && head.getGeneration() >= rewrite.getPromised()) {
      return Async.of(ClusterAnswer.newBuilder().setHead(head).build());
    }
    Head latest = withLatestName(head, rewrite);
    Async<Done> changed =
        switch (rewrite.getTargetCase()) {
          case OBJECT -> {
            Head.Builder held = head(Head.Kind.HELD).setVersion(version(record, rewrite));
            if (first != 0 && first != record.seat()) {
              held.addTrail(first);
            }
            Wrapped body = bodyOf(rewrite.getObject());
            // The object's later posts are undone with it, so it gets the fence that it had.
            yield keepsOut(Stamps.of(latest).getErasedMs(), record.id(), body.envelope())
                ? bury(record, latest, false, 0)
                : record.change(
                    stamped(record, latest, held.setWrapping(body.wrapping())), body.body());
          }
          case POINT_TO ->
              record.change(
                  head(Head.Kind.MOVED).setMovedTo(rewrite.getPointTo()), ByteString.EMPTY);
          case LOST -> bury(record, latest, rewrite.getLost(), rewrite.getPostsAfterMs());
          case ERASED_MS -> markErased(record, rewrite.getErasedMs());
          case TARGET_NOT_SET -> bury(record, latest, wasLostUnlessNamed(record), 0);
          case TRACE, APPLY -> throw new IllegalStateException("these replace nothing");
        };
    return changed.map(done -> outcome(record, rewrite));
  }

  private static ClusterAnswer outcome(SeatRecord record, Rewrite rewrite) {
    return rewrite.hasObject() && Stamps.isErased(record.head()) ? LEFT_ERASED : ClusterRpc.DONE;
  }

  /** Above every version that the object has had in this group. */
  private long version(SeatRecord record, Rewrite rewrite) {
    Head head = record.head();
    long saved = rewrite.getObject().getVersion();
    long next = Math.max(saved, Math.max(head.getVersion(), rewrite.getCarriedVersion())) + 1;
    if (firstHomeIfMinted(record.id()) == 0) {
      boolean arrived = head.getGeneration() >= rewrite.getPromised();
      boolean dropped = head.getKind() == Head.Kind.DELETED && head.getVersion() > 0;
      if (arrived && (head.getKind() == Head.Kind.HELD || dropped)) {
        return next;
      }
      if (!record.afterLoss() && !arrived && rewrite.hasCarriedVersion()) {
        return next;
      }
      if (!record.afterLoss() && arrived && head.getKind() == Head.Kind.NONE) {
        return saved;
      }
    }
    return Math.max(next, (long) era() << ERA_SHIFT);
  }

  private static Wrapped bodyOf(SavedObject object) {
    return Wrapped.imported(object.getEnvelope(), object.getState());
  }

  private Head.Builder head(Head.Kind kind) {
    return Heads.bare(kind, generation());
  }

  /** One above the era's own, which marks what was lost. */
  private long generation() {
    return Epochs.generationOfEra(era()) + 1;
  }

  private int era() {
    return configView.group().configuration().getEra();
  }
}
