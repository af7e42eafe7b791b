package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Seats;
import io.tenure.core.directory.Directory;
import io.tenure.core.move.Survey;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.EraFence;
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
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.PostKey;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates an object with a given state and no owner. A name that was ever used is left alone. */
public final class Restorer {
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;
  private final Survey survey;

  public Restorer(
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Directory directory,
      Survey survey) {
    this.survey = survey;
    this.configView = configView;
    this.rpc = rpc;
    this.directory = directory;
    rpc.serve(
        ClusterRequest.KindCase.RESTORE,
        (served, request) -> {
          var fence = EraFence.of(configView, request);
          return records
              .enter(served, request, Access.CURRENT, record -> create(record, request, fence))
              .map(outcome -> ClusterAnswer.newBuilder().setRestored(outcome).build());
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
      Refusals.requireEnvelopes(configView);
    }
    var contents = Contents.newBuilder().setVersion(version).setState(body.body());
    return askFirstHome(
        className,
        home,
        id,
        fence,
        request -> request.setRestore(contents).setWrapping(body.wrapping()));
  }

  /** Leaves a tombstone that keeps old posts from the next object, unless the name is in use. */
  Async<RestoreOutcome> restoreDeleted(String className, Importer.Line line, EraFence fence) {
    long postsAfterMs = line.body().envelope().getPostsAfterMs();
    if (postsAfterMs <= 0) {
      throw new Refusal(ErrorCode.INVALID, "that is not as `tenure import` sends it");
    }
    return askFirstHome(
        className,
        line.home(),
        line.id(),
        fence,
        request -> request.setRestore(Contents.getDefaultInstance()).setPostsAfterMs(postsAfterMs));
  }

  private Async<RestoreOutcome> askFirstHome(
      String className,
      @Nullable String home,
      String id,
      EraFence fence,
      UnaryOperator<ClusterRequest.Builder> filled) {
    Refusals.checkId(id);
    int table = configView.objectClass(className).getTable();
    int seat = seatOf(home);
    if (configView.minted(id).isPresent()) {
      return Async.of(RestoreOutcome.RESTORE_KEPT);
    }
    return directory
        .resolve(Directory.name(table, id), seat)
        .then(entry -> rpc.askHolder(filled.apply(fence.request(table, entry.getFirstHome(), id))))
        .map(ClusterAnswer::getRestored)
        .recover(
            refusal ->
                refusal.code() == ErrorCode.STRANDED
                    ? keptIfItLeft(table, id, refusal)
                    : Async.refused(refusal));
  }

  /**
   * The name's first home is stranded, but a record of it anywhere else shows that it is in use.
   */
  private Async<RestoreOutcome> keptIfItLeft(int table, String id, Refusal stranded) {
    return survey
        .ask(table, id, Peek.getDefaultInstance())
        .then(
            sightings ->
                sightings.latest().isPresent()
                    ? Async.of(RestoreOutcome.RESTORE_KEPT)
                    : Async.refused(Survey.unlessInDoubt(stranded, sightings.doubt())));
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
    Head before = record.head();
    Head.Builder fresh =
        Head.newBuilder()
            .setKind(Head.Kind.HELD)
            .setGeneration(before.getGeneration() + 1)
            .setPostsAfterMs(before.getPostsAfterMs())
            .setStamp(before.getStamp())
            .setVersion(version);
    return Stamps.version(record, fresh, Stamp.Cause.IMPORT);
  }

  boolean isUnused(SeatRecord record) {
    return record.head().getKind() == Head.Kind.NONE
        && !record.afterLoss()
        && !configView.losses().wasRestoredAsLost(record.served().table(), record.id());
  }

  /** Any other tombstone with a fence has the stamp of its deletion. */
  private static boolean isImportedTombstone(Head head) {
    return head.getKind() == Head.Kind.DELETED
        && head.getGeneration() == 1
        && head.getPostsAfterMs() > 0
        && head.getStamp().isEmpty();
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

  static boolean hasState(SeatRecord record, ByteString state) {
    Head head = record.head();
    return head.getKind() == Head.Kind.HELD
        && (head.getWrapping() == Head.Wrapping.BARE
            ? record.hasBody(state)
            : Wrapped.parse(record.body(Memory.Use.READING)).state().equals(state));
  }

  /** A host that is not active may have missed the group's closing for a restore. */
  void requireOpen(EraFence fence) {
    fence.check();
    if (!configView.active()) {
      throw Refusals.unavailable("this host is out of touch with its controller or the group");
    }
  }

  private Async<RestoreOutcome> create(SeatRecord record, ClusterRequest request, EraFence fence) {
    requireOpen(fence);
    Contents contents = request.getRestore();
    Head.Wrapping wrapping = request.getWrapping();
    if (isUnused(record) || isImportedTombstone(record.head())) {
      Head.Builder head =
          request.getPostsAfterMs() == 0
              ? fresh(record, contents.getVersion()).setWrapping(wrapping)
              : Head.newBuilder()
                  .setKind(Head.Kind.DELETED)
                  .setGeneration(1)
                  .setPostsAfterMs(
                      Math.max(request.getPostsAfterMs(), record.head().getPostsAfterMs()));
      return record.change(head, contents.getState()).map(done -> RestoreOutcome.RESTORE_CREATED);
    }
    Wrapped line = Wrapped.of(wrapping, contents.getState());
    return hasState(record, line.state())
            && hasHadLetters(record, contents.getVersion(), line.envelope())
        ? Custody.secure(record).map(secure -> RestoreOutcome.RESTORE_IDENTICAL)
        : record.served().confirm().map(confirmed -> RestoreOutcome.RESTORE_KEPT);
  }
}
