package io.tenure.core.backup;

import io.tenure.core.record.ConfigView;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster that had some of a seat's records at a cut: the present holder, or an earlier one that
 * was still handing them over.
 *
 * @param since its first list, by which its records are keyed
 * @param until its last list; hosts of release 0.3.1 refuse to be read without it
 * @param member the seat that stands for the cluster
 */
public record Holder(int seat, int since, int until, int member) {
  /** Those of all a class's seats, each seat's newest first. */
  static List<Holder> ofAll(ConfigView configView, int table) {
    var holders = new ArrayList<Holder>();
    for (ListChain chain : configView.chains(table)) {
      holders.add(of(chain, ConfigView.current(chain)));
      for (KeeperList list : configView.unfinished(chain)) {
        if (!list.getAbandoned() && list.getHolderSince() != holders.getLast().since) {
          holders.add(of(chain, list));
        }
      }
    }
    return holders;
  }

  private static Holder of(ListChain chain, KeeperList list) {
    return new Holder(
        chain.getSubject(), list.getHolderSince(), list.getIndex(), ConfigView.holder(list));
  }
}
