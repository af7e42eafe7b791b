package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Loss;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.FinishedMark;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Losses;
import io.tenure.core.record.MissingRecord;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Recall;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reads what one superseded list has of a name, for the {@link Heir}. A list is read from its
 * holder alone, who has everything, or else from all its standbys, one of whom has every change
 * that was acknowledged. Either read stops the list from changing the name.
 *
 * <p>A holder whose copies are {@linkplain Gone older} does not have everything. If its standbys
 * are sound they are read instead, and otherwise the newest of all copies that are left wins. See
 * journal/newest-copy-wins.md.
 *
 * <p>After a loss, other seats keep, drop or start an object by what a list shows. So it must show
 * the same record whoever answers, and a change that only its holder has is passed over. See
 * journal/bugs/recovery/uncopied-arrival-is-lost.md.
 */
final class ListReader {
  /** Whose word an answer is. */
  enum Source {
    STANDBYS,
    /** It stands for all the holder's lists. */
    HOLDER,
    /** The holder's, of a change that only a standby which is gone could have confirmed. */
    HOLDER_UNCONFIRMED
  }

  /**
   * @param finished the highest of the marks that the reading has met
   */
  record Shown(ClusterAnswer answer, Source source, FinishedMark finished) {}

  private static final Comparator<ClusterAnswer> BY_COPY =
      Comparator.comparing(ClusterAnswer::getHead, Standby.COPY_ORDER);

  private final Probe probe;
  private final Settings settings;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Set<Drained> announced = new HashSet<>();

  ListReader(Probe probe, Settings settings, ConfigView configView, ClusterRpc rpc) {
    this.probe = probe;
    this.settings = settings;
    this.configView = configView;
    this.rpc = rpc;
  }

  /**
   * @param into the list of the heir, whose record is missing
   * @param recall the terms of the claim behind this
   * @param finished the marks of the heir, and of the later lists
   */
  Async<Shown> read(
      SeatRecord missing,
      KeeperList into,
      KeeperList list,
      Recall.Builder recall,
      FinishedMark finished) {
    return new Read(missing, into, list, recall, finished).begin();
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

  private boolean wasRebuilt(int member) {
    return Rebuilds.of(configView.group().configuration(), member) != null;
  }

  private final class Read {
    private final SeatRecord record;
    private final KeeperList into;
    private final KeeperList list;
    private final Seat holder;
    private final List<Integer> standbys;
    private final long leftNanos;
    private final Recall recall;
    private FinishedMark finished;

    Read(
        SeatRecord record,
        KeeperList into,
        KeeperList list,
        Recall.Builder terms,
        FinishedMark finished) {
      this.record = record;
      this.into = into;
      this.list = list;
      this.finished = finished;
      holder = configView.seat(ConfigView.holder(list));
      standbys = ConfigView.standbys(list);
      // Only a seat's first holder grants, so a later one has no owners to outwait.
      leftNanos =
          list.getHolderSince() > 0 ? 0 : Heir.standingLeftNanos(configView, settings, holder);
      recall = terms.setIndex(list.getIndex()).setOutwaited(leftNanos == 0).build();
    }

    Async<Shown> begin() {
      // A rebuilt holder has forgotten its owners, and its lost hosts may still be renewing them.
      if (leftNanos > 0
          && holder.getParting()
          && ConfigView.everHadStandbys(list)
          && wasRebuilt(holder.getId())) {
        return Async.refused(outwaiting());
      }
      if (!isOlder(holder.getId())
          || missing().atMember(list, holder.getId()) == Loss.SHARD
          || holdersLists().allMatch(each -> each.getMembersCount() == 1)) {
        return askHolder().handle(this::fromHolder, this::withoutHolder);
      }
      if (leftNanos > 0) {
        return Async.refused(outwaiting());
      }
      return missing().atStandbys(list) == Loss.NOTHING ? fromStandbys() : fromAllThatAreLeft();
    }

    /** The holder's record may be from an earlier list, whose standbys then have a later one. */
    private Async<Shown> fromAllThatAreLeft() {
      probe.count("handover_newest_copy");
      var asked = new ArrayList<>(List.of(rpc.ask(holder.getId(), request().setRecall(recall))));
      for (KeeperList each : holdersLists().toList()) {
        Recall ofList = recall.toBuilder().setIndex(each.getIndex()).build();
        ConfigView.standbys(each).stream()
            .filter(standby -> stillAnswers(each, standby))
            .forEach(standby -> asked.add(rpc.ask(standby, request().setRecallCopy(ofList))));
      }
      return gather(asked)
          .map(answers -> newest(answers.getFirst(), answers.subList(1, answers.size())));
    }

    /** A survivor may have logged a move that never committed, while the others went on saving. */
    private Shown newest(ClusterAnswer held, List<ClusterAnswer> copies) {
      ClusterAnswer copy = copies.stream().max(BY_COPY).orElse(ClusterRpc.DONE);
      boolean unconfirmed = held.getHead().getUnconfirmed();
      boolean isOvertaken =
          BY_COPY.compare(held, copy) < 0
              || (unconfirmed && held.getHead().getSequence() <= copy.getHead().getSequence());
      if (!isOvertaken || mayHaveForgotten(holder.getId(), held)) {
        return shown(held, unconfirmed ? Source.HOLDER_UNCONFIRMED : Source.HOLDER);
      }
      finished = finished.and(FinishedMark.of(held));
      return shown(copy, Source.HOLDER);
    }

    /** This list, and the holder's earlier ones that are unfinished. */
    private Stream<KeeperList> holdersLists() {
      return Stream.concat(
          Stream.of(list),
          configView.unfinished(record.chain()).stream()
              .filter(each -> each.getHolderSince() == list.getHolderSince())
              .filter(each -> each.getIndex() < list.getIndex()));
    }

    private boolean stillAnswers(KeeperList on, int standby) {
      return missing().atMember(on, standby) != Loss.SHARD
          || gone().lost(standby, record.served().table(), Part.with(Ids.hash(record.id())))
              == Loss.NOTHING;
    }

    private Async<Shown> fromHolder(ClusterAnswer held) {
      if (leftNanos == 0
          && mayHaveForgotten(holder.getId(), held)
          && missing().atStandbys(list) != Loss.SHARD) {
        return fromStandbys();
      }
      return configView.losses().needsConfirming(record.seat(), held.getHead())
          ? ifAStandbyHasIt(held)
          : Async.of(shown(held, Source.HOLDER));
    }

    private Async<Shown> withoutHolder(Refusal refusal) {
      if (refusal.code() == ErrorCode.OWNED) {
        throw refusal;
      }
      if (standbys.isEmpty()) {
        throw rpc.seemsDark(holder.getId()) ? stranded() : refusal;
      }
      if (leftNanos > 0) {
        throw rpc.seemsDark(holder.getId()) ? outwaiting() : refusal;
      }
      if (standbys.stream().anyMatch(this::isOlder)
          || (isWrittenOff() && missing().atMember(list, holder.getId()) != Loss.SHARD)) {
        throw Refusals.unavailable(
            "the object waits for its retired home, as a standby has lost copies: "
                + refusal.reason());
      }
      return fromStandbys();
    }

    /**
     * A change that no standby has was never acknowledged, and never will be once they are sealed.
     */
    private Async<Shown> ifAStandbyHasIt(ClusterAnswer held) {
      if (leftNanos > 0 && mayStillSave()) {
        return Async.refused(outwaiting());
      }
      record.permit(Memory.Use.ARRIVING).keep(held);
      List<Async<ClusterAnswer>> having =
          standbys.stream()
              .map(standby -> askStandby(standby).map(copy -> requireAsLate(copy, held)))
              .toList();
      Async<?> any = having.isEmpty() ? Async.refused(Losses.forgotten()) : Async.first(1, having);
      return any.handle(
          _ -> Async.of(shown(held, Source.HOLDER)),
          _ -> {
            if (missing().atStandbys(list).isWrittenOff()) {
              probe.count("handover_unconfirmed_in_doubt");
              return Async.of(shown(held, Source.HOLDER_UNCONFIRMED));
            }
            probe.count("handover_unconfirmed_passed_over");
            return fromStandbys();
          });
    }

    /** Reading a standby seals it, which must not cost the holder's owners their last saves. */
    private boolean mayStillSave() {
      return list.equals(ConfigView.lastOfHolder(record.chain(), list.getHolderSince()))
          && !standbys.stream().allMatch(ListReader.this::wasRebuilt);
    }

    private static ClusterAnswer requireAsLate(ClusterAnswer copy, ClusterAnswer held) {
      if (BY_COPY.compare(copy, held) < 0) {
        throw Refusals.unavailable("the standby lacks the last change");
      }
      return copy;
    }

    private Async<Shown> fromStandbys() {
      probe.count("handover_from_standbys");
      return gather(standbys.stream().map(this::askStandby).toList())
          .map(answers -> shown(latestOfStandbys(answers), Source.STANDBYS));
    }

    private Async<List<ClusterAnswer>> gather(List<Async<ClusterAnswer>> asked) {
      List<Async<ClusterAnswer>> copies =
          asked.stream().map(each -> each.map(record.permit(Memory.Use.ARRIVING)::keep)).toList();
      String awaited =
          isOlder(holder.getId())
              ? "every cluster that may have its newest copy; bring those back, or retire and abandon them"
              : "its retired home, or for all of its standbys";
      return Async.all(copies)
          .recover(
              refusal -> {
                throw new Refusal(
                    ErrorCode.UNAVAILABLE,
                    "the object waits for %s: %s".formatted(awaited, refusal.reason()),
                    500);
              });
    }

    private ClusterAnswer latestOfStandbys(List<ClusterAnswer> answers) {
      for (int at = 0; at < answers.size(); at++) {
        if (mayHaveForgotten(standbys.get(at), answers.get(at))) {
          // The other's copy may be older.
          return answers.get(at);
        }
      }
      answers.forEach(each -> finished = finished.and(FinishedMark.of(each)));
      ClusterAnswer latest = Collections.max(answers, BY_COPY);
      boolean mayBeNoObject =
          finished.onlyClaims(record.chain(), list) || isOfAReservation(latest.getHead());
      return configView.minted(record.id()).isPresent() && mayBeNoObject
          ? unvouched(latest)
          : latest;
    }

    /**
     * For a copy that is either the object, or a leftover of one that was never minted, or deleted
     * and forgotten since. Only the holder knows which, so the object waits until an operator
     * writes that off.
     */
    private ClusterAnswer unvouched(ClusterAnswer copy) {
      if (!Heir.hasState(copy.getHead())) {
        return copy;
      }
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

    /** A pointer stays one, because the object may be alive where it leads. */
    private Head.Builder asLost(Head copy) {
      Head.Builder lost = Heads.inherited(copy).setLost(true).clearVersion();
      long ofEra = Epochs.generationOfEra(configView.group().configuration().getEra());
      return copy.getKind() == Head.Kind.HELD
          ? lost.setKind(Head.Kind.DELETED).setGeneration(Math.max(lost.getGeneration(), ofEra))
          : lost.setCarrying(Head.Kind.DELETED);
    }

    private Shown shown(ClusterAnswer answer, Source source) {
      return new Shown(answer, source, finished.and(FinishedMark.of(answer)));
    }

    private Async<ClusterAnswer> askHolder() {
      return ask(holder.getId(), request().setRecall(recall));
    }

    private Async<ClusterAnswer> askStandby(int standby) {
      return ask(standby, request().setRecallCopy(recall));
    }

    /** Unless the list is written off, its other members may still have a forgotten record. */
    private Async<ClusterAnswer> ask(int member, ClusterRequest.Builder request) {
      return rpc.ask(member, request)
          .map(
              answer -> {
                if (mayHaveForgotten(member, answer) && !isWrittenOff()) {
                  throw Losses.forgotten();
                }
                return answer;
              });
    }

    private ClusterRequest.Builder request() {
      return record.request().setList(into.getIndex());
    }

    /** Whether the member lacks the record, and may have given it up as damaged. */
    private boolean mayHaveForgotten(int member, ClusterAnswer answer) {
      return answer.getHead().getKind() == Head.Kind.NONE
          && !standbys.isEmpty()
          && missing().atMember(list, member).isWrittenOff();
    }

    private boolean isWrittenOff() {
      return missing().atList(list).isWrittenOff();
    }

    private boolean isOlder(int member) {
      return gone().isOlder(member, record.served().table());
    }

    private Gone gone() {
      return configView.losses().gone();
    }

    private MissingRecord missing() {
      return configView.losses().missing(record.served().table(), record.seat(), record.id());
    }

    private Refusal stranded() {
      probe.count("object_stranded");
      return new Refusal(
          ErrorCode.STRANDED,
          "the object is stranded in cluster "
              + holder.getCluster()
              + ", which was retired while dark; it comes back when that cluster does");
    }

    private Refusal outwaiting() {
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
}
