package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Closing;
import io.tenure.core.config.change.Seats;
import io.tenure.core.directory.Directory;
import io.tenure.core.move.Survey;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.DueTimes;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Heads;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.PostKey;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates an object with a given state and no owner. A name that was ever used is left alone. */
public final class Restorer {
  private static final ClusterAnswer KEPT = outcome(RestoreOutcome.RESTORE_KEPT);

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;
  private final Survey survey;
  private final Inspector inspector;

  public Restorer(
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Directory directory,
      Survey survey,
      Inspector inspector) {
    this.inspector = inspector;
    this.survey = survey;
    this.configView = configView;
    this.rpc = rpc;
    this.directory = directory;
    rpc.serve(
        ClusterRequest.KindCase.RESTORE,
        (served, request) -> {
          var fence = EraFence.of(configView, request);
          return records.enter(
              served, request, Access.CURRENT, record -> answer(record, request, fence));
        });
  }

  /**
   * Safe to repeat.
   *
   * @param home the cluster to create it in; null for this one
   */
  public Async<RestoreOutcome> restore(
      String className, @Nullable String home, String id, long version, ByteString state) {
    return restore(className, home, id, version, Wrapped.bare(state), EraFence.begin(configView));
  }

  Async<RestoreOutcome> restore(
      String className,
      @Nullable String home,
      String id,
      long version,
      Wrapped body,
      EraFence fence) {
    Refusals.checkState(body.state().size());
    if (body.wrapping() != Head.Wrapping.BARE) {
      DueTimes.requireFit(configView, body.envelope());
    }
    var contents = Contents.newBuilder().setVersion(version).setState(body.body());
    var request = ClusterRequest.newBuilder().setRestore(contents).setWrapping(body.wrapping());
    return new Trip(className, home, id, fence, request.build()).start();
  }

  /** Keeps a deleted name's old posts from its objects here. An unused name gets a tombstone. */
  Async<RestoreOutcome> restoreDeleted(String className, Importer.Line line, EraFence fence) {
    long postsAfterMs = line.body().envelope().getPostsAfterMs();
    if (postsAfterMs <= 0) {
      throw new Refusal(ErrorCode.INVALID, "that is not as `tenure import` sends it");
    }
    var request =
        ClusterRequest.newBuilder()
            .setRestore(Contents.getDefaultInstance())
            .setPostsAfterMs(postsAfterMs);
    return new Trip(className, line.home(), line.id(), fence, request.build()).start();
  }

  /**
   * One line on its way. The name's first home settles most. But a fence must reach the latest
   * record, and an imported tombstone can be anywhere.
   */
  private final class Trip {
    private final int table;
    private final int home;
    private final String id;
    private final EraFence fence;
    private final ClusterRequest line;

    Trip(String className, @Nullable String home, String id, EraFence fence, ClusterRequest line) {
      Refusals.checkId(id);
      table = configView.objectClass(className).getTable();
      this.home = seatOf(home);
      this.id = id;
      this.fence = fence;
      this.line = line;
    }

    Async<RestoreOutcome> start() {
      if (configView.minted(id).isPresent()) {
        return Async.of(RestoreOutcome.RESTORE_KEPT);
      }
      return directory
          .resolve(Directory.name(table, id), home)
          .then(entry -> ask(entry.getFirstHome(), home))
          .handle(
              first ->
                  mayBeElsewhere(first) && hasFence(first.getHead())
                      ? askLatest(home)
                      : Async.of(first),
              refusal ->
                  refusal.code() == ErrorCode.STRANDED ? ifItLeft(refusal) : Async.refused(refusal))
          .then(
              last ->
                  line.getPostsAfterMs() == 0 && isImportedTombstone(last.getHead())
                      ? bringHome()
                      : Async.of(last))
          .map(ClusterAnswer::getRestored);
    }

    private static boolean mayBeElsewhere(ClusterAnswer answer) {
      Head.Kind kind = answer.getHead().getKind();
      return answer.hasHead() && (kind == Head.Kind.MOVED || kind == Head.Kind.NONE);
    }

    private boolean hasFence(Head head) {
      return line.getPostsAfterMs() > 0 || head.getPostsAfterMs() > 0;
    }

    /** The name's first home is stranded, but a record anywhere else shows that it is in use. */
    private Async<ClusterAnswer> ifItLeft(Refusal stranded) {
      return survey
          .ask(table, id, Peek.getDefaultInstance())
          .then(
              sightings ->
                  sightings
                      .latest()
                      .map(latest -> hasFence(latest.head()) ? askLatest(home) : Async.of(KEPT))
                      .orElseGet(
                          () -> Async.refused(Survey.unlessInDoubt(stranded, sightings.doubt()))));
    }

    /** The next object of a lost name takes no old post in any case. */
    private Async<ClusterAnswer> askLatest(int homeSeat) {
      return inspector
          .findRecord(table, id, Peek.getDefaultInstance())
          .then(found -> found.endMove(rpc, this::to))
          .then(seat -> askLast(seat, homeSeat))
          .recover(
              refusal ->
                  refusal.code() == ErrorCode.LOST ? Async.of(KEPT) : Async.refused(refusal));
    }

    /** A tombstone stays where a claimant is expected, as the object would be brought there. */
    private Async<ClusterAnswer> bringHome() {
      return rpc.askHolder(to(home).setBring(Empty.getDefaultInstance()))
          .handle(
              _ -> askLast(home, 0),
              refusal -> refusal.code() == ErrorCode.OWNED ? askLatest(0) : Async.refused(refusal));
    }

    private Async<ClusterAnswer> askLast(int seat, int homeSeat) {
      return ask(seat, homeSeat)
          .then(
              answer ->
                  mayBeElsewhere(answer) ? Async.refused(Refusals.onItsWay()) : Async.of(answer));
    }

    /** With no {@code homeSeat}, the object may be created wherever its tombstone is. */
    private Async<ClusterAnswer> ask(int seat, int homeSeat) {
      return rpc.askHolder(to(seat).mergeFrom(line).setHomeSeat(homeSeat));
    }

    private ClusterRequest.Builder to(int seat) {
      return fence.request(table, seat, id);
    }
  }

  /** A null cluster is this one. */
  int seatOf(@Nullable String cluster) {
    if (cluster == null) {
      return configView.ownSeat();
    }
    return Seats.joined(configView.group().configuration()).stream()
        .filter(seat -> seat.getCluster().equals(cluster))
        .map(Seat::getId)
        .findAny()
        .orElseThrow(
            () ->
                new Refusal(
                        ErrorCode.NOT_JOINED,
                        "cluster " + cluster + " is not joined; name a home that is, with --home")
                    .restingOn(configView.version()));
  }

  static Head.Builder fresh(SeatRecord record, long version) {
    return Stamps.version(record, Heads.imported(record.head(), version), Stamp.Cause.IMPORT);
  }

  /** The class of that record. If it is closed, a line may only be found to be there already. */
  ObjectClass classOf(SeatRecord record) {
    return configView.objectClass(record.served().table());
  }

  boolean isUnused(SeatRecord record) {
    return record.head().getKind() == Head.Kind.NONE
        && !record.afterLoss()
        && !configView.losses().wasRestoredAsLost(record.served().table(), record.id());
  }

  /** Any other tombstone with a fence has the stamp of its deletion. */
  private static boolean isImportedTombstone(Head head) {
    return head.getKind() == Head.Kind.DELETED
        && !head.getLost()
        && head.getPostsAfterMs() > 0
        && Stamps.of(head).toBuilder().clearEntry().build().equals(Stamp.getDefaultInstance());
  }

  /**
   * Hosts deliver letters as soon as they are imported, so envelopes differ. But only a write takes
   * a letter out of an inbox, and a post's key stays until the fence has passed it.
   */
  private static boolean hasHadLetters(SeatRecord record, long version, Envelope line) {
    if (line.getInboxCount() + line.getKeysCount() == 0) {
      return true;
    }
    Head head = record.head();
    Envelope stored = Wrapped.of(head.getWrapping(), record.body(Memory.Use.READING)).envelope();
    Set<PostKey> keys = Set.copyOf(stored.getKeysList());
    long forgottenMs = PostFence.of(stored.getPostsAfterMs()).throughMs();
    return (head.getVersion() > version
            || Set.copyOf(stored.getInboxList()).containsAll(line.getInboxList()))
        && line.getKeysList().stream()
            .allMatch(key -> keys.contains(key) || key.getIssuedAtMs() <= forgottenMs);
  }

  /** Whether the record has the line's object, whatever has become of its letters. */
  static boolean isSame(SeatRecord record, Wrapped line) {
    Head head = record.head();
    if (head.getKind() != Head.Kind.HELD) {
      return false;
    }
    return head.getWrapping() == Head.Wrapping.BARE
        ? line.saved().wrapping() == Head.Wrapping.BARE && record.hasBody(line.state())
        : Wrapped.parse(record.body(Memory.Use.READING)).saved().equals(line.saved());
  }

  /** A host that is not active may have missed the group's closing for a restore. */
  void requireOpen(EraFence fence) {
    fence.check();
    if (!configView.active()) {
      throw Refusals.unavailable("this host is out of touch with its controller or the group");
    }
  }

  private Async<ClusterAnswer> answer(SeatRecord record, ClusterRequest request, EraFence fence) {
    requireOpen(fence);
    return (request.getPostsAfterMs() == 0
            ? create(record, request)
            : raiseFence(record, PostFence.of(request.getPostsAfterMs())))
        .map(
            outcome ->
                outcome == RestoreOutcome.RESTORE_KEPT
                    ? KEPT.toBuilder().setHead(record.head().toBuilder().clearWrapping()).build()
                    : outcome(outcome));
  }

  private static ClusterAnswer outcome(RestoreOutcome outcome) {
    return ClusterAnswer.newBuilder().setRestored(outcome).build();
  }

  private Async<RestoreOutcome> create(SeatRecord record, ClusterRequest request) {
    Contents contents = request.getRestore();
    Head.Wrapping wrapping = request.getWrapping();
    boolean isHome = request.getHomeSeat() == 0 || configView.isOurs(request.getHomeSeat());
    if (isUnused(record) || (isHome && isImportedTombstone(record.head()))) {
      Closing.requireOpen(classOf(record));
      return record
          .change(fresh(record, contents.getVersion()).setWrapping(wrapping), contents.getState())
          .map(done -> RestoreOutcome.RESTORE_CREATED);
    }
    Wrapped line = Wrapped.of(wrapping, contents.getState());
    return isSame(record, line) && hasHadLetters(record, contents.getVersion(), line.envelope())
        ? Custody.secure(record).map(secure -> RestoreOutcome.RESTORE_IDENTICAL)
        : record.served().confirm().map(confirmed -> RestoreOutcome.RESTORE_KEPT);
  }

  /** An object may be an earlier copy of the deleted one. Its posts' keys need no new prefix. */
  private Async<RestoreOutcome> raiseFence(SeatRecord record, PostFence line) {
    Head head = record.head();
    if (isUnused(record)) {
      Closing.requireOpen(classOf(record));
      Head.Builder tombstone = Heads.bare(Head.Kind.DELETED, 1);
      return record
          .change(Stamps.step(record, tombstone.setPostsAfterMs(line.stored())), ByteString.EMPTY)
          .map(done -> RestoreOutcome.RESTORE_CREATED);
    }
    if (head.getKind() != Head.Kind.HELD && head.getKind() != Head.Kind.DELETED) {
      return record.served().confirm().map(confirmed -> RestoreOutcome.RESTORE_KEPT);
    }
    ByteString body = record.body(Memory.Use.READING);
    Envelope envelope = Wrapped.of(head.getWrapping(), body).envelope();
    var own = PostFence.of(Math.max(head.getPostsAfterMs(), envelope.getPostsAfterMs()));
    PostFence raised =
        head.getKind() == Head.Kind.HELD || own.life() != 0
            ? own.through(line.throughMs())
            : line.through(own.throughMs());
    // The keys that a deletion left are no longer all that the fence covers.
    Head.Builder next = head.toBuilder().setPostsAfterMs(raised.stored()).clearPostsAhead();
    if (isImportedTombstone(next.build()) && !isImportedTombstone(head)) {
      next.setStamp(Stamp.newBuilder().setCause(Stamp.Cause.DELETE).build().toByteString());
    }
    boolean covered = raised.equals(own) && head.getPostsAhead().isEmpty();
    if (!covered) {
      Closing.requireOpen(classOf(record));
    }
    // A line in the feed would have a lost name as deleted. Its next object takes no old post
    // anyway.
    if (!covered && !head.getLost()) {
      if (Stamps.isErased(head)) {
        next.setGeneration(head.getGeneration() + 1); // The archive hides those that are erased.
      }
      Stamps.step(record, next);
    }
    return (covered ? Custody.secure(record) : record.change(next, body))
        .map(done -> RestoreOutcome.RESTORE_KEPT);
  }
}
