package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.KeyBatch;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.DirectoryEntryOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * What one shard keeps of a slot. A name's entry is its <b>row</b>, a record of its own that takes
 * every vote and hint, together with what its {@linkplain PageTree page} has. Pages have only
 * decisions, so either may come first, and twice.
 */
record Entries(ConfigView configView, PageTree pages) {
  /** Before 0.3, a keeper that was given a decision stored it as a vote with this bit. */
  private static final long CARRIED = 1L << 31;

  /** Marks rise only within an era, as a loss can make an id forget its last. */
  private static final Comparator<DirectoryEntryOrBuilder> ERASURES =
      Comparator.comparingInt(DirectoryEntryOrBuilder::getErasedEra)
          .thenComparingLong(DirectoryEntryOrBuilder::getErasedMs);

  Entries(ConfigView configView, ServedShard served, int slot, int list) {
    this(configView, new PageTree(served, slot, list));
  }

  static boolean isChosen(DirectoryEntry entry) {
    return entry.getDecided() || (entry.getBallot() & CARRIED) != 0;
  }

  static DirectoryEntry decision(DirectoryEntry chosen) {
    return chosen.toBuilder()
        .clearPromised()
        .clearBallot()
        .clearOldestList()
        .setDecided(true)
        .build();
  }

  /** Copies the other's hint, and its mark of erasure, where they are the later. */
  static DirectoryEntry.Builder raiseHint(DirectoryEntry.Builder entry, DirectoryEntry other) {
    if (ERASURES.compare(other, entry) > 0) {
      entry.setErasedEra(other.getErasedEra()).setErasedMs(other.getErasedMs());
    }
    return other.getHintGeneration() > entry.getHintGeneration()
        ? entry.setHintSeat(other.getHintSeat()).setHintGeneration(other.getHintGeneration())
        : entry;
  }

  /** The entry as it counts under this configuration: only its hint outlives a write-off. */
  static DirectoryEntry inForce(ConfigView configView, String name, DirectoryEntry entry) {
    return countedSince(configView.losses().entrySince(name), entry);
  }

  static DirectoryEntry countedSince(long since, DirectoryEntry entry) {
    return entry.getSince() >= since
        ? entry
        : raiseHint(DirectoryEntry.newBuilder().setSince(since), entry).build();
  }

  /** A page's value for a decision. */
  static DirectoryEntry unpack(ByteString value) {
    return ServedShard.parse(value, DirectoryEntry.getDefaultInstance()).toBuilder()
        .setDecided(true)
        .build();
  }

  private static ByteString pack(DirectoryEntry decision) {
    return decision.toBuilder().clearDecided().build().toByteString();
  }

  /** What an entry and a packed decision know together. */
  private static DirectoryEntry together(DirectoryEntry entry, DirectoryEntry packed) {
    boolean isOvertaken =
        packed.getSince() == entry.getSince()
            ? !entry.getDecided()
            : packed.getSince() > entry.getSince();
    return isOvertaken
        ? raiseHint(packed.toBuilder(), entry).build()
        : raiseHint(entry.toBuilder(), packed).build();
  }

  ByteString rowOf(String name) {
    return new Key(Key.Kind.DIRECTORY, pages.slot(), pages.list(), name).bytes();
  }

  /** Throws if its row or its page is damaged, since a blank would let the name be decided anew. */
  DirectoryEntry read(String name) {
    DirectoryEntry row = pages.served().read(rowOf(name), DirectoryEntry.getDefaultInstance());
    ByteString packed = pages.get(ByteString.copyFromUtf8(name));
    return inForce(configView, name, packed == null ? row : together(row, unpack(packed)));
  }

  Async<?> fetch(Collection<String> names) {
    return pages.fetch(names.stream().map(ByteString::copyFromUtf8).toList());
  }

  /** Stores decisions straight in their pages, unless the check then refuses. */
  Async<Done> learn(Map<String, DirectoryEntry> decisions, Runnable check) {
    NavigableMap<ByteString, ByteString> packed = PackedNames.newMap();
    decisions.forEach((name, entry) -> packed.put(ByteString.copyFromUtf8(name), pack(entry)));
    return learn(PackedNames.of(packed), check);
  }

  /** The same, for decisions as another keeper's pages have them. */
  Async<Done> learn(PackedNames decisions, Runnable check) {
    return pages.change(
        decisions,
        locks -> {
          check.run();
          return add(locks, decisions, List.of());
        });
  }

  /** Moves those of the rows into their pages that are decided and not in use, and counts them. */
  Async<Integer> fold(List<String> names) {
    NavigableMap<ByteString, ByteString> bare = PackedNames.newMap();
    names.forEach(name -> bare.put(ByteString.copyFromUtf8(name), ByteString.EMPTY));
    return pages.change(
        PackedNames.of(bare),
        locks -> {
          NavigableMap<ByteString, ByteString> packed = PackedNames.newMap();
          var removals = new ArrayList<Change.Single>();
          for (String name : names) {
            DirectoryEntry entry = locks.take(rowOf(name)) ? read(name) : null;
            if (entry != null && isChosen(entry)) {
              packed.put(ByteString.copyFromUtf8(name), pack(decision(entry)));
              removals.add(new Change.Remove(rowOf(name)));
            }
          }
          return add(locks, PackedNames.of(packed), removals).map(_ -> removals.size());
        });
  }

  private Async<Done> add(KeyBatch locks, PackedNames packed, List<Change.Single> removals) {
    return pages.add(
        locks,
        packed,
        (had, next) -> had.equals(next) ? had : pack(together(unpack(next), unpack(had))),
        removals);
  }
}
