package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds every item of a {@link Market}, in a group that is healed. */
record Stocktaking(SimGroup group, List<Catalog.Name> purses) {
  /** A new primary's housekeeper, and then the courier's longest rest. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** An operator's look-ups wake no courier, so this shows that hosts finish unasked. */
  void awaitCouriers() {
    World world = group.world();
    long end = world.nowNanos() + PATIENCE.toNanos();
    for (String open = anyOpen(); open != null; open = anyOpen()) {
      if (world.nowNanos() > end) {
        throw new BrokenInvariant("TICKETS_CLOSE", open);
      }
      world.runFor(Duration.ofSeconds(3));
    }
  }

  SimClient clerk() {
    return group.client(joined()).recordingTo(_ -> {});
  }

  /** By item, the purses that have it, in their states or their inboxes. */
  Map<String, List<Catalog.Name>> places(SimClient clerk, Consumer<Catalog.Name> onLoss) {
    var places = new TreeMap<String, List<Catalog.Name>>();
    var visits = new ArrayList<Async<Done>>();
    for (Catalog.Name purse : purses) {
      Consumer<ByteString> note =
          text ->
              Market.items(text)
                  .forEach(item -> places.computeIfAbsent(item, _ -> new ArrayList<>()).add(purse));
      visits.add(
          visit(clerk, purse, note)
              .recover(
                  refusal -> {
                    if (refusal.code() == ErrorCode.LOST
                        && group.configurations().latest().getEra() > 0) {
                      onLoss.accept(purse);
                    } else if (refusal.code() != ErrorCode.NOT_FOUND) {
                      throw new Refusal(refusal.code(), purse + ": " + refusal.reason());
                    }
                    return Async.DONE;
                  }));
    }
    Async<?> all = Async.all(visits);
    group.world().runUntil(all::isDone);
    all.whenDone(
        _ -> {},
        refusal -> {
          throw new BrokenInvariant("FULL_SERVICE", refusal.code() + " " + refusal.reason());
        });
    clerk.close();
    return places;
  }

  private static Async<Done> visit(SimClient clerk, Catalog.Name purse, Consumer<ByteString> note) {
    return clerk
        .activate(purse.className(), purse.id(), Claim.WAIT)
        .then(
            holding -> {
              note.accept(holding.contents().getState());
              return clerk.inbox(holding);
            })
        .map(
            inbox -> {
              inbox.getLettersList().forEach(letter -> note.accept(letter.getBody()));
              return Done.DONE;
            });
  }

  private @Nullable String anyOpen() {
    Machine<Node> host = group.hosts(joined()).getFirst();
    for (Catalog.Name purse : purses) {
      var shown = new Async<ObjectInfo>();
      host.submit(
          () ->
              Async.attempt(
                      () ->
                          host.get()
                              .objects()
                              .inspector()
                              .show(purse.className(), purse.id(), true, false))
                  .forwardTo(shown));
      try {
        String envelope = group.world().await(shown).envelope();
        if (envelope != null) {
          var body =
              Wrapped.imported(
                  ByteString.copyFrom(Base64.getDecoder().decode(envelope)), ByteString.EMPTY);
          if (body.wrapping() != Head.Wrapping.AT_REST) {
            return purse + " has " + body.envelope().toString().replaceAll("\\s+", " ");
          }
        }
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.NOT_FOUND && refusal.code() != ErrorCode.LOST) {
          return purse + " is " + refusal.code() + ": " + refusal.reason();
        }
      }
    }
    return null;
  }

  private String joined() {
    return ConfigurationWatch.joined(group.configurations().latest()).getFirst();
  }
}
