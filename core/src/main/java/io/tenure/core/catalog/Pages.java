package io.tenure.core.catalog;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Desks;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Primary;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PageAnswer;
import io.tenure.core.wire.PageRequest;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lists what one cluster has of a class, a page at a time. An object that lives here is listed
 * whole. One that has left, or awaits handover, is listed by name, so that a reader of all clusters
 * misses none that moves meanwhile.
 */
public final class Pages {
  public static final long HASH_END = 1L << 32;

  private static final int KEYS_PER_PAGE = 256;
  private static final int KEYS_PER_STEP = 8;
  private static final int BYTES_PER_PAGE = 1 << 20;
  private static final int MAX_CURSORS = 256;

  private final Ports ports;
  private final Atlas atlas;
  private final Desks desks;
  private final Courier courier;
  private final LinkedHashMap<Long, Cursor> cursors = new LinkedHashMap<>();

  /** A scan under way, with the keys that it has met but not yet listed. */
  private record Cursor(Desk desk, Primary.Scan scan, List<ByteString> met) {}

  /** A cluster to read. */
  public record Source(int seat, String cluster) {}

  /**
   * Whom to read for a whole listing.
   *
   * @param stamp changes when records may have been cleared from a source, so that what was read
   *     under another stamp must be read again
   */
  public record Sources(String stamp, int shards, List<Source> objects, List<Source> directory) {}

  /** One page. The next begins at the same hash with the cursor, or else at {@code nextHash}. */
  public record Page(List<ObjectInfo> objects, String cursor, long nextHash) {}

  public Pages(Ports ports, Atlas atlas, Desks desks, Courier courier) {
    this.ports = ports;
    this.atlas = atlas;
    this.desks = desks;
    this.courier = courier;
    courier.serve(Errand.KindCase.PAGE, this::answer);
  }

  public Sources sources(String className) {
    int table = atlas.objectClass(className).getTable();
    List<ListChain> chains = atlas.chains(table);
    var objects = new LinkedHashMap<Integer, Source>();
    int unfinished = 0;
    for (ListChain chain : chains) {
      objects.computeIfAbsent(Atlas.holder(Atlas.current(chain)), this::source);
      for (KeeperList list : atlas.unfinished(chain)) {
        unfinished++;
        int holder = Atlas.holder(list);
        boolean byStandbys = list.getMembersCount() > 1 && courier.seemsDark(holder);
        if (!list.getAbandoned()) {
          (byStandbys ? Atlas.standbys(list) : List.of(holder))
              .forEach(member -> objects.computeIfAbsent(member, this::source));
        }
      }
    }
    List<Source> directory =
        atlas.chains(ShardId.DIRECTORY).stream()
            .flatMap(c -> Stream.concat(Stream.of(Atlas.current(c)), atlas.unfinished(c).stream()))
            .flatMap(list -> list.getMembersList().stream())
            .distinct()
            .map(this::source)
            .toList();
    return new Sources(
        atlas.version() + "." + unfinished,
        desks.shardCount(),
        List.copyOf(objects.values()),
        directory);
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
    int table = atlas.objectClass(className).getTable();
    String cluster = atlas.seat(seat).getCluster();
    return courier
        .ask(
            seat,
            Errand.newBuilder().setTable(directory ? ShardId.DIRECTORY : table).setPage(request))
        .map(
            answer ->
                new Page(
                    answer.getPage().getListedList().stream()
                        .filter(listed -> listed.getTable() == table)
                        .map(listed -> describe(listed, cluster, request.getStates()))
                        .toList(),
                    Long.toString(answer.getPage().getCursor()),
                    answer.getPage().getNextHash()));
  }

  private Source source(int seat) {
    return new Source(seat, atlas.seat(seat).getCluster());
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

  private Async<ErrandAnswer> answer(Desk desk, Errand errand) {
    PageRequest request = errand.getPage();
    Cursor cursor =
        request.getCursor() == 0
            ? new Cursor(desk, desk.primary().scan(), new ArrayList<>())
            : cursors.remove(request.getCursor());
    if (cursor == null || cursor.desk() != desk) {
      throw Refusals.unavailable("the listing of this shard was interrupted; begin it again");
    }
    int shards = desks.shardCount();
    var page = PageAnswer.newBuilder().setNextHash(Math.ceilDiv((desk.index() + 1L) << 32, shards));
    if (fill(page, cursor, request)) {
      page.setCursor(ports.random().nextLong(1, Long.MAX_VALUE));
      cursors.put(page.getCursor(), cursor);
      if (cursors.size() > MAX_CURSORS) {
        cursors.pollFirstEntry();
      }
    }
    return desk.confirm().map(confirmed -> ErrandAnswer.newBuilder().setPage(page).build());
  }

  /** True if the shard has more. */
  private boolean fill(PageAnswer.Builder page, Cursor cursor, PageRequest request) {
    int bytes = 0;
    for (int keys = 0; keys < KEYS_PER_PAGE && bytes < BYTES_PER_PAGE; keys++) {
      if (cursor.met().isEmpty() && !cursor.met().addAll(cursor.scan().next(KEYS_PER_STEP))) {
        return false;
      }
      Key key = Key.parse(cursor.met().removeLast());
      long hash = Ids.hash(key.id());
      var listed = PageAnswer.Listed.newBuilder().setTable(cursor.desk().table()).setId(key.id());
      if (hash >= request.getHash()
          && hash < request.getEndHash()
          && list(listed, cursor.desk(), key, request.getStates())) {
        page.addListed(listed);
        bytes += listed.getState().size();
      }
    }
    return true;
  }

  /** Fills in what this record says of its name; false if it says nothing of use. */
  private boolean list(PageAnswer.Listed.Builder listed, Desk desk, Key key, boolean states) {
    if (key.kind() == Key.Kind.MARK) {
      return false;
    }
    if (key.kind() == Key.Kind.DIRECTORY) {
      DirectoryEntry entry = desk.read(key.bytes(), DirectoryEntry.getDefaultInstance());
      int seat = entry.getHintSeat() != 0 ? entry.getHintSeat() : entry.getFirstHome();
      listed.setTable(Directory.tableOf(key.id())).setId(Directory.idOf(key.id()));
      return seat != 0 && atlas.seat(seat).getRemovedVersion() != 0;
    }
    ListChain chain = atlas.chain(desk.table(), key.subject());
    if (key.kind() == Key.Kind.COPY) {
      return atlas.unfinished(chain).stream().anyMatch(list -> list.getIndex() == key.list());
    }
    Head head = desk.read(key.bytes(), Head.getDefaultInstance());
    boolean current = key.list() == Atlas.current(chain).getHolderSince();
    if (current && head.getKind() != Head.Kind.MOVED && !head.getUnconfirmed()) {
      listed.setHead(head).setState(states ? desk.primary().body(key.bytes()) : ByteString.EMPTY);
    }
    return head.getKind() != Head.Kind.NONE;
  }
}
