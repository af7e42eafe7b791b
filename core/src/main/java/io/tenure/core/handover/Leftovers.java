package io.tenure.core.handover;

import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import java.util.stream.Stream;

/**
 * The records of finished lists, on disks that were put back to before those were handed over. They
 * may be the newest copies that are left. So they count as the next unfinished list's, if this
 * cluster holds that, and are verified like any other older copy. Another holder would have later
 * ones.
 */
final class Leftovers {
  private Leftovers() {}

  /** The key of the list that such a record counts as part of. Any other record's is its own. */
  static Key countedAs(ConfigView configView, ServedShard served, Key key) {
    Configuration configuration = configView.group().configuration();
    if (configuration.getRebuildsCount() == 0 || key.kind() != Key.Kind.HOME) {
      return key;
    }
    ListChain chain = configView.findChain(served.table(), key.subject());
    return Stream.ofNullable(chain)
        .flatMap(each -> configView.unfinished(each).reversed().stream())
        .filter(list -> list.getHolderSince() >= key.list())
        .findFirst()
        .filter(list -> configView.isOurs(ConfigView.holder(list)))
        .filter(
            list -> Rebuilds.hasKeptCopies(configuration, ConfigView.holder(list), served.table()))
        .map(list -> new Key(Key.Kind.HOME, key.subject(), list.getHolderSince(), key.id()))
        .orElse(key);
  }

  /** Where the shard has the latest record that counts as this one; the same if there is none. */
  static Key find(ConfigView configView, ServedShard served, Key own) {
    for (int since = own.list(); since >= 0; since--) {
      var key = new Key(Key.Kind.HOME, own.subject(), since, own.id());
      if (!countedAs(configView, served, key).equals(own)) {
        break;
      }
      Head head = served.read(key.bytes(), Head.getDefaultInstance());
      if (head.getKind() != Head.Kind.NONE) {
        return mayBeForgotten(configView, served, key, head) ? own : key;
      }
    }
    return own;
  }

  /** A later holder on these very disks may have deleted the minted id, and left no trace. */
  private static boolean mayBeForgotten(
      ConfigView configView, ServedShard served, Key key, Head head) {
    return configView.minted(key.id()).isPresent()
        && served.mark(ServedShard.seatMark(key.subject())).getFinishedBelow() > head.getList();
  }
}
