package io.tenure.core.record;

import io.tenure.core.config.GroupView;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.Reach;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.view.ClusterView;
import io.tenure.core.view.Control;
import io.tenure.core.view.Views;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Look-ups in this host's configuration: who keeps which records, and who kept them before. */
public final class ConfigView {
  /** Ends the name of a restore that has closed the group only to see whether it is empty. */
  public static final String ONLY_LOOKS = "-if-empty";

  private static final int RECENT_SEATS = 16;

  private final Views views;
  private final Control control;
  private final Map<Integer, List<Seat>> lastInherited = new HashMap<>();
  private final IdentityHashMap<ListChain, List<KeeperList>> unfinished = new IdentityHashMap<>();
  private final IdentityHashMap<ListChain, Boolean> spent = new IdentityHashMap<>();
  private final Losses losses = new Losses(this);
  private ChainIndex chains = new ChainIndex(Configuration.getDefaultInstance());
  private List<Seat> joined = List.of();
  private @Nullable List<Superseded> ours;
  private @Nullable Async<Done> diskCheck;

  /** An earlier list, with its chain. */
  public record Superseded(ListChain chain, KeeperList list) {}

  public ConfigView(Views views, Control control) {
    this.views = views;
    this.control = control;
    views.onChange(
        (last, next) -> {
          if (next.clusterId() != last.clusterId() || !next.group().hasSameLists(last.group())) {
            forgetUnfinished();
          }
        });
  }

  public static KeeperList current(ListChain chain) {
    return chain.getLists(chain.getListsCount() - 1);
  }

  public static int holder(KeeperList list) {
    return list.getMembers(0);
  }

  public static List<Integer> standbys(KeeperList list) {
    return list.getMembersList().subList(1, list.getMembersCount());
  }

  /** Whether its owners needed standing, and an heir may have read it without its holder. */
  public static boolean everHadStandbys(KeeperList list) {
    return list.getMembersCount() > 1 || list.getLostStandbysIn() != 0;
  }

  /** Null once the configuration has dropped the list as finished. */
  public static @Nullable KeeperList list(ListChain chain, int index) {
    for (int i = chain.getListsCount() - 1; i >= 0; i--) {
      if (chain.getLists(i).getIndex() == index) {
        return chain.getLists(i);
      }
    }
    return null;
  }

  /** The last list of the holder that began with list {@code since}; null if all are dropped. */
  public static @Nullable KeeperList lastOfHolder(ListChain chain, int since) {
    for (int i = chain.getListsCount() - 1; i >= 0; i--) {
      if (chain.getLists(i).getHolderSince() == since) {
        return chain.getLists(i);
      }
    }
    return null;
  }

  public GroupView group() {
    return views.current().group();
  }

  /** See {@link GroupView#runs}. */
  public boolean groupRuns(Release release) {
    return group().runs(release);
  }

  public Views views() {
    return views;
  }

  public ClusterView view() {
    return views.current();
  }

  public long nowNanos() {
    return views.nowNanos();
  }

  public Control control() {
    return control;
  }

  public Reach reach() {
    return group().reach();
  }

  /** See {@link GroupView#active}. */
  public boolean active() {
    return group().active(nowNanos());
  }

  /** See {@link GroupView#heldForNanos}. */
  public long heldForNanos(long version) {
    return group().heldForNanos(version, nowNanos());
  }

  /** See {@link Control#checkDisks}. */
  public Async<Done> disksChecked() {
    if (group().doubtAboutDisks() == null) {
      return Async.DONE;
    }
    if (diskCheck == null || diskCheck.isDone()) {
      diskCheck = control.checkDisks();
    }
    return diskCheck;
  }

  /** Completes, at once as a rule, when the session is live in the view or else dead for good. */
  public Async<Done> catchUpWithSession(long session) {
    return view().knowsOf(session) ? Async.DONE : control.sessions().catchUp(session);
  }

  public Losses losses() {
    return losses;
  }

  public long version() {
    return group().configuration().getVersion();
  }

  public ObjectClass objectClass(String name) {
    for (ObjectClass candidate : group().configuration().getClassesList()) {
      if (candidate.getName().equals(name)) {
        return candidate;
      }
    }
    throw version() == 0
        ? notJoined()
        : new Refusal(ErrorCode.INVALID, "there is no such class; `tenure class list` shows them")
            .restingOn(version());
  }

  public ObjectClass objectClass(int table) {
    for (ObjectClass candidate : group().configuration().getClassesList()) {
      if (candidate.getTable() == table) {
        return candidate;
      }
    }
    throw Refusals.superseded();
  }

  public String mintPrefix(long session) {
    return Ids.mintPrefix(group().configuration().getGroup(), session);
  }

  /** Empty for a name, which is any id that this group did not mint. */
  public Optional<Ids.Minted> minted(String id) {
    return Ids.minted(group().configuration().getGroup(), id);
  }

  public int seatCount() {
    return group().configuration().getSeatsCount();
  }

  public Seat seat(int id) {
    if (id < 1 || id > seatCount()) {
      throw Refusals.unavailable("this host's configuration has no seat " + id);
    }
    return group().configuration().getSeats(id - 1);
  }

  /** This cluster's seat; refuses while it has none. */
  public int ownSeat() {
    Seat seat = group().seat();
    if (seat == null) {
      throw notJoined();
    }
    return seat.getId();
  }

  public void requireJoined() {
    ownSeat();
  }

  /** Refuses while a restore may have dropped objects that it has yet to put back. */
  public void requireNoRewriting() {
    Configuration configuration = group().configuration();
    if (configuration.hasRestore()
        && !configuration.getRestore().getBackup().endsWith(ONLY_LOOKS)) {
      throw Refusals.restoring();
    }
  }

  /** Whether a seat, present or past, is this very cluster's. */
  public boolean isOurs(int id) {
    Seat seat = seat(id);
    return seat.getClusterId() == view().clusterId() && seat.getCluster().equals(group().cluster());
  }

  /** Null for a class or a seat that this host's configuration does not have. */
  public @Nullable ListChain findChain(int table, int subject) {
    index();
    return chains.find(table, subject);
  }

  public ListChain chain(int table, int subject) {
    ListChain chain = findChain(table, subject);
    if (chain == null) {
      throw Refusals.unavailable("this host's configuration has no keepers for seat " + subject);
    }
    return chain;
  }

  /** The chains of a table, in the order of their seats or slots. */
  public List<ListChain> chains(int table) {
    index();
    return chains.ofTable(table);
  }

  /**
   * The chains of the seats that a joined one inherited last. Few objects are left in older ones.
   */
  public List<ListChain> lastInherited(int table, int heir) {
    index();
    return lastInherited.computeIfAbsent(heir, this::findLastInherited).stream()
        .map(seat -> chain(table, seat.getId()))
        .toList();
  }

  /** The seats of the joined clusters. */
  public List<Seat> joined() {
    index();
    return joined;
  }

  /** The directory slot of a hash. It uses the low bits, as shards use the high ones. */
  public int slot(long hash) {
    return slot(hash, chains(ShardId.DIRECTORY).size());
  }

  static int slot(long hash, int slots) {
    return (int) (hash % slots);
  }

  /** The earlier lists that may still have records which the current one lacks, newest first. */
  public List<KeeperList> unfinished(ListChain chain) {
    if (chain.getListsCount() == 1) {
      return List.of();
    }
    return unfinished.computeIfAbsent(
        chain,
        _ ->
            chain.getListsList().reversed().stream()
                .skip(1)
                .filter(list -> list.getAbandoned() || !group().finished(chain, list))
                .toList());
  }

  /** See {@link GroupView#finished}. Every standby's copy asks this of the current list. */
  boolean finished(ListChain chain, KeeperList list) {
    return list.getIndex() == current(chain).getIndex()
        ? spent.computeIfAbsent(chain, _ -> group().finished(chain, list))
        : group().finished(chain, list);
  }

  /** The unfinished lists that this cluster is on, and has not given up. */
  public List<Superseded> unfinishedOfOurs() {
    if (ours == null) {
      ours = new ArrayList<>();
      for (ListChain chain : group().configuration().getChainsList()) {
        for (KeeperList list : unfinished(chain)) {
          if (!list.getAbandoned() && list.getMembersList().stream().anyMatch(this::isOurs)) {
            ours.add(new Superseded(chain, list));
          }
        }
      }
    }
    return ours;
  }

  private void forgetUnfinished() {
    unfinished.clear();
    spent.clear();
    ours = null;
  }

  private Refusal notJoined() {
    return new Refusal(
            ErrorCode.NOT_JOINED, Seats.whyNotJoined(group().configuration(), group().cluster()))
        .restingOn(version());
  }

  private List<Seat> findLastInherited(int heir) {
    List<Seat> holders = Seats.holders(group().configuration());
    return group().configuration().getSeatsList().stream()
        .filter(seat -> seat.getId() != heir && holders.get(seat.getId() - 1).getId() == heir)
        .sorted(Comparator.comparingLong(Seat::getRemovedVersion).reversed())
        .limit(RECENT_SEATS)
        .toList();
  }

  private void index() {
    Configuration configuration = group().configuration();
    if (configuration.getVersion() != chains.version()) {
      chains = new ChainIndex(configuration);
      lastInherited.clear();
      joined = Seats.joined(configuration);
    }
  }
}
