package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.directory.Directory;
import io.tenure.core.directory.EntryScan;
import io.tenure.core.directory.Keeping;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PageAnswer;
import io.tenure.core.wire.PageRequest;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists what one cluster has of a class, a page at a time. An object that lives here is listed
 * whole. One that has left, or awaits handover, is listed by name, so that a reader of all clusters
 * misses none that moves meanwhile.
 */
public final class Pages {
  public static final long HASH_END = 1L << 32;

  /** A page may span so many shards, or a small class would take a round trip for each. */
  public static final int MOST_SHARDS_AT_ONCE = 32;

  private static final int KEYS_PER_PAGE = 256;
  private static final int KEYS_PER_STEP = 8;

  /** So many names of the directory's pages take about as long to list as one record. */
  private static final int PACKED_PER_KEY = 4;

  private static final int BYTES_PER_PAGE = 1 << 20;
  private static final int MAX_CURSORS = 256;

  /** Stands for a later part that there was no room for, and so ends the page before it. */
  private static final Page UNFINISHED = new Page(List.of(), "1", 0, 0);

  private final Ports ports;
  private final ConfigView configView;
  private final ServedShards servedShards;
  private final ClusterRpc rpc;
  private final LinkedHashMap<Long, Cursor> cursors = new LinkedHashMap<>();

  /** A scan under way, with the keys that it has met but not yet listed. */
  private record Cursor(ServedShard served, Store.Keys scan, List<Store.Front> met) {
    Async<?> fetchStates() {
      return Async.all(met.stream().map(front -> served.primary().fetch(front.key())).toList());
    }
  }

  /** A cluster to read. */
  public record Source(int seat, String cluster) {}

  /**
   * Whom to read for a whole listing.
   *
   * @param stamp the version, and the number of lists being handed over. What was read under
   *     another stamp must be read again
   * @param needed who must answer for a list of stranded names; null from a host before 0.3.1
   */
  public record Sources(
      String stamp,
      int shards,
      List<Source> objects,
      List<Source> directory,
      @Nullable List<Quorum> needed) {
    public boolean handingOver() {
      return !stamp.endsWith(".0");
    }

    public boolean isBefore(long version) {
      return Long.parseLong(stamp.substring(0, stamp.indexOf('.'))) < version;
    }
  }

  /** Any {@code count} of these seats together know all that a list knows. */
  public record Quorum(List<Integer> seats, int count) {
    public boolean holdsWithout(List<Integer> silent) {
      return seats.stream().filter(seat -> !silent.contains(seat)).count() >= count;
    }
  }

  /**
   * One page. The next begins at the same hash with the cursor, or else at {@code nextHash}.
   *
   * @param version no host that had a part in it knew of a later one
   */
  public record Page(List<ObjectInfo> objects, String cursor, long nextHash, long version) {}

  public Pages(Ports ports, ConfigView configView, ServedShards servedShards, ClusterRpc rpc) {
    this.ports = ports;
    this.configView = configView;
    this.servedShards = servedShards;
    this.rpc = rpc;
    rpc.serve(ClusterRequest.KindCase.PAGE, this::answer);
  }

  public Sources sources(String className) {
    configView.requireNoRewriting();
    return sourcesOfErasures(className);
  }

  /** A restore leaves marks of erasure as they are, so those can be read meanwhile. */
  public Sources sourcesOfErasures(String className) {
    int table = configView.objectClass(className).getTable();
    List<ListChain> chains = configView.chains(table);
    var objects = new LinkedHashMap<Integer, Source>();
    Gone gone = configView.losses().gone();
    int unfinished = 0;
    for (ListChain chain : chains) {
      objects.computeIfAbsent(ConfigView.holder(ConfigView.current(chain)), this::source);
      for (KeeperList list : configView.unfinished(chain)) {
        if (!list.getAbandoned()) {
          unfinished++;
          knowing(table, list).forEach(member -> objects.computeIfAbsent(member, this::source));
        }
      }
    }
    List<Source> directory =
        directoryLists()
            .flatMap(list -> list.getMembersList().stream())
            .distinct()
            .filter(member -> !gone.isAbandoned(member))
            .map(this::source)
            .toList();
    return new Sources(
        configView.version() + "." + unfinished,
        servedShards.shardCount(),
        List.copyOf(objects.values()),
        directory,
        needed(chains));
  }

  /** The members that together have every name of a superseded list. */
  private List<Integer> knowing(int table, KeeperList list) {
    Gone gone = configView.losses().gone();
    int holder = ConfigView.holder(list);
    List<Integer> standbys = ConfigView.standbys(list);
    boolean standbysSuffice =
        !standbys.isEmpty() && standbys.stream().allMatch(each -> gone.isSound(each, table));
    if (gone.isSound(holder, table)) {
      return standbysSuffice && rpc.seemsDark(holder) ? standbys : List.of(holder);
    }
    return standbysSuffice
        ? standbys
        : list.getMembersList().stream().filter(each -> !gone.isAbandoned(each)).toList();
  }

  /**
   * Each joined cluster, enough of each directory list to meet every majority of it, and each
   * holder of names that the directory may have lost.
   */
  private List<Quorum> needed(List<ListChain> chains) {
    var needed = new LinkedHashSet<Quorum>();
    configView.joined().forEach(seat -> needed.add(new Quorum(List.of(seat.getId()), 1)));
    Gone gone = configView.losses().gone();
    for (KeeperList list : directoryLists().toList()) {
      List<Integer> left =
          list.getMembersList().stream().filter(member -> !gone.isAbandoned(member)).toList();
      needed.add(new Quorum(left, Math.min(left.size(), (list.getMembersCount() + 1) / 2)));
    }
    long lostIn = configView.losses().anyEntryLostIn();
    for (ListChain chain : chains) {
      if (!isInDirectory(chain, lostIn)) {
        configView.unfinished(chain).stream()
            .filter(list -> !list.getAbandoned())
            .forEach(list -> needed.add(new Quorum(List.of(ConfigView.holder(list)), 1)));
      }
    }
    return List.copyOf(needed);
  }

  /** The handover that follows a rebuild enters each of the seat's names again. */
  private boolean isInDirectory(ListChain chain, long lostIn) {
    int seat = chain.getSubject();
    return configView.seat(seat).getJoinedVersion() >= lostIn
        || Rebuilds.along(configView.group().configuration(), chain).stream()
            .filter(rebuild -> rebuild.getVersion() >= lostIn)
            .anyMatch(
                rebuild ->
                    configView.unfinished(chain).stream()
                        .map(list -> configView.seat(ConfigView.holder(list)))
                        .allMatch(holder -> holder.getJoinedVersion() >= rebuild.getVersion()));
  }

  private Stream<KeeperList> directoryLists() {
    return configView.chains(ShardId.DIRECTORY).stream()
        .flatMap(
            c ->
                Stream.concat(Stream.of(ConfigView.current(c)), configView.unfinished(c).stream()));
  }

  /**
   * Reads a page from a seat's cluster.
   *
   * @param directory list the directory's names that lead to a retired seat, not the records
   */
  public Async<Page> read(String className, int seat, boolean directory, PageRequest request) {
    if (request.getHash() < 0 || request.getHash() >= HASH_END) {
      throw new Refusal(ErrorCode.INVALID, "a hash is at least 0 and below " + HASH_END);
    }
    int table = configView.objectClass(className).getTable();
    int asked = directory ? ShardId.DIRECTORY : table;
    var parts = new ArrayList<Async<Page>>();
    var permits = new ArrayList<Permit>();
    long hash = request.getHash();
    do {
      long end = Math.min(request.getEndHash(), endOfShardAt(hash));
      // Only the first part is needed, so the others must not take its room.
      Permit permit =
          rpc.memory().permit(parts.isEmpty() ? Memory.Use.ARRIVING : Memory.Use.PAGING);
      permits.add(permit);
      Async<Page> part =
          readPart(table, seat, asked, request.toBuilder().setHash(hash).setEndHash(end), permit);
      parts.add(parts.isEmpty() ? part : part.recover(Pages::leaveForLater));
      hash = end;
    } while (hash < Math.min(request.getEndHash(), HASH_END)
        && parts.size() < MOST_SHARDS_AT_ONCE
        && request.getCursor() == 0);
    Async<List<Page>> gathered = Async.all(parts);
    gathered.always(() -> permits.forEach(Permit::close));
    return gathered.map(all -> join(all, request.getHash()));
  }

  private static Async<Page> leaveForLater(Refusal refusal) {
    return refusal.code() == ErrorCode.OVERLOADED ? Async.of(UNFINISHED) : Async.refused(refusal);
  }

  private long endOfShardAt(long hash) {
    return servedShards.firstHash(Ids.shard(hash, servedShards.shardCount()) + 1);
  }

  private Async<Page> readPart(
      int table, int seat, int asked, PageRequest.Builder request, Permit permit) {
    String cluster = configView.seat(seat).getCluster();
    return rpc.ask(seat, ClusterRequest.newBuilder().setTable(asked).setPage(request))
        .map(permit::keep)
        // Then the next stamp from this host tells the reader of any change that the page shows.
        .then(
            answer ->
                configView.control().catchUpWithGroup(answer.getVersion()).map(caughtUp -> answer))
        .map(
            answer ->
                new Page(
                    answer.getPage().getListedList().stream()
                        .filter(listed -> listed.getTable() == table)
                        .map(listed -> describe(listed, cluster, request.getStates()))
                        .toList(),
                    Long.toString(answer.getPage().getCursor()),
                    Math.min(answer.getPage().getNextHash(), request.getEndHash()),
                    configView.version()));
  }

  /** The first part, and as many of the next as are whole and follow on without a gap. */
  private Page join(List<Page> parts, long from) {
    var objects = new ArrayList<ObjectInfo>();
    long reached = from;
    for (Page part : parts) {
      if (!part.cursor().equals("0")) {
        return reached == from ? part : new Page(objects, "0", reached, configView.version());
      }
      objects.addAll(part.objects());
      long expected = endOfShardAt(reached);
      reached = part.nextHash();
      // The other cluster's shards may be smaller than this one's.
      if (reached < expected) {
        break;
      }
    }
    return new Page(objects, "0", reached, configView.version());
  }

  private Source source(int seat) {
    return new Source(seat, configView.seat(seat).getCluster());
  }

  private static ObjectInfo describe(PageAnswer.Listed listed, String cluster, boolean states) {
    return listed.hasHead()
        ? ObjectInfo.of(
            listed.getId(),
            cluster,
            listed.getHead(),
            null,
            states ? listed.getState() : null,
            null)
        : ObjectInfo.nameOnly(listed.getId());
  }

  /**
   * A listing that is refused halfway through a shard begins that again, so it has its own room.
   */
  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest remote) {
    Memory.Use use = remote.getPage().getCursor() == 0 ? Memory.Use.PAGING : Memory.Use.READING;
    return rpc.memory().withPermit(use, permit -> answer(served, remote, permit));
  }

  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest remote, Permit permit) {
    PageRequest request = remote.getPage();
    if (request.getTravellers()) {
      throw Refusals.unavailable("since 0.5.0 no host lists travellers; survey each name");
    }
    if (!request.getErasures()) {
      configView.requireNoRewriting();
    }
    Cursor cursor = cursors.remove(request.getCursor());
    if (cursor == null || cursor.served() != served) {
      // A backup repeats its last call, and does not mind being given a name twice.
      if (request.getCursor() != 0 && request.getLostOfTable() == 0) {
        throw Refusals.unavailable("the listing of this shard was interrupted; begin it again");
      }
      cursor = new Cursor(served, EntryScan.of(configView, served), new ArrayList<>());
    }
    var page = PageAnswer.newBuilder().setNextHash(servedShards.firstHash(served.index() + 1));
    Cursor reached = cursor;
    return fill(page, reached, request, permit, KEYS_PER_PAGE, BYTES_PER_PAGE)
        .then(hasMore -> answer(page, reached, request, hasMore));
  }

  private Async<ClusterAnswer> answer(
      PageAnswer.Builder page, Cursor cursor, PageRequest request, boolean hasMore) {
    ServedShard served = cursor.served();
    if (hasMore) {
      page.setCursor(ports.random().nextLong(1, Long.MAX_VALUE));
      cursors.put(page.getCursor(), cursor);
      if (cursors.size() > MAX_CURSORS) {
        cursors.pollFirstEntry();
      }
    }
    if (request.getLostOfTable() != 0) {
      page.setWholeSince(Keeping.wholeSince(configView, served));
    }
    return served
        .confirm()
        .map(
            confirmed ->
                ClusterAnswer.newBuilder().setPage(page).setVersion(configView.version()).build());
  }

  /** True if the shard has more. */
  private Async<Boolean> fill(
      PageAnswer.Builder page,
      Cursor cursor,
      PageRequest request,
      Permit permit,
      int keys,
      int bytes) {
    for (; keys > 0 && bytes > 0; keys--) {
      if (cursor.met().isEmpty()) {
        Async<?> fetched = cursor.scan().fetch();
        if (fetched.isDone()) {
          if (!cursor.met().addAll(cursor.scan().fronts(KEYS_PER_STEP))) {
            return Async.of(false);
          }
          fetched = request.getStates() ? cursor.fetchStates() : fetched;
        }
        if (!fetched.isDone()) {
          int keysLeft = keys;
          int bytesLeft = bytes;
          return fetched.then(_ -> fill(page, cursor, request, permit, keysLeft, bytesLeft));
        }
      }
      Scanned record = Scanned.of(cursor.met().removeLast());
      Key key = record.key();
      if (key.kind() == Key.Kind.DIRECTORY) {
        Map<String, DirectoryEntry> entries = EntryScan.entriesIn(record);
        entries.forEach((name, entry) -> listEntry(page, name, entry, request));
        keys -= entries.size() / PACKED_PER_KEY;
        continue;
      }
      var listed = PageAnswer.Listed.newBuilder().setTable(cursor.served().table()).setId(key.id());
      if (isInRange(key.id(), request) && list(listed, cursor.served(), key, request, permit)) {
        page.addListed(listed);
        bytes -= listed.getState().size();
      }
    }
    return Async.of(true);
  }

  private boolean list(
      PageAnswer.Listed.Builder listed,
      ServedShard served,
      Key key,
      PageRequest request,
      Permit permit) {
    if (request.getSetAside()) {
      return key.kind() == Key.Kind.HOME
          && configView.minted(key.id()).isPresent()
          && served.read(key.bytes(), Head.getDefaultInstance()).hasSetAside();
    }
    if (request.getErasures() && configView.group().configuration().hasRestore()) {
      return listIfMarked(listed, served, key);
    }
    return list(listed, served, key, request.getStates() ? permit : null);
  }

  private static boolean isInRange(String id, PageRequest request) {
    long hash = Ids.hash(id);
    return hash >= request.getHash() && hash < request.getEndHash();
  }

  /** Lists a name that leads to a retired seat, or if so asked, to one that may have lost it. */
  private void listEntry(
      PageAnswer.Builder page, String name, DirectoryEntry entry, PageRequest request) {
    if (!isInRange(name, request)) {
      return;
    }
    int table = Directory.tableOf(name);
    var listed = PageAnswer.Listed.newBuilder().setTable(table).setId(Directory.idOf(name));
    int first = entry.getFirstHome();
    int last = entry.getHintSeat() != 0 ? entry.getHintSeat() : first;
    if (request.getLostOfTable() == 0) {
      if (last != 0 && configView.seat(last).getRemovedVersion() != 0) {
        page.addListed(listed);
      }
    } else if (table == request.getLostOfTable()
        && first != 0
        && configView.losses().mayHaveTaken(table, first, listed.getId())) {
      page.addListed(listed.setHead(Head.getDefaultInstance()));
    }
  }

  /** Nothing moves during a restore, so a pointer need only show what it carries. */
  private static boolean listIfMarked(
      PageAnswer.Listed.Builder listed, ServedShard served, Key key) {
    if (key.kind() != Key.Kind.HOME) {
      return false;
    }
    Head head = Heads.meant(served.read(key.bytes(), Head.getDefaultInstance()));
    listed.setHead(head);
    return head.getKind() != Head.Kind.MOVED && Stamps.of(head).getErasedMs() > 0;
  }

  /**
   * Fills in what this record says of its name; false if it says nothing of use.
   *
   * @param states null if none are wanted
   */
  private boolean list(
      PageAnswer.Listed.Builder listed, ServedShard served, Key key, @Nullable Permit states) {
    if (key.kind() == Key.Kind.MARK
        || key.kind() == Key.Kind.BEFORE_IMAGE
        || key.kind() == Key.Kind.KEPT) {
      return false;
    }
    ListChain chain = configView.chain(served.table(), key.subject());
    if (key.kind() == Key.Kind.COPY) {
      return configView.unfinished(chain).stream().anyMatch(list -> list.getIndex() == key.list());
    }
    Head head = served.read(key.bytes(), Head.getDefaultInstance());
    boolean current = key.list() == ConfigView.current(chain).getHolderSince();
    if (current
        && head.getKind() != Head.Kind.MOVED
        && !head.getUnconfirmed()
        && head.getWrapping() != Head.Wrapping.PREPARED) {
      listed
          .setHead(head)
          .setState(states != null ? served.primary().body(key.bytes(), states) : ByteString.EMPTY);
    }
    return head.getKind() != Head.Kind.NONE;
  }
}
