package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Places;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Meets every entry that a shard of the directory has throughout, at least once. The store's scan
 * alone would miss a name that is folded, or whose page is split, meanwhile. Names move only from
 * rows to pages, and to later pages, so this takes the rows first and then the pages in order.
 */
public final class EntryScan implements Store.Keys {
  /** What passing on a byte of a page costs, as so many bytes of state. */
  private static final int COST_OF_PACKED = 8;

  private final ServedShard served;
  private final LinkedHashSet<PageTree> trees = new LinkedHashSet<>();
  private Store.@Nullable Keys rows;
  private ByteString from = ByteString.EMPTY;
  private @Nullable Async<Done> fetched;

  private EntryScan(ConfigView configView, ServedShard served) {
    this.served = served;
    rows = served.primary().scan();
    for (ListChain slot : configView.chains(ShardId.DIRECTORY)) {
      for (KeeperList list : slot.getListsList()) {
        trees.add(new PageTree(served, slot.getSubject(), Places.keyIndex(list)));
      }
    }
  }

  /** For a class's shard, the store's own scan. */
  public static Store.Keys of(ConfigView configView, ServedShard served) {
    return served.table() == ShardId.DIRECTORY
        ? new EntryScan(configView, served)
        : served.primary().scan();
  }

  /** By name, the entries in a row or a page that such a scan has met. */
  public static Map<String, DirectoryEntry> entriesIn(Scanned record) {
    if (!PageTree.owns(record.key())) {
      return Map.of(record.key().id(), record.head(DirectoryEntry.getDefaultInstance()));
    }
    var entries = new LinkedHashMap<String, DirectoryEntry>();
    new PackedNames(record.front().head())
        .unpack()
        .forEach((name, value) -> entries.put(name.toStringUtf8(), Entries.unpack(value)));
    return entries;
  }

  @Override
  public Async<Done> fetch() {
    if (rows != null || trees.isEmpty()) {
      return rows != null ? rows.fetch() : Async.DONE;
    }
    if (fetched == null) {
      fetched =
          Async.attempt(() -> trees.getFirst().fetch(List.of(from)).map(_ -> Done.DONE))
              .orElse(Done.DONE);
    }
    return fetched;
  }

  /** A page's stored head is empty, so it has no entries until the walk gives its names as one. */
  @Override
  public List<Store.Front> fronts(int limit) {
    List<Store.Front> fronts = rows == null ? List.of() : rows.fronts(limit);
    for (Store.Front front : fronts) {
      Key key = Key.parse(front.key());
      if (PageTree.owns(key)) {
        trees.add(new PageTree(served, key.subject(), key.list()));
      }
    }
    return fronts.isEmpty() ? nextPage() : fronts;
  }

  private List<Store.Front> nextPage() {
    rows = null;
    fetched = null;
    while (!trees.isEmpty()) {
      PageTree.Page page = trees.getFirst().pageWith(from);
      from = page.end() == null ? ByteString.EMPTY : page.end();
      if (page.end() == null) {
        trees.removeFirst();
      }
      ByteString names = page.names().bytes();
      if (!names.isEmpty()) {
        return List.of(new Store.Front(page.key(), names, COST_OF_PACKED * names.size()));
      }
    }
    return List.of();
  }
}
