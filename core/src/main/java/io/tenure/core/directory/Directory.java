package io.tenure.core.directory;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The directory as its users see it, from any host. */
public final class Directory {
  private static final int MAX_DUELS = 4;
  private static final int BUSY_RETRY_MS = 200;

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private Finder finder = (_, _, _) -> Async.of(0);

  /** Stands in for an entry that may have been lost. */
  public interface Finder {
    /** A seat from before that version at which a search for the object can start; 0 if none. */
    Async<Integer> find(int table, String id, long lostInVersion);
  }

  public Directory(Ports ports, ConfigView configView, ClusterRpc rpc) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
  }

  /** The finder asks the seats, which is the business of a later layer. */
  public void findLostEntriesWith(Finder lostEntries) {
    finder = lostEntries;
  }

  /** An object's name in the directory, which serves all classes. */
  public static String name(int table, String id) {
    return Key.inDirectory(table, id);
  }

  /** The class of a name in the directory. */
  public static int tableOf(String name) {
    return Integer.parseInt(name.substring(0, name.indexOf('/')));
  }

  public static String idOf(String name) {
    return name.substring(name.indexOf('/') + 1);
  }

  /** The seat where a search for the object starts; 0 if it was never created. */
  public Async<Integer> firstHome(int table, String id) {
    return configView
        .minted(id)
        .map(minted -> Async.of(Ids.seatOf(minted.session())))
        .orElseGet(() -> resolve(name(table, id), 0).map(DirectoryEntry::getFirstHome));
  }

  /**
   * The decided entry, or one with no first home if the name was never created.
   *
   * @param proposal the seat to make the first home of a new name, or 0 to create nothing
   */
  public Async<DirectoryEntry> resolve(String name, int proposal) {
    long lostIn = configView.losses().entryLostIn(name);
    Function<Proposer, Async<DirectoryEntry>> way =
        proposer -> {
          // A later loss needs the seats to be asked again.
          if (configView.losses().entryLostIn(name) != lostIn) {
            throw Refusals.superseded();
          }
          return proposer.resolve();
        };
    return (lostIn == 0 ? Async.of(0) : find(name, lostIn, way))
        .then(
            seat ->
                seat == 0
                    ? resolve(name, proposal, way, 1, 0)
                    : Async.of(
                        DirectoryEntry.newBuilder().setFirstHome(seat).setDecided(true).build()));
  }

  /** A name that has been entered since the loss needs no seat that is silent. */
  private Async<Integer> find(
      String name, long lostIn, Function<Proposer, Async<DirectoryEntry>> way) {
    return finder
        .find(tableOf(name), idOf(name), lostIn)
        .recover(
            refusal ->
                resolve(name, 0, way, 1, 0)
                    .map(DirectoryEntry::getFirstHome)
                    .orElse(0)
                    .require(seat -> seat != 0, () -> refusal));
  }

  /** Enters a name that the seat has a record of, if its entry may have been lost. */
  public Async<Done> restore(int table, String id, int seat) {
    String name = name(table, id);
    return configView.minted(id).isPresent() || configView.losses().entryLostIn(name) == 0
        ? Async.DONE
        : resolve(name, seat, Proposer::resolve, 1, 0).map(_ -> Done.DONE);
  }

  /** As {@link #resolve} without a proposal, by a ballot higher than the one that was promised. */
  Async<DirectoryEntry> settle(String name, long promised) {
    return resolve(name, 0, Proposer::settle, 1, promised);
  }

  /** What the nearest copy has, which may be old or nothing. */
  public Async<DirectoryEntry> hint(String name) {
    return Async.attempt(() -> slot(name).askNearest());
  }

  /**
   * Whether this cluster has the name's entry, if there is one, so that a look-up takes no trip.
   */
  public boolean isAtHand(String name) {
    Slot slot = slot(name);
    return slot.voting.stream().allMatch(this::isOn) && slot.earlier.stream().allMatch(this::isOn);
  }

  /** The clusters that keep the name's entry. */
  public List<String> keepers(String name) {
    return slot(name).current.getMembersList().stream()
        .map(member -> configView.seat(member).getCluster())
        .toList();
  }

  /** Tells the copies where the object lives now. Completes once a quorum has stored that. */
  public Async<?> raiseHint(String name, int seat, long generation, Priority priority) {
    Slot slot = slot(name);
    var hint = DirectoryEntry.newBuilder().setHintSeat(seat).setHintGeneration(generation);
    return Async.first(
        slot.quorum(slot.current),
        priority == Priority.FOREGROUND
            ? slot.askAll(DirectoryCall.Step.LEARN, hint).getLast()
            : slot.tellInBackground(slot.current.getMembersList(), hint));
  }

  /** A hint that is as late as any that a quorum has stored. Refused if those may be lost. */
  public Async<DirectoryEntry> latestHint(String name) {
    Slot slot = slot(name);
    if (configView.losses().entryLostIn(name) != 0 || !slot.earlier.isEmpty()) {
      throw Refusals.unavailable("the name's keepers may lack some of its hints");
    }
    var look = DirectoryCall.newBuilder().setEntry(slot.blank()).setCertain(true);
    var byHint = Comparator.comparingLong(DirectoryEntry::getHintGeneration);
    return slot.votes(slot.askAll(look), slot::quorum)
        .map(votes -> Collections.max(votes.all(), byHint));
  }

  /**
   * Completes once every copy has the mark of a tombstone, which was the latest record in that era.
   */
  public Async<Done> noteErasure(int table, String id, int era, long erasedMs) {
    Slot slot = slot(name(table, id));
    var mark = DirectoryEntry.newBuilder().setErasedEra(era).setErasedMs(erasedMs);
    return Async.all(slot.tellInBackground(slot.current.getMembersList(), mark))
        .map(_ -> Done.DONE);
  }

  /**
   * The same, once a quorum has it. That is enough for {@link #erasedMs}, and reaches beyond this
   * cluster if the slot does.
   *
   * @param fence from before the tombstone was made
   */
  public Async<?> secureErasure(int table, String id, EraFence fence, long erasedMs) {
    fence.check();
    return tellQuorumOfErasure(table, id, fence.era(), erasedMs)
        .recover(
            refusal -> {
              throw Refusals.unavailable(
                  "the object is deleted, but too few other clusters have heard that it is erased: "
                      + refusal.reason());
            });
  }

  /** The same for an erasure that was made in any era. */
  public Async<?> tellQuorumOfErasure(int table, String id, int era, long erasedMs) {
    Slot slot = slot(name(table, id));
    var mark = DirectoryEntry.newBuilder().setErasedEra(era).setErasedMs(erasedMs);
    return Async.first(
        slot.quorum(slot.current), slot.askAll(DirectoryCall.Step.LEARN, mark).getLast());
  }

  /** The latest erasure from that era on that any copy has heard of, or 0. It needs a quorum. */
  public Async<Long> erasedMs(int table, String id, int sinceEra) {
    Slot slot = slot(name(table, id));
    var answers = slot.askAll(DirectoryCall.Step.LOOK, slot.blank()).getLast();
    Function<DirectoryEntry, Long> mark =
        one -> one.getErasedEra() < sinceEra ? 0 : one.getErasedMs();
    return Async.first(slot.quorum(slot.current), answers)
        .then(_ -> Async.each(answers, each -> each.map(mark).orElse(0L)))
        .map(Collections::max);
  }

  /**
   * Whether the object that an older copy is of has been erased since. One that was started again
   * after a loss lacks the mark too, but has a generation of a later era.
   */
  public Async<Boolean> hasErased(int table, String id, Head copy) {
    return erasedMs(table, id, Epochs.eraOf(copy.getGeneration()))
        .map(erasedMs -> erasedMs > Stamps.of(copy).getErasedMs())
        .recover(
            refusal -> {
              throw Refusals.unavailable(
                  "only an older copy of the object is left, and the directory must say whether it was erased since: "
                      + refusal.reason());
            });
  }

  /** Rivals that tried again in step would outbid each other for ever, so each waits at random. */
  private Async<DirectoryEntry> resolve(
      String name,
      int proposal,
      Function<Proposer, Async<DirectoryEntry>> way,
      int attempt,
      long promised) {
    long began = ports.scheduler().nowNanos();
    return Async.attempt(() -> Async.of(new Proposer(ports, slot(name), proposal, promised)))
        .then(
            proposer ->
                Async.attempt(() -> way.apply(proposer))
                    .recover(
                        refusal -> {
                          if (proposer.isOutdated() && attempt < MAX_DUELS) {
                            return resolve(name, proposal, way, attempt + 1, proposer.promised());
                          }
                          if (refusal.code() != ErrorCode.CONFLICT || attempt == MAX_DUELS) {
                            throw proposer.metOverload()
                                ? new Refusal(
                                    ErrorCode.OVERLOADED,
                                    "the directory has more work than it can do",
                                    BUSY_RETRY_MS)
                                : Refusals.unavailable(
                                    "the directory did not answer: " + refusal.reason());
                          }
                          long tookNanos = ports.scheduler().nowNanos() - began + 1;
                          return Delays.after(
                                  ports.scheduler(), ports.random().nextLong(tookNanos << attempt))
                              .then(
                                  _ ->
                                      resolve(
                                          name, proposal, way, attempt + 1, proposer.promised()));
                        }));
  }

  private boolean isOn(KeeperList list) {
    return list.getMembersList().stream().anyMatch(configView::isOurs);
  }

  private Slot slot(String name) {
    return new Slot(configView, rpc, name);
  }
}
