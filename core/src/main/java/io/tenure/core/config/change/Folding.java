package io.tenure.core.config.change;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.FoldedChains;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.BitSet;
import java.util.LinkedHashMap;

/**
 * Folds together the chains of a retired seat that has been handed over. Pointers name the seat for
 * ever, so it cannot be dropped, but its classes have only a few different lists between them.
 */
public final class Folding {
  private record Fold(int seat, KeeperList list) {}

  private Folding() {}

  /** The form in which hosts keep a configuration. One that was stored may be spelled out. */
  public static Configuration fold(Configuration spelled) {
    if (spelled.getUpgradedVersion() == 0 || spelled.getFoldedCount() > 0) {
      return spelled;
    }
    Configuration.Builder folded = spelled.toBuilder().clearChains();
    var folds = new LinkedHashMap<Fold, BitSet>();
    for (ListChain chain : spelled.getChainsList()) {
      if (!ChainId.isDirectory(chain)
          && chain.getListsCount() == 1
          && spelled.getSeats(chain.getSubject() - 1).getRemovedVersion() != 0) {
        var fold = new Fold(chain.getSubject(), chain.getLists(0));
        folds.computeIfAbsent(fold, _ -> new BitSet()).set(chain.getTable());
      } else {
        folded.addChains(chain);
      }
    }
    folds.forEach(
        (fold, tables) ->
            folded.addFolded(
                FoldedChains.newBuilder()
                    .setSeat(fold.seat())
                    .setList(fold.list())
                    .setTables(ByteString.copyFrom(tables.toByteArray()))));
    return folded.build();
  }
}
