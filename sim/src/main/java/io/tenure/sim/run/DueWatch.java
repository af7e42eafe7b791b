package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Gives some writes a due time, and checks that it stays with their state and is then offered. */
final class DueWatch {
  /** An object may just have been offered to a game server that then left. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);

  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final boolean inUse;
  private final boolean hasTrueClocks;
  private final Map<ByteString, Long> byStamp = new HashMap<>();

  DueWatch(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.dice = dice;
    world = group.world();
    inUse = dice.oneIn(2);
    hasTrueClocks = !plan.allows(Trouble.CLOCKS);
  }

  boolean inUse() {
    return inUse;
  }

  /** What a write of this state does to the due time: mostly nothing. */
  OptionalLong drawFor(ByteString state) {
    if (!inUse || !dice.oneIn(4)) {
      return OptionalLong.empty();
    }
    long dueAtMs = dice.oneIn(3) ? 0 : world.wallMillis() + dice.between(0, 20_000);
    byStamp.put(stampOf(state), dueAtMs);
    return OptionalLong.of(dueAtMs);
  }

  /** For each grant, and after each acknowledged write. A state has one due time for ever. */
  void see(Holding holding) {
    long shown = holding.contents().getDueAtMs();
    long known = byStamp.computeIfAbsent(stampOf(holding.contents().getState()), _ -> shown);
    if (known != shown && holding.contents().getVersion() > 0) {
      throw new BrokenInvariant(
          "DUE_TIME_STAYS", "%s is due at %d, and not at %d".formatted(holding.id(), shown, known));
    }
  }

  void claimed(Holding holding) {
    long dueAtMs = holding.contents().getDueAtMs();
    if (dueAtMs == 0 || (hasTrueClocks && dueAtMs > world.wallMillis())) {
      throw new BrokenInvariant("NEVER_EARLY", holding.id() + " is not due until " + dueAtMs);
    }
    world.count("due_claimed");
  }

  /** Once the group is healed, and nothing has an owner. There is a client for each cluster. */
  void requireAllOffered(List<SimClient> clients, Collection<Catalog.Name> names) {
    if (!inUse) {
      return;
    }
    Set<Catalog.Name> unseen = new LinkedHashSet<>();
    long nowMs = world.wallMillis();
    world.await(
        Async.all(
            names.stream()
                .map(
                    name ->
                        clients
                            .getFirst()
                            .look(name.className(), name.id())
                            .map(seen -> seen.getDueAtMs() != 0 && seen.getDueAtMs() <= nowMs)
                            .handle(due -> Async.of(due && unseen.add(name)), _ -> Async.of(false)))
                .toList()));
    for (String className : unseen.stream().map(Catalog.Name::className).distinct().toList()) {
      clients.forEach(client -> listen(client, className, unseen));
    }
    // A host's clock may be behind for good.
    if (!world.pollWithin(PATIENCE, unseen::isEmpty) && hasTrueClocks) {
      throw new BrokenInvariant("ALL_DUE_ARE_OFFERED", "never offered: " + unseen);
    }
    unseen.clear();
  }

  private void listen(SimClient client, String className, Set<Catalog.Name> unseen) {
    var call = AskDue.newBuilder().setClassName(className).setWaitMs(1_000);
    client
        .session()
        .then(
            session ->
                client.raw(
                    dice.pick(group.hosts(client.machine().cluster())),
                    Request.newBuilder().setDue(call.setSession(session))))
        .whenDone(
            answer -> {
              answer
                  .getDue()
                  .getDueList()
                  .forEach(due -> unseen.remove(new Catalog.Name(className, due.getId())));
              if (!unseen.isEmpty()) {
                world.after(Duration.ofMillis(100), () -> listen(client, className, unseen));
              }
            },
            _ -> {});
  }

  private static ByteString stampOf(ByteString state) {
    return ByteString.copyFrom(
        state.substring(0, Math.min(state.size(), CopyWatch.STAMP_BYTES)).toByteArray());
  }
}
