package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Which members have drained which lists, for as long as the configuration has those lists. */
public final class DrainedFacts {

  private final Map<ChainId, List<Drained>> facts = new LinkedHashMap<>();
  private Configuration configuration = Configuration.getDefaultInstance();
  private ChainIndex chains = new ChainIndex(configuration);
  private long hash;

  /** Whether a superseded list is known to be finished. One that was pruned is. */
  public boolean finished(ListChain chain, KeeperList list) {
    var key = ChainId.of(chain);
    int index = list.getIndex();
    if (pruned(key, index)
        || any(key, fact -> fact.getCoversEarlier() && fact.getIndex() > index)) {
      return true;
    }
    if (list.getAbandoned()) {
      return false;
    }
    var sweeps = new Sweeps(drained(key, list, true), drained(key, list, false));
    if (sweeps.members().isEmpty()) {
      // With every member abandoned nobody sweeps, and a slot's lists still finish in turn.
      return sweeps.finish(configuration, chain, list)
          && chain.getListsList().stream()
              .filter(earlier -> earlier.getIndex() < index)
              .allMatch(earlier -> finished(chain, earlier));
    }
    Places places = Places.after(chain, index);
    return (places != null
            && places.leaversSuffice()
            && sweeps.whole().containsAll(places.leavers()))
        || sweeps.finish(configuration, chain, list);
  }

  /** Whether an heir has found that the list's standbys cannot finish it without its holder. */
  public boolean needsHolder(ListChain chain, KeeperList list) {
    return any(
        ChainId.of(chain), fact -> fact.getNeedsHolder() && fact.getIndex() == list.getIndex());
  }

  /** Returns whether it was news. */
  public boolean add(Drained fact) {
    var key = new ChainId(fact.getTable(), fact.getSubject());
    if (facts.getOrDefault(key, List.of()).contains(fact) || spent(key, fact)) {
      return false;
    }
    facts.computeIfAbsent(key, unseen -> new ArrayList<>()).add(fact);
    hash += Fingerprints.of(fact);
    return true;
  }

  /** Moves on to a later configuration, and forgets the facts that it makes needless. */
  public void follow(Configuration next) {
    configuration = next;
    chains = new ChainIndex(next);
    facts.forEach((key, known) -> known.removeIf(fact -> spent(key, fact)));
    facts.values().removeIf(List::isEmpty);
    hash = Fingerprints.of(all());
  }

  /** Shares nothing that changes. */
  public DrainedFacts copy() {
    var copy = new DrainedFacts();
    copy.configuration = configuration;
    copy.chains = chains;
    copy.hash = hash;
    facts.forEach((key, known) -> copy.facts.put(key, new ArrayList<>(known)));
    return copy;
  }

  public List<Drained> all() {
    return facts.values().stream().flatMap(List::stream).toList();
  }

  public long hash() {

    return hash;
  }

  private List<Integer> drained(ChainId key, KeeperList list, boolean evenInPart) {
    return list.getMembersList().stream()
        .filter(
            member ->
                any(
                    key,
                    fact ->
                        fact.getIndex() == list.getIndex()
                            && fact.getMember() == member
                            && (evenInPart || !fact.getPartial())))
        .toList();
  }

  private boolean any(ChainId key, Predicate<Drained> test) {
    for (Drained fact : facts.getOrDefault(key, List.of())) {
      if (fact.getVersion() <= chains.version() && test.test(fact)) {
        return true;
      }
    }
    return false;
  }

  /** A fact that covers earlier lists outlives its own, or they would become unfinished again. */
  private boolean spent(ChainId key, Drained fact) {
    return fact.getVersion() <= chains.version()
        && lists(key).stream()
            .noneMatch(
                list ->
                    list.getIndex() == fact.getIndex()
                        || (fact.getCoversEarlier() && list.getIndex() < fact.getIndex()));
  }

  private boolean pruned(ChainId key, int index) {
    for (KeeperList list : lists(key)) {
      if (list.getIndex() >= index) {
        return list.getIndex() > index;
      }
    }
    return false;
  }

  private List<KeeperList> lists(ChainId key) {
    ListChain chain = chains.peek(key.table(), key.subject());
    return chain == null ? List.of() : chain.getListsList();
  }
}
