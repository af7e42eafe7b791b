package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.Loss;
import io.tenure.core.config.change.Parting;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.port.Probe;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Doubt;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.FinishedMark;
import io.tenure.core.record.Losses;
import io.tenure.core.record.MissingRecord;
import io.tenure.core.record.RecordBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Recall;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A new holder taking one name over. It reads the earlier lists, newest first, until one has a
 * record. A list is read from its holder alone, who has everything, or else from all its standbys,
 * one of whom has every change that was shown. Either read stops the list from changing the name.
 */
public final class Heir implements SeatRecords.Inheritance {
  private final Probe probe;
  private final Settings settings;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Lending lending;
  private final Set<Drained> announced = new HashSet<>();

  public Heir(
      Probe probe, Settings settings, ConfigView configView, ClusterRpc rpc, Lending lending) {
    this.probe = probe;
    this.settings = settings;
    this.configView = configView;
    this.rpc = rpc;
    this.lending = lending;
  }

  /**
   * How much longer the owners that need a retired holder's standing may last; 0 once outwaited.
   */
  static long standingLeftNanos(ConfigView configView, Settings settings, Seat retired) {
    if (configView.group().hasParted(retired.getId())) {
      return 0;
    }
    long waited =
        configView.heldForNanos(retired.getRemovedVersion())
            - Settings.outwaitNanos(Parting.extraTime(retired, settings));
    return Math.max(0, Settings.outwaitNanos(settings.standing()) - waited);
  }

  @Override
  public Async<Optional<Doubt>> inherit(
      SeatRecord missing, Access.Current terms, Doubt.Verdict verdict) {
    var reading = new Reading(missing, terms, verdict);
    return reading.next().map(_ -> Optional.ofNullable(reading.openDoubt));
  }

  @Override
  public boolean isOnLoan(SeatRecord record) {
    return lending.isOnLoan(record);
  }

  @Override
  public Async<Done> beforeUse(SeatRecord borrowed) {
    return lending.beforeUse(borrowed);
  }

  /**
   * Takes a record that an earlier holder has sent unasked, if that is the first whom it would ask.
   *
   * @param holderSince that holder's first list
   */
  boolean accept(RecordBatch batch, SeatRecord missing, int holderSince, Parcel.Item sent) {
    var reading = new Reading(missing, Access.CURRENT, _ -> null);
    KeeperList first = reading.nextList();
    if (first == null
        || first.getHolderSince() != holderSince
        || reading.followsLoss(first)
        || !reading.rebuildsSince(first).isEmpty()) {
      return false;
    }
    Head.Builder taken = inherited(sent.getHead());
    if (sent.getHead().getLentToList().contains(missing.list().getHolderSince())) {
      taken.setBorrowedFrom(first.getIndex());
    }
    batch.change(missing, taken, sent.getBody());
    probe.count("handover_bequest_taken");
    probe.count("handover_inherited");
    return true;
  }

  private static Head.Builder inherited(Head found) {
    Head.Builder inherited =
        found.toBuilder()
            .clearOwned()
            .clearSession()
            .clearRequest()
            .clearLentTo()
            .clearBorrowedFrom();
    if (found.getKind() == Head.Kind.HELD) {
      inherited.setGeneration(found.getGeneration() + 1).clearGrant().clearCreated();
    }
    return inherited;
  }

  /** A pointer stays one, because the object may be alive where it leads. */
  private Head.Builder asLost(Head copy) {
    Head.Builder lost = inherited(copy).setLost(true).clearVersion();
    long ofEra = Epochs.generationOfEra(configView.group().configuration().getEra());
    return copy.getKind() == Head.Kind.HELD
        ? lost.setKind(Head.Kind.DELETED).setGeneration(Math.max(lost.getGeneration(), ofEra))
        : lost.setCarrying(Head.Kind.DELETED);
  }

  private boolean wasRebuilt(int member) {
    return Rebuilds.of(configView.group().configuration(), member) != null;
  }

  private static boolean hasState(Head head) {
    return head.getKind() == Head.Kind.HELD || head.getCarrying() == Head.Kind.HELD;
  }

  /**
   * Before release 0.3.1 standbys kept a reservation as an object, and heard nothing of its mint.
   * No other copy names a session that it was never granted to.
   */
  private static boolean isOfAReservation(Head copy) {
    return copy.getKind() == Head.Kind.HELD
        && copy.getGeneration() == 1
        && copy.getSession() != 0
        && copy.getGrant() == 0;
  }

  private final class Reading {
    private final SeatRecord record;
    private final Access.Current terms;
    private final Doubt.Verdict verdict;
    private final KeeperList current;
    private final Iterator<KeeperList> earlier;
    private final List<KeeperList> unfinished;

    /** Holders, by their first lists, that have said that they have no record. */
    private final Set<Integer> without = new HashSet<>();

    /** The holders, likewise, that may have had a record and lost it. Each with a list of its. */
    private final Map<Integer, KeeperList> lost = new HashMap<>();

    private FinishedMark finished;
    private @Nullable Doubt openDoubt;

    Reading(SeatRecord record, Access.Current terms, Doubt.Verdict verdict) {
      this.verdict = verdict;
      this.record = record;
      this.terms = terms;
      current = record.list();
      earlier = Chains.superseded(record.chain()).reversed().iterator();
      unfinished = configView.unfinished(record.chain());
      without.add(current.getHolderSince());
      finished = FinishedMark.of(record.served().mark(ServedShard.seatMark(record.seat())));
    }

    Async<Done> next() {
      KeeperList list = nextList();
      return list == null
          ? adopt(
              new Doubt(
                  Head.getDefaultInstance(),
                  Rebuilds.along(configView.group().configuration(), record.chain()),
                  true),
              false,
              ClusterRpc.DONE)
          : read(list).then(answer -> take(list, answer));
    }

    @Nullable KeeperList nextList() {
      while (earlier.hasNext()) {
        KeeperList list = earlier.next();
        if (isMinted() && finished.proves(record.chain(), list)) {
          break;
        }
        if (isWrittenOff(list) && !isStillRead(list)) {
          lost.put(list.getHolderSince(), list);
        } else if (!lost.isEmpty()
            && ConfigView.everHadStandbys(list)
            && unfinished.contains(list)) {
          // Standbys keep no note of who read them, so what they have may be outdated.
          break;
        } else if (unfinished.contains(list) && !without.contains(list.getHolderSince())) {
          return list;
        }
      }
      return null;
    }

    /** Only such an id is ever forgotten, so no mark says anything of a name. */
    private boolean isMinted() {
      return configView.minted(record.id()).isPresent();
    }

    private MissingRecord missing() {
      return configView.losses().missing(record.served().table(), record.seat(), record.id());
    }

    private boolean isWrittenOff(KeeperList list) {
      return missing().atList(list).isWrittenOff();
    }

    /** Whether enough of its members have lost just some records, and may have this one. */
    private boolean isStillRead(KeeperList list) {
      return unfinished.contains(list)
          && !without.contains(list.getHolderSince())
          && missing().atList(list) != Loss.SHARD;
    }

    /**
     * Whether a later holder may have changed the record and lost it. Release 0.3.0 left no list in
     * the chain to show that of a holder that gave shards up.
     */
    boolean followsLoss(KeeperList list) {
      long retiredIn = configView.seat(ConfigView.holder(list)).getRemovedVersion();
      return !lost.isEmpty() || missing().onlyCopyLostAfter(retiredIn);
    }

    List<Rebuild> rebuildsSince(KeeperList list) {
      return Rebuilds.since(configView.group().configuration(), record.chain(), list);
    }

    private Async<ClusterAnswer> read(KeeperList list) {
      Seat holder = configView.seat(ConfigView.holder(list));
      // Only a seat's first holder grants, so a later one has no owners to outwait.
      long leftNanos =
          list.getHolderSince() > 0 ? 0 : standingLeftNanos(configView, settings, holder);
      // A rebuilt holder has forgotten its owners, and its lost hosts may still be renewing them.
      if (leftNanos > 0
          && holder.getParting()
          && ConfigView.everHadStandbys(list)
          && wasRebuilt(holder.getId())) {
        return Async.refused(outwaiting(holder, leftNanos));
      }
      var recall =
          Recall.newBuilder()
              .setIndex(list.getIndex())
              .setIfOwned(terms.claim().getIfOwned())
              .setTaker(terms.claim())
              .setOutwaited(leftNanos == 0)
              .setWillVerify(!rebuildsSince(list).isEmpty());
      return rpc.ask(holder.getId(), request().setRecall(recall))
          .map(answer -> unlessForgotten(list, holder.getId(), answer))
          .handle(
              answer -> {
                if (leftNanos == 0
                    && mayHaveForgotten(list, holder.getId(), answer)
                    && missing().atStandbys(list) != Loss.SHARD) {
                  return readStandbys(list, recall.build());
                }
                without.add(list.getHolderSince());
                return Async.of(answer);
              },
              refusal -> {
                if (refusal.code() == ErrorCode.OWNED) {
                  throw refusal;
                }
                if (list.getMembersCount() == 1) {
                  throw rpc.seemsDark(holder.getId()) ? stranded(holder) : refusal;
                }
                if (leftNanos > 0) {
                  throw rpc.seemsDark(holder.getId()) ? outwaiting(holder, leftNanos) : refusal;
                }
                if (isWrittenOff(list) && missing().atMember(list, holder.getId()) != Loss.SHARD) {
                  throw Refusals.unavailable(
                      "the object waits for its retired home, as a standby is gone: "
                          + refusal.reason());
                }
                return readStandbys(list, recall.build());
              });
    }

    /** Whether the member lacks the record, and may have given it up as damaged. */
    private boolean mayHaveForgotten(KeeperList list, int member, ClusterAnswer answer) {
      return answer.getHead().getKind() == Head.Kind.NONE
          && list.getMembersCount() > 1
          && missing().atMember(list, member).isWrittenOff();
    }

    /** Unless the list is written off, its other members may still have such a record. */
    private ClusterAnswer unlessForgotten(KeeperList list, int member, ClusterAnswer answer) {
      if (mayHaveForgotten(list, member, answer) && !isWrittenOff(list)) {
        throw Losses.forgotten();
      }
      return answer;
    }

    private Async<ClusterAnswer> readStandbys(KeeperList list, Recall recall) {
      probe.count("handover_from_standbys");
      List<Integer> standbys = ConfigView.standbys(list);
      List<Async<ClusterAnswer>> copies =
          standbys.stream()
              .map(
                  standby ->
                      rpc.ask(standby, request().setRecallCopy(recall))
                          .map(answer -> unlessForgotten(list, standby, answer))
                          .map(record.permit(Memory.Use.ARRIVING)::keep))
              .toList();
      return Async.all(copies)
          .handle(
              answers -> {
                for (int at = 0; at < answers.size(); at++) {
                  if (mayHaveForgotten(list, standbys.get(at), answers.get(at))) {
                    // The other's copy may be older.
                    return Async.of(answers.get(at));
                  }
                }
                answers.forEach(a -> finished = finished.and(FinishedMark.of(a)));
                ClusterAnswer latest =
                    Collections.max(
                        answers, Comparator.comparing(ClusterAnswer::getHead, Standby.COPY_ORDER));
                boolean mayBeNoObject =
                    finished.onlyClaims(record.chain(), list) || isOfAReservation(latest.getHead());
                return Async.of(isMinted() && mayBeNoObject ? unvouched(list, latest) : latest);
              },
              refusal -> {
                throw new Refusal(
                    ErrorCode.UNAVAILABLE,
                    "the object waits for its retired home, or for all of its standbys: "
                        + refusal.reason(),
                    500);
              });
    }

    /**
     * For a copy that is either the object, or a leftover of one that was never minted, or deleted
     * and forgotten since. Only the holder knows which, so the object waits until an operator
     * writes that off.
     */
    private ClusterAnswer unvouched(KeeperList list, ClusterAnswer copy) {
      if (!hasState(copy.getHead())) {
        return copy;
      }
      Seat holder = configView.seat(ConfigView.holder(list));
      if (missing().atMember(list, holder.getId()).isWrittenOff()) {
        return ClusterAnswer.newBuilder().setHead(asLost(copy.getHead())).build();
      }
      // Otherwise `config abandon` would be refused, since the standbys seem able to hand over.
      Drained stuck =
          Drained.newBuilder()
              .setTable(record.served().table())
              .setSubject(record.seat())
              .setIndex(list.getIndex())
              .setVersion(holder.getRemovedVersion())
              .setNeedsHolder(true)
              .build();
      if (announced.add(stuck)) {
        configView.control().announce(List.of(stuck));
      }
      throw Refusals.unavailable(
          ("only cluster %s can tell whether this object exists, and it does not answer; bring"
                  + " it back, or abandon it")
              .formatted(holder.getCluster()));
    }

    private Async<Done> take(KeeperList list, ClusterAnswer answer) {
      finished = finished.and(FinishedMark.of(answer));
      Head found = answer.getHead();
      if (found.getKind() == Head.Kind.NONE) {
        if (isWrittenOff(list)) {
          lost.put(list.getHolderSince(), list);
        }
        return next();
      }
      return isStillGood(list, found)
          .then(
              good -> {
                if (good) {
                  int holder = ConfigView.holder(list);
                  boolean answeredItself = without.contains(list.getHolderSince());
                  List<Integer> sources = answeredItself ? List.of(holder) : list.getMembersList();
                  boolean mayMissReturn =
                      list.getHolderSince() == 0
                          && sources.stream().anyMatch(Heir.this::wasRebuilt);
                  return adopt(
                      new Doubt(found, rebuildsSince(list), mayMissReturn),
                      answeredItself && configView.isOurs(holder),
                      answer);
                }
                probe.count("handover_outdated_by_abandoned_list");
                return Async.DONE;
              });
    }

    /** False if a later holder may have changed the record and lost it. */
    private Async<Boolean> isStillGood(KeeperList list, Head found) {
      if (!followsLoss(list)) {
        return Async.of(true);
      }
      // What was copied to the standbys of a later list may have been read there, without a note.
      if (!mayHaveHadIt(found.getReadByList()).isEmpty() || found.getList() > list.getIndex()) {
        return Async.of(false);
      }
      Set<Integer> borrowers = mayHaveHadIt(found.getLentToList());
      if (borrowers.isEmpty()) {
        return Async.of(true);
      }
      // A borrower may have passed it on to another that is lost, and a rebuilt lender forgets.
      return lost.size() == 1
              && lost.keySet().equals(borrowers)
              && !wasRebuilt(ConfigView.holder(list))
          ? lending.wentUnused(record, list, lost.values().iterator().next())
          : Async.of(false);
    }

    private Set<Integer> mayHaveHadIt(List<Integer> holders) {
      return holders.stream()
          .filter(holder -> !without.contains(holder) || lost.containsKey(holder))
          .collect(Collectors.toSet());
    }

    /**
     * Commits what that holder had, which may be nothing, unless a rebuild hides something later.
     */
    private Async<Done> adopt(Doubt doubt, boolean isOnThisShard, ClusterAnswer answer) {
      Head judged = doubt.rebuilds().isEmpty() ? doubt.candidate() : verdict.on(doubt);
      if (judged == null) {
        openDoubt = doubt;
        return Async.DONE;
      }
      if (judged.getKind() == Head.Kind.NONE) {
        return Async.DONE;
      }
      probe.count("handover_inherited");
      Head.Builder next = terms.onward().apply(inherited(judged).build()).toBuilder();
      ByteString body = hasState(judged) ? answer.getBody() : ByteString.EMPTY;
      // A claim need not wait until the hosts that a rebuild lost have been replaced. A sweep does.
      boolean isAwaited = record.request().getPriority() == ClusterRequest.Priority.FOREGROUND;
      return isAwaited && isOnThisShard && !doubt.rebuilds().isEmpty()
          ? record.changeAsCopy(next, body)
          : record.change(next, body);
    }

    private ClusterRequest.Builder request() {
      return record.request().setList(current.getIndex());
    }
  }

  private Refusal stranded(Seat holder) {
    probe.count("object_stranded");
    return new Refusal(
        ErrorCode.STRANDED,
        "the object is stranded in cluster "
            + holder.getCluster()
            + ", which was retired while dark; it comes back when that cluster does");
  }

  private static Refusal outwaiting(Seat holder, long leftNanos) {
    long leftMs = TimeUnit.NANOSECONDS.toMillis(leftNanos) + 1;
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "the object waits up to "
            + leftMs
            + " ms more for the standing of retired cluster "
            + holder.getCluster()
            + " to end",
        (int) Math.min(leftMs, 250));
  }
}
