package io.tenure.core.config.change;

import com.google.protobuf.ByteString;
import io.tenure.core.gossip.ChainId;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.FoldedChains;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Folds together the chains of a retired seat that has been handed over. Pointers name the seat for
 * ever, so it cannot be dropped, but its classes have only a few different lists between them.
 */
final class Folding {
  private record Fold(int seat, KeeperList list) {}

  private Folding() {}

  /** Puts the chains into a configuration that has none. */
  static void store(List<ListChain> chains, Configuration.Builder next) {
    var folds = new LinkedHashMap<Fold, BitSet>();
    for (ListChain chain : chains) {
      if (!ChainId.isDirectory(chain)
          && chain.getListsCount() == 1
          && Seats.byId(next, chain.getSubject()).getRemovedVersion() != 0) {
        var fold = new Fold(chain.getSubject(), chain.getLists(0));
        folds.computeIfAbsent(fold, _ -> new BitSet()).set(chain.getTable());
      } else {
        next.addChains(chain);
      }
    }
    folds.forEach(
        (fold, tables) ->
            next.addFolded(
                FoldedChains.newBuilder()
                    .setSeat(fold.seat())
                    .setList(fold.list())
                    .setTables(ByteString.copyFrom(tables.toByteArray()))));
  }
}
