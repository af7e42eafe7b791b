package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.FoldedChains;
import io.tenure.core.wire.ListChain;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the chains of one configuration. Those that are folded are spelled out only when asked for,
 * so that taking in a new version does not cost an old group a chain for each class and seat.
 */
public final class ChainIndex {
  private final Configuration configuration;
  private final Long2ObjectOpenHashMap<ListChain> chains = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<FoldedChains>> bySeat = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<List<ListChain>> byTable = new Int2ObjectOpenHashMap<>();

  public ChainIndex(Configuration configuration) {
    this.configuration = configuration;
    for (ListChain chain : configuration.getChainsList()) {
      chains.put(key(chain.getTable(), chain.getSubject()), chain);
    }
    for (FoldedChains folded : configuration.getFoldedList()) {
      bySeat.computeIfAbsent(folded.getSeat(), _ -> new ArrayList<>(2)).add(folded);
    }
  }

  public long version() {
    return configuration.getVersion();
  }

  /** Null if the configuration has no such table, seat or slot. */
  public @Nullable ListChain find(int table, int subject) {
    ListChain chain = chains.get(key(table, subject));
    if (chain == null && (chain = unfold(table, subject)) != null) {
      chains.put(key(table, subject), chain);
    }
    return chain;
  }

  /** The same, but that it remembers nothing, and so threads may share this index. */
  @Nullable ListChain peek(int table, int subject) {
    ListChain chain = chains.get(key(table, subject));
    return chain != null ? chain : unfold(table, subject);
  }

  /** In the order of their seats or slots. */
  public List<ListChain> ofTable(int table) {
    List<ListChain> known = byTable.get(table);
    if (known != null) {
      return known;
    }
    var all = new ArrayList<ListChain>();
    int first = table == ChainId.DIRECTORY ? 0 : 1;
    for (ListChain next = find(table, first);
        next != null;
        next = find(table, first + all.size())) {
      all.add(next);
    }
    byTable.put(table, all);
    return all;
  }

  /** Every chain, the directory's first. */
  public List<ListChain> all() {
    var all = new ArrayList<>(ofTable(ChainId.DIRECTORY));
    configuration.getClassesList().forEach(type -> all.addAll(ofTable(type.getTable())));
    return all;
  }

  private @Nullable ListChain unfold(int table, int seat) {
    for (FoldedChains folded : bySeat.getOrDefault(seat, List.of())) {
      if (table >= 0 && BitSet.valueOf(folded.getTables().asReadOnlyByteBuffer()).get(table)) {
        return ListChain.newBuilder()
            .setTable(table)
            .setSubject(seat)
            .addLists(folded.getList())
            .build();
      }
    }
    return null;
  }

  private static long key(int table, int subject) {
    return (long) table << 32 | subject;
  }
}
