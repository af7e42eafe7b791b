package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PageAnswer;
import io.tenure.core.wire.PageRequest;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.Ruin;
import io.tenure.core.work.Memory;
import java.util.List;

/**
 * One search for a standby's copies that have lost their keys. The holders list their names, and a
 * ruin's digest picks its own. A change commits at the holder first, so the record that it shows
 * afterwards is no older than the copy was.
 */
record KeylessCopies(
    Probe probe,
    ConfigView configView,
    ServedShards servedShards,
    ClusterRpc rpc,
    ServedShard served,
    List<Ruin> ruins) {
  /** Each costs a hash for every name of a page. */
  static final int MOST_AT_ONCE = 256;

  /** It is never refused. */
  Async<Done> mend() {
    Async<Done> pass = Async.DONE;
    long first = servedShards.firstHash(served.index());
    for (ListChain chain : configView.chains(served.table())) {
      if (ConfigView.standbys(ConfigView.current(chain)).stream().anyMatch(configView::isOurs)) {
        pass = pass.then(_ -> search(chain, first, 0)).recover(_ -> Async.DONE);
      }
    }
    return pass;
  }

  private Async<Done> search(ListChain chain, long hash, long cursor) {
    long end = servedShards.firstHash(served.index() + 1);
    if (hash >= end || !served.primary().hasUnreadable()) {
      return Async.DONE;
    }
    var names = PageRequest.newBuilder().setHash(hash).setEndHash(end).setCursor(cursor);
    return rpc.askHolder(ClusterRpc.request(served.table(), chain.getSubject(), "").setPage(names))
        .map(ClusterAnswer::getPage)
        .then(
            page -> {
              long next = page.getCursor() == 0 ? page.getNextHash() : hash;
              return mendListed(chain, page).then(_ -> search(chain, next, page.getCursor()));
            });
  }

  private Async<Done> mendListed(ListChain chain, PageAnswer page) {
    KeeperList list = ConfigView.current(chain);
    Async<Done> pass = Async.DONE;
    for (PageAnswer.Listed name : page.getListedList()) {
      var key = new Key(Key.Kind.COPY, chain.getSubject(), list.getIndex(), name.getId());
      ByteString bytes = key.bytes();
      if (ruins.stream().anyMatch(ruin -> Store.isKeyOf(ruin, bytes))) {
        pass = pass.then(_ -> fetch(key)).recover(_ -> Async.DONE);
      }
    }
    return pass;
  }

  private Async<Done> fetch(Key key) {
    ClusterRequest.Builder peek =
        ClusterRpc.request(served.table(), key.subject(), key.id())
            .setPeek(Peek.newBuilder().setState(true));
    return rpc.askHolder(peek)
        .then(
            shown ->
                rpc.memory()
                    .hold(
                        Memory.Use.ARRIVING,
                        shown.getBody().size(),
                        () -> served.withKeyLock(key.bytes(), () -> restore(key, shown))));
  }

  private Async<Done> restore(Key key, ClusterAnswer shown) {
    Head head = shown.getHead();
    // Another replica may have mended the copy meanwhile, and a later one have replaced it.
    if (head.getKind() == Head.Kind.NONE
        || head.getList() != key.list()
        || !served.primary().isDamaged(key.bytes())) {
      return Async.DONE;
    }
    probe.count("copy_mended_from_holder");
    return served.commit(ServedShard.saving(key.bytes(), head, shown.getBody()));
  }
}
