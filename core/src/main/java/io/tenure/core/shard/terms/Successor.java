package io.tenure.core.shard.terms;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.wire.TermIssue;
import io.tenure.core.wire.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out a shard's next term along with its new placement, so that one commit brings both. It
 * knows the hosts as they were when it was made, so any thread may use it. What needs a disk's
 * answer or a wait is left to the {@link TermIssuer}, which also looks at every term once issued.
 */
public final class Successor implements Succession.Hosts {
  private final Map<String, Peer> usable = new HashMap<>();
  private final Set<String> listed = new HashSet<>();
  private final Map<String, Verdict> verdicts = new HashMap<>();
  private final long position;

  /** The shards' states must be read at the same moment. */
  public Successor(Controller controller, Roster roster, HostHealth health) {
    position = controller.position();

    for (Roster.Host host : roster.hosts()) {
      String name = host.peer().name();
      listed.add(name);
      if (health.usable(name)) {
        usable.put(name, host.peer());
      }
      Verdict verdict = health.verdict(name);
      if (verdict != null) {
        verdicts.put(name, verdict);
      }
    }
  }

  /** Null if the shard, placed as its state says, needs no new term or cannot have one yet. */
  public @Nullable TermIssue issue(ShardState state) {
    if (!usable.keySet().containsAll(state.getPlacement().getHostsList())) {
      return null;
    }
    Succession.Hosts hosts = Succession.withoutSick(state, this);
    String primary = Succession.survivor(state, hosts);
    ShardTerm term = primary == null ? null : Succession.term(state, primary, hosts);
    return term == null || Succession.isCurrent(state, term)
        ? null
        : Succession.issueAfter(state, position).setTerm(term).build();
  }

  @Override
  public @Nullable Peer usable(String host) {
    return usable.get(host);
  }

  @Override
  public boolean givenUp(String host) {
    return !listed.contains(host);
  }

  @Override
  public @Nullable Verdict verdict(String host) {
    return verdicts.get(host);
  }
}
