package io.tenure.core.directory;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.record.KeyBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.work.Permit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One slot's packed names in one shard: a B-tree of two levels. The <b>index</b> gives the first
 * name of each <b>page</b>, and both are ordinary records. See journal/directory-pages.md.
 *
 * <p>A batch may commit only in part, so it writes new pages, then the index, then the pages that
 * gave names up. Every name can be read after any prefix of that. A damaged record refuses its
 * whole range; a missing one is empty, as it was never written or the shard was given up.
 */
record PageTree(ServedShard served, int slot, int list) {
  /** One read of a disk's block, and few enough names to search in a few microseconds. */
  private static final int PAGE_BYTES = 4_000;

  /** The index's id, and the start of a page's. A name starts with its table's number. */
  private static final String INDEX = "#";

  private static final PackedNames ONE_PAGE = PackedNames.of(onePage());

  /**
   * A page, as a walk meets it.
   *
   * @param end where the next begins; null for the last
   */
  record Page(ByteString key, PackedNames names, @Nullable ByteString end) {}

  static boolean owns(Key key) {
    return key.id().startsWith(INDEX);
  }

  private static NavigableMap<ByteString, ByteString> onePage() {
    NavigableMap<ByteString, ByteString> index = PackedNames.newMap();
    index.put(ByteString.EMPTY, ByteString.copyFromUtf8("0"));
    return index;
  }

  @Nullable ByteString get(ByteString name) {
    return read(keyOfPage(index(), name)).get(name);
  }

  Page pageWith(ByteString name) {
    PackedNames index = index();
    ByteString key = keyOfPage(index, name);
    return new Page(key, read(key), index.unpack().higherKey(name));
  }

  /** Completes once reading these names is unlikely to hold the thread up. */
  Async<?> fetch(Collection<ByteString> names) {
    return fetchPages(index -> names.stream().map(name -> keyOfPage(index, name)).distinct());
  }

  /** Runs work that may {@link #add} these names, while no other does. */
  <T> Async<T> change(PackedNames names, Function<KeyBatch, Async<T>> work) {
    return served.withKeyLock(
        key(""),
        () ->
            fetchPages(index -> keysOfPages(index.unpack(), names))
                .then(_ -> served.withFreeKeys(work)));
  }

  private Async<?> fetchPages(Function<PackedNames, Stream<ByteString>> keysByIndex) {
    return served
        .primary()
        .fetch(key(""))
        .then(_ -> Async.all(keysByIndex.apply(index()).map(served.primary()::fetch).toList()));
  }

  private Stream<ByteString> keysOfPages(
      NavigableMap<ByteString, ByteString> index, PackedNames names) {
    return names.cutAt(index.navigableKeySet()).keySet().stream()
        .map(start -> key(requireNonNull(index.get(start)).toStringUtf8()));
  }

  /**
   * Commits the names, and after them the other changes.
   *
   * @param merge is given the value that a name had, and its new one
   */
  Async<Done> add(
      KeyBatch locks,
      PackedNames names,
      BinaryOperator<ByteString> merge,
      List<Change.Single> afterwards) {
    NavigableMap<ByteString, ByteString> index = index().unpack();
    var changes = new ArrayList<Change.Single>();
    var rewritten = new ArrayList<Change.Single>();
    NavigableSet<ByteString> starts = index.navigableKeySet();
    for (Map.Entry<ByteString, PackedNames> part : names.cutAt(starts).entrySet()) {
      ByteString start = part.getKey();
      ByteString key = take(locks, requireNonNull(index.get(start)));
      PackedNames before = read(key);
      // A split that was cut short leaves names behind, which a later page has too.
      PackedNames page =
          before.cutAt(starts).getOrDefault(start, PackedNames.NONE).with(part.getValue(), merge);
      PackedNames after =
          page.bytes().size() > PAGE_BYTES ? splitOff(page, index, locks, changes) : page;
      if (!after.equals(before)) {
        rewritten.add(write(key, after));
      }
    }
    if (!changes.isEmpty()) {
      changes.add(write(key(""), PackedNames.of(index)));
    }
    changes.addAll(rewritten);
    changes.addAll(afterwards);
    return changes.isEmpty()
        ? served.confirm()
        : served.primary().commit(new Change.Batch(changes));
  }

  /** Moves all but the page's first part into new pages, and gives that part. */
  private PackedNames splitOff(
      PackedNames page,
      NavigableMap<ByteString, ByteString> index,
      KeyBatch locks,
      List<Change.Single> changes) {
    for (ByteString start : page.startsOfParts(Math.ceilDiv(page.bytes().size(), PAGE_BYTES))) {
      index.put(start, ByteString.copyFromUtf8(Integer.toString(index.size())));
    }
    NavigableMap<ByteString, PackedNames> parts = page.cutAt(index.navigableKeySet());
    PackedNames first = parts.pollFirstEntry().getValue();
    parts.forEach(
        (start, moved) -> changes.add(write(take(locks, requireNonNull(index.get(start))), moved)));
    return first;
  }

  /** Only the removal of a slot that this cluster has left can be using the key. */
  private ByteString take(KeyBatch locks, ByteString number) {
    ByteString key = key(number.toStringUtf8());
    if (!locks.take(key)) {
      throw Refusals.superseded();
    }
    return key;
  }

  private static Change.Single write(ByteString key, PackedNames names) {
    return new Change.Preserve(key, ByteString.EMPTY, names.bytes());
  }

  private PackedNames index() {
    PackedNames index = read(key(""));
    return index.bytes().isEmpty() ? ONE_PAGE : index;
  }

  private PackedNames read(ByteString key) {
    return new PackedNames(served.primary().body(key, Permit.WITHIN_STEP));
  }

  private ByteString keyOfPage(PackedNames index, ByteString name) {
    return key(requireNonNull(index.floor(name)).toStringUtf8());
  }

  private ByteString key(String number) {
    return new Key(Key.Kind.DIRECTORY, slot, list, INDEX + number).bytes();
  }
}
