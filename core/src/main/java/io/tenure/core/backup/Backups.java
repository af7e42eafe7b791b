package io.tenure.core.backup;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.Places;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.LossRules;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPageRequest;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.PageAnswer;
import io.tenure.core.wire.PageRequest;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Takes a backup, from any host.
 *
 * <p>Each shard <b>marks</b>: the changes that it has begun by then are in the cut, and later ones
 * are not. It holds back the later ones' answers until every shard has marked. So whatever follows
 * from a change outside the cut, in a game server or another cluster, begins after every mark and
 * is outside too. That takes no clock, and one round trip to the farthest cluster.
 */
public final class Backups {
  /** About how large the pages of one call are together. */
  public static final int PAGES_BYTES = 256 << 10;

  public static final int MOST_SHARDS_AT_ONCE = 32;

  private static final long FIRST_ENTRIES = ~0L;
  private static final int MOST_CUTS = 3;
  private static final long BETWEEN_CUTS_NANOS = Duration.ofSeconds(1).toNanos();

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Musters musters;
  private final Shards shards;
  private final Directory directory;

  /**
   * A cut that can be read for as long as it is {@linkplain #keep kept}.
   *
   * @param holders by class
   */
  public record Taken(
      long id,
      Configuration configuration,
      List<Source> sources,
      Map<String, List<Holder>> holders,
      int pausedMs,
      List<LostIds> lostIds) {}

  /** One class in one cluster, with all that any host needs to know to read it. */
  public record Reading(long cut, int era, String className, List<Holder> holders, Source source) {}

  /**
   * Where a shard's next page begins.
   *
   * @param token the last page's {@code next}, or zero to begin. A negative one is the complement
   *     of a cursor in the directory's shard of that index, which is read last
   */
  public record Cursor(int shard, long token) {}

  Backups(
      Ports ports,
      ConfigView configView,
      ClusterRpc rpc,
      Musters musters,
      Shards shards,
      Directory directory) {
    this.directory = directory;
    this.shards = shards;
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.musters = musters;
  }

  /** A refusal is {@code CONFLICT} if answers may have paused for it. */
  public Async<Taken> cut() {
    return cut(MOST_CUTS);
  }

  /** Primaries move in a sound cluster too, so a cut that one breaks is made again. */
  private Async<Taken> cut(int triesLeft) {
    List<Seat> seats = musters.requireSources(false);
    Configuration configuration = configView.group().configuration();
    if (configuration.hasRestore()) {
      throw new Refusal(ErrorCode.CONFLICT, "a restore is under way, so there is no whole to save");
    }
    // Hosts learn at different times that a handover is finished, so this one's view is the cut's.
    var holders = new TreeMap<String, List<Holder>>();
    configuration
        .getClassesList()
        .forEach(type -> holders.put(type.getName(), Holder.ofAll(configView, type.getTable())));
    requireDirectoryInSight();
    List<LostIds> lostIds = lostIds();
    long id = ports.random().nextLong(1, 1L << 53);
    long version = configuration.getVersion();
    return prepare(seats, id, version)
        .then(
            prepared ->
                markAndResume(prepared, id, version)
                    .handle(
                        resumed -> Async.of(taken(id, configuration, holders, resumed, lostIds)),
                        refusal -> {
                          musters.askAll(seats, step(Muster.Step.END, id, version).build());
                          if (triesLeft > 1 && !refusal.reason().contains(Cut.TOO_LONG)) {
                            ports.probe().count("backup_cut_made_again");
                            return Delays.after(ports.scheduler(), BETWEEN_CUTS_NANOS)
                                .then(_ -> cut(triesLeft - 1));
                          }
                          throw Cut.broken(
                              "the cut was not made; run this again. " + refusal.reason());
                        }));
  }

  /**
   * The {@link #entries} are read at the sources, in any order. So some of every majority that has
   * one must be joined, and keep it.
   */
  private void requireDirectoryInSight() {
    if (configView.group().configuration().getClassesList().stream()
        .noneMatch(type -> configView.losses().mayHaveTakenAny(type.getTable()))) {
      return;
    }
    for (ListChain chain : configView.chains(ShardId.DIRECTORY)) {
      KeeperList current = ConfigView.current(chain);
      for (KeeperList list : configView.unfinished(chain)) {
        long leaving =
            Places.keyIndex(list) != Places.keyIndex(current)
                ? list.getMembersCount()
                : list.getMembersList().stream()
                    .filter(not(current.getMembersList()::contains))
                    .count();
        if (!list.getAbandoned() && leaving >= Places.majority(list)) {
          throw new Refusal(
              ErrorCode.CHANGE_PENDING,
              "waiting for the directory to be handed over, as it alone knows some lost names; see `tenure status`");
        }
      }
    }
  }

  private List<LostIds> lostIds() {
    return configView.group().configuration().getClassesList().stream()
        .flatMap(
            type ->
                LossRules.of(configView, type.getTable()).stream()
                    .map(lost -> LostIds.of(type.getName(), lost)))
        .toList();
  }

  /** The shards of a class that this host serves, and so can read without passing pages on. */
  public List<Integer> served(String className) {
    int table = configView.objectClass(className).getTable();
    return shards.primaries().stream()
        .map(PrimaryHandle::shard)
        .filter(shard -> shard.table() == table)
        .map(ShardId::index)
        .toList();
  }

  /**
   * A page of each shard as it was at the cut. Together a shard's pages have each of its objects,
   * some more than once: a new primary begins again. No other shard has them.
   */
  public Async<List<CutPage>> pages(Reading reading, List<Cursor> cursors) {
    if (cursors.size() > MOST_SHARDS_AT_ONCE) {
      throw new Refusal(ErrorCode.TOO_LARGE, "at most " + MOST_SHARDS_AT_ONCE + " shards at once");
    }
    int table = configView.objectClass(reading.className()).getTable();
    var sieve = new Sieve(configView, rpc, directory, reading, table);
    boolean hasLosses = configView.losses().mayHaveTakenAny(table);
    var pages = new ArrayList<Async<CutPage>>();
    var permits = new ArrayList<Permit>();
    for (Cursor cursor : cursors) {
      if (cursor.token() < 0) {
        pages.add(entries(reading, table, cursor).then(sieve::sift));
        continue;
      }
      var request =
          ClusterRequest.newBuilder()
              .setTable(table)
              .setHash(Source.hashIn(cursor.shard(), reading.source().shards()))
              .setCutPage(
                  CutPageRequest.newBuilder()
                      .setCut(reading.cut())
                      .setToken(cursor.token())
                      .setBytes(PAGES_BYTES / cursors.size()));
      Permit permit = rpc.memory().permit(Memory.Use.PAGING);
      permits.add(permit);
      pages.add(
          rpc.ask(reading.source().seat(), request)
              .then(answer -> sieve.sift(ifRoom(answer.getCutPage(), cursor, permit)))
              .map(page -> page.getNext() == 0 && hasLosses ? onToEntries(page) : page));
    }
    Async<List<CutPage>> all = Async.all(pages);
    all.always(() -> permits.forEach(Permit::close));
    return all;
  }

  private static CutPage onToEntries(CutPage page) {
    return page.toBuilder().setNext(FIRST_ENTRIES).build();
  }

  /**
   * A name that never left a lost home is known only to the directory. That needs no cut, since no
   * name has begun at such a home since the loss.
   */
  private Async<CutPage> entries(Reading reading, int table, Cursor cursor) {
    Source source = reading.source();
    long hash = Source.hashIn(cursor.shard(), source.shards());
    var request =
        PageRequest.newBuilder()
            .setHash(hash)
            .setEndHash(Pages.HASH_END)
            .setCursor(~cursor.token())
            .setLostOfTable(table);
    return rpc.ask(
            source.seat(), ClusterRequest.newBuilder().setTable(ShardId.DIRECTORY).setPage(request))
        .then(
            answer ->
                configView.control().catchUpWithGroup(answer.getVersion()).map(caughtUp -> answer))
        .map(
            answer -> {
              requireNoneRemoved(reading, answer.getPage());
              long next = answer.getPage().getCursor();
              CutPage.Builder page = CutPage.newBuilder().setNext(next == 0 ? 0 : ~next);
              answer.getPage().getListedList().stream()
                  .filter(PageAnswer.Listed::hasHead)
                  .forEach(listed -> page.addAbsencesBuilder().setId(listed.getId()));
              return page.build();
            });
  }

  /** Entries go only when they are given up, or when clusters come or go and they change hands. */
  private void requireNoneRemoved(Reading reading, PageAnswer page) {
    if (configView.group().configuration().getEra() != reading.era()) {
      throw Cut.givenUpSince();
    }
    var atCut = new HashMap<Integer, Integer>();
    reading.holders().forEach(holder -> atCut.putIfAbsent(holder.seat(), holder.member()));
    Set<Integer> joined = configView.joined().stream().map(Seat::getId).collect(toSet());
    Set<Integer> read = Set.copyOf(atCut.values());
    long lastChangeBeforeCut =
        atCut.keySet().stream()
            .map(configView::seat)
            .mapToLong(
                seat ->
                    read.contains(seat.getId())
                        ? seat.getJoinedVersion()
                        : seat.getRemovedVersion())
            .max()
            .orElse(0);
    if (page.hasWholeSince() && page.getWholeSince() <= lastChangeBeforeCut) {
      return;
    }
    if (!joined.containsAll(read)
        || !configView.chains(ShardId.DIRECTORY).stream()
            .map(ConfigView::current)
            .allMatch(list -> displacesNoneOf(read, list))) {
      throw Cut.broken(
          "clusters have come or gone since the cut, so lost names could be missed; run this again");
    }
  }

  /** A cluster that stays joined loses its place only to one that is added. */
  private boolean displacesNoneOf(Set<Integer> seats, KeeperList list) {
    Set<Long> read = clustersOf(seats);
    Set<Long> keepers = clustersOf(list.getMembersList());
    return read.containsAll(keepers) || (Places.isInPlace(list) && keepers.containsAll(read));
  }

  /** One that has given up only some of the directory keeps that under another seat. */
  private Set<Long> clustersOf(Collection<Integer> seats) {
    return seats.stream().map(seat -> configView.seat(seat).getClusterId()).collect(toSet());
  }

  /** In place of a page that there is no room for, an empty one that has it asked for again. */
  private static CutPage ifRoom(CutPage page, Cursor cursor, Permit permit) {
    try {
      return permit.keep(page);
    } catch (Refusal noRoom) {
      // Zero would end the shard. Any token that its primary does not know begins it as well.
      return CutPage.newBuilder().setNext(Math.max(1, cursor.token())).build();
    }
  }

  /** A cut that hosts have not heard of for half a minute gives way to another. */
  public Async<Done> keep(long cut, List<Source> sources) {
    return tell(Muster.Step.KEEP, cut, sources);
  }

  public Async<Done> end(long cut, List<Source> sources) {
    return tell(Muster.Step.END, cut, sources);
  }

  private Async<Done> tell(Muster.Step step, long cut, List<Source> sources) {
    List<Seat> seats = sources.stream().map(source -> configView.seat(source.seat())).toList();
    return musters.askAll(seats, step(step, cut, configView.version()).build()).map(_ -> Done.DONE);
  }

  /** Also a rehearsal: if the round is too slow now, answers would pause in vain. */
  private Async<List<Musters.Present>> prepare(List<Seat> seats, long id, long version) {
    long began = ports.scheduler().nowNanos();
    var prepared = new ArrayList<Async<Musters.Present>>();
    for (Seat seat : seats) {
      prepared.add(
          musters
              .ask(seat, step(Muster.Step.PREPARE, id, version).build())
              .map(
                  present -> {
                    Duration took = Duration.ofNanos(ports.scheduler().nowNanos() - began);
                    if (took.toNanos() > Cut.PAUSE_NANOS) {
                      throw new Refusal(
                          ErrorCode.CHANGE_PENDING,
                          "waiting for the hosts of cluster %s to answer within the half second that writes may pause; they took %d ms"
                              .formatted(seat.getCluster(), took.toMillis()));
                    }
                    return present;
                  }));
    }
    return Async.all(prepared);
  }

  private Async<List<Musters.Present>> markAndResume(
      List<Musters.Present> prepared, long id, long version) {
    return askAgain(prepared, Muster.Step.MARK, id, version)
        .then(marked -> askAgain(marked, Muster.Step.RESUME, id, version));
  }

  private Async<List<Musters.Present>> askAgain(
      List<Musters.Present> clusters, Muster.Step step, long id, long version) {
    var asked = new ArrayList<Async<Musters.Present>>();
    for (Musters.Present cluster : clusters) {
      Muster next = step(step, id, version).addAllMarks(cluster.answer().getMarksList()).build();
      asked.add(musters.ask(cluster.seat(), cluster.contact(), next));
    }
    return Async.all(asked);
  }

  private static Taken taken(
      long id,
      Configuration configuration,
      Map<String, List<Holder>> holders,
      List<Musters.Present> resumed,
      List<LostIds> lostIds) {
    return new Taken(
        id,
        configuration,
        resumed.stream().map(Musters.Present::source).toList(),
        holders,
        resumed.stream().mapToInt(each -> each.answer().getPausedMs()).max().orElse(0),
        lostIds);
  }

  private static Muster.Builder step(Muster.Step step, long id, long version) {
    return Muster.newBuilder().setStep(step).setCut(id).setVersion(version);
  }
}
