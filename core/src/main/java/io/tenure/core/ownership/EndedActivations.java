package io.tenure.core.ownership;

import io.tenure.core.port.Probe;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Ownership;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * The latest activations that this host knows to be over, so that a late copy of one is granted
 * nothing. A record names only its last activation; the ones before it are remembered here.
 *
 * <p>This memory lacks what ended under a shard's earlier primary, and what it has dropped to make
 * room. So a claim is dated, with a position of the controller's log that its client had heard of
 * when it sent it. All copies of a claim are sent before it ends. Hence one that is dated after
 * both gaps cannot have ended in either, and any other is sent back for a new date.
 *
 * <p>A caller that gives no dates has its withdrawals stored in the shard instead. Its claims are
 * no older than its session. If even that is too old, a claim is served all the same, and the
 * session's next renewal lists the grant as doubted.
 *
 * <p>An erasure ends itself, and its caller may not have heard. So a new date says nothing of it,
 * and it counts as {@linkplain #mayHaveErased no later than its session}.
 */
public final class EndedActivations {
  /** Two generations make at least four minutes of a host's planned load, in a megabyte. */
  private static final int GENERATION = 32_768;

  /** For each session in each shard. */
  private static final int STORED_WITHDRAWALS = 256;

  private final Probe probe;
  private final ConfigView configView;

  /** How many copies of each claim have been let in and not yet answered. */
  private final Long2IntOpenHashMap underWay = new Long2IntOpenHashMap();

  private LongSet newer = new LongOpenHashSet();
  private LongSet older = new LongOpenHashSet();

  /** Above the date of every claim in {@link #older}; empty until the log has got there. */
  private OptionalLong olderBefore = OptionalLong.of(0);

  private long forgottenBefore;

  /** Above the date of every claim whose record a loss may have taken, unseen by {@link #add}. */
  private long lostBefore;

  private Async<Done> dating = Async.DONE;

  public EndedActivations(Probe probe, ConfigView configView) {
    this.probe = probe;
    this.configView = configView;
    configView
        .views()
        .onChange(
            (last, next) -> {
              if (last.group().configuration().getEra() != next.group().configuration().getEra()) {
                lostBefore = next.position() + 1;
              }
            });
  }

  /**
   * Pursues a claim, unless it is so old that it might have ended without this host knowing.
   *
   * @param position the claim's date; zero if its client gives none
   */
  public Async<Grant.Builder> ifRecent(
      ServedShard served,
      String id,
      Claimant claimant,
      long position,
      Supplier<Async<Grant.Builder>> claim) {
    long knownSince = knownSince(served);
    if (position > 0 && position < knownSince) {
      probe.count("claim_too_old");
      throw new Refusal(
          Failure.newBuilder()
              .setCode(ErrorCode.UNAVAILABLE)
              .setMessage(
                  "this could be a late copy of a claim that has ended; repeat it with the position"
                      + " in this answer")
              .setPosition(configView.view().position())
              .build());
    }
    long fingerprint = fingerprint(served, id, claimant);
    if (position == 0
        && served
            .mark(ServedShard.sessionMark(claimant.session()))
            .getWithdrawnList()
            .contains(fingerprint)) {
      throw Grants.ended();
    }
    underWay.addTo(fingerprint, 1);
    Async<Grant.Builder> outcome = Async.attempt(claim);
    if (position == 0 && Ids.positionOf(claimant.session()) < knownSince) {
      outcome.whenDone(grant -> doubt(served, id, claimant, grant.getEpoch()), _ -> {});
    }
    outcome.always(
        () -> {
          if (underWay.addTo(fingerprint, -1) == 1) {
            underWay.remove(fingerprint);
          }
        });
    return outcome;
  }

  /**
   * Completes once every later primary will know of the withdrawal. Nothing else bounds marks, so a
   * shard that is short of room stores none.
   */
  public Async<Done> storeWithdrawal(ServedShard served, String id, Claimant claimant) {
    add(served, id, claimant);
    if (!served.primary().hasRoomToSpare()) {
      return Async.DONE;
    }
    long fingerprint = fingerprint(served, id, claimant);
    return served.raise(
        ServedShard.sessionMark(claimant.session()),
        mark -> {
          var stored = new LinkedHashSet<>(mark.getWithdrawnList());
          stored.add(fingerprint);
          if (stored.size() > STORED_WITHDRAWALS) {
            stored.removeFirst();
          }
          return mark.clearWithdrawn().addAllWithdrawn(stored);
        });
  }

  void add(ServedShard served, String id, Claimant claimant) {
    if (newer.size() >= GENERATION) {
      olderBefore.ifPresent(this::forgetOlder);
      dateOlder();
    }
    newer.add(fingerprint(served, id, claimant));
  }

  void rememberLast(ServedShard served, String id, Ownership last) {
    if (last.session() != 0) {
      add(served, id, new Claimant(last.session(), last.request()));
    }
  }

  /** Whether a claim of that date cannot have ended. It holds only until the thread is given up. */
  boolean isKnownOpen(ServedShard served, String id, Claimant claimant, long position) {
    return position > 0 && position >= knownSince(served) && !contains(served, id, claimant);
  }

  boolean contains(ServedShard served, String id, Claimant claimant) {
    long fingerprint = fingerprint(served, id, claimant);
    return newer.contains(fingerprint) || older.contains(fingerprint);
  }

  /** Whether the claim is an erasure that could have taken effect without this host knowing. */
  boolean mayHaveErased(ServedShard served, Activate claim) {
    if (!claim.getErase()) {
      return false;
    }
    long opened = Ids.positionOf(claim.getSession());
    int seat = Ids.seatOf(claim.getSession());
    return opened < knownSince(served)
        || (opened < lostBefore
            && configView.losses().mayHaveTaken(served.table(), seat, claim.getId()));
  }

  private long knownSince(ServedShard served) {
    return Math.max(forgottenBefore, served.sincePosition());
  }

  private void doubt(ServedShard served, String id, Claimant claimant, long epoch) {
    probe.count("undated_grant_doubted");
    var grant =
        Tenancy.newBuilder()
            .setClassName(configView.objectClass(served.table()).getName())
            .setId(id)
            .setEpoch(epoch)
            .setSession(claimant.session());
    configView.control().sessions().tellDoubted(grant.build());
  }

  private void forgetOlder(long before) {
    probe.count("ended_activations_forgotten");
    // A copy that is under way has passed the test of its date already.
    LongSet kept = new LongOpenHashSet(underWay.keySet());
    kept.retainAll(older);
    older = newer;
    newer = kept;
    forgottenBefore = before;
    olderBefore = OptionalLong.empty();
  }

  /** Catching up commits an entry, whose position no client can have heard of before. */
  private void dateOlder() {
    if (dating.isDone()) {
      dating = configView.control().catchUpWithLeader();
      dating.whenDone(_ -> olderBefore = OptionalLong.of(configView.view().position()), _ -> {});
    }
  }

  /** Matches by chance less than once in 10^14 claims, and the claimant then takes a new number. */
  private static long fingerprint(ServedShard served, String id, Claimant claimant) {
    long name = (long) served.table() << 32 ^ id.hashCode();
    long session = HashCommon.murmurHash3(claimant.session());
    return HashCommon.murmurHash3(HashCommon.murmurHash3(session + claimant.request()) + name);
  }
}
