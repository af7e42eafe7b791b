package io.tenure.sim.run;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.client.ObjectName;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Patches;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** One strand of a game server's work: it claims an object, uses it, lets it go, and repeats. */
final class Player {

  private final Workload load;
  private final SimClient client;
  private final World world;
  private final Dice dice;

  Player(Workload load, SimClient client) {
    this.load = load;
    this.client = client;
    world = load.group().world();
    dice = load.dice();
  }

  void next() {
    Catalog.Name name = load.catalog().pick();
    if (dice.oneIn(3)) {
      // Some announcements are wrong: of another object, or of one that the player never claims.
      Catalog.Name announced = dice.oneIn(4) ? load.catalog().pick() : name;
      later(
          Duration.ZERO,
          () -> client.prefetch(announced.className(), announced.id(), dice.oneIn(2)));
    }
    later(dice.millis(100, 4000).dividedBy(load.haste()), () -> claim(name));
  }

  /** Mints objects at one moment, then saves them all at once, and deletes them. */
  void flood(int objects, int padding) {
    String className = load.catalog().anyClass();
    Runnable burst =
        () ->
            Async.all(Stream.generate(() -> client.mint(className)).limit(objects).toList())
                .whenDone(
                    all ->
                        all.forEach(
                            holding ->
                                write(holding, padding).always(() -> client.delete(holding))),
                    refusal -> {});
    later(Duration.ZERO, burst);
  }

  private void claim(Catalog.Name name) {
    if (dice.oneIn(8)) {
      claimWithOthers(name);
      return;
    }
    if (dice.oneIn(6)) {
      update(name).always(this::next);
      return;
    }
    if (load.dues().inUse() && dice.oneIn(8)) {
      claimDue(name.className());
      return;
    }
    Async<Holding> claimed;
    if (dice.oneIn(6)) {
      claimed = mint(load.catalog().anyClass());
      claimed.whenDone(
          holding -> load.catalog().minted(new Catalog.Name(holding.className(), holding.id())),
          refusal -> {});
    } else {
      claimed = client.activate(name.className(), name.id(), anyClaim(name));
    }
    claimed.whenDone(this::hold, refusal -> next());
  }

  private void claimDue(String className) {
    client
        .claimDue(className, dice.millis(1, 3000))
        .whenDone(
            due -> {
              due.ifPresent(load.dues()::claimed);
              due.ifPresentOrElse(this::hold, this::next);
            },
            refusal -> next());
  }

  /** Sometimes so long after the look that much has happened to the object. */
  private Async<?> update(Catalog.Name name) {
    var looked = new Async<String>();
    client
        .look(name.className(), name.id())
        .whenDone(
            seen ->
                later(
                    dice.millis(0.1, dice.oneIn(4) ? 5000 : 5),
                    () -> looked.complete(seen.getTag())),
            looked::refuse);
    ByteString state = load.copies().stamp(load.padding());
    return looked
        .then(
            tag ->
                client.update(name.className(), name.id(), tag, state, load.dues().drawFor(state)))
        .map(
            made -> {
              world.count("updated");
              load.copies().acknowledged(name.className(), state);
              return made;
            });
  }

  /** The strand goes on with the first of them. Each other is saved once, and let go. */
  private void claimWithOthers(Catalog.Name first) {
    List<ObjectName> names =
        Stream.concat(Stream.of(first), Stream.generate(load.catalog()::pick))
            .limit(dice.between(2, 4))
            .map(name -> new ObjectName(name.className(), name.id()))
            .distinct()
            .toList();
    client
        .activateTogether(names, anyClaim(first))
        .whenDone(
            all -> {
              if (all.size() != names.size() || !all.stream().allMatch(Holding::isOwned)) {
                throw new BrokenInvariant("ALL_OR_NONE", "not all of " + names + " are owned");
              }
              world.count("activated_together");
              all.stream().skip(1).forEach(this::leave);
              hold(all.getFirst());
            },
            refusal -> next());
  }

  private Async<Holding> mint(String className) {
    if (!dice.oneIn(3)) {
      return client.mint(className);
    }
    ByteString state = load.copies().stamp(load.padding());
    Async<Holding> minted = client.mint(className, state, load.dues().drawFor(state).orElse(0));
    minted.whenDone(holding -> load.copies().acknowledged(className, state), refusal -> {});
    return minted;
  }

  private Claim anyClaim(Catalog.Name name) {
    Claim claim = dice.pick(List.of(Claim.FAIL, Claim.FAIL, Claim.WAIT, Claim.TAKE));
    claim =
        claim.equals(Claim.FAIL) ? claim : claim.upTo(Duration.ofSeconds(dice.oneIn(2) ? 2 : 15));
    claim = name.id().startsWith("~") || dice.oneIn(4) ? claim : claim.orCreate();
    return load.acceptsLoss() && dice.oneIn(4) ? claim.acceptingLoss() : claim;
  }

  private void hold(Holding holding) {
    load.dues().see(holding);
    // A few owners are slow and deaf, so that objects must be taken from them.
    boolean stubborn = dice.oneIn(12);
    if (!stubborn) {
      holding.onWanted(() -> leave(holding));
    }
    if (dice.oneIn(8)) {
      client.session().whenDone(session -> haunt(holding, session), refusal -> {});
    }
    // And a few hold on through many faults and changes, as a player who stays online does.
    if (dice.oneIn(40)) {
      use(holding, dice.between(10, 40), 8000);
    } else {
      use(holding, dice.between(0, 4), stubborn ? 8000 : 600 / load.haste());
    }
  }

  private void use(Holding holding, int steps, int longestPauseMs) {
    later(
        dice.millis(longestPauseMs / 30.0, longestPauseMs),
        () -> {
          if (steps == 0 || !holding.isOwned()) {
            boolean delete = dice.oneIn(holding.id().startsWith("~") ? 3 : 12);
            (delete ? client.delete(holding) : leave(holding)).always(this::next);
          } else {
            Async<?> step = dice.oneIn(4) ? client.read(holding) : write(holding, load.padding());
            step.always(() -> use(holding, steps - 1, longestPauseMs));
          }
        });
  }

  private Async<?> leave(Holding holding) {
    return dice.oneIn(2)
        ? client.release(holding)
        : save(holding, load.padding(), client::writeAndRelease);
  }

  private Async<?> write(Holding holding, int padding) {
    return save(holding, padding, client::write);
  }

  private Async<?> save(
      Holding holding, int padding, BiFunction<Holding, Part, Async<Written>> call) {
    // A large state mostly stays so, and is then saved by a patch.
    int last = holding.contents().getState().size();
    boolean edits = last >= Patches.LEAST_STATE_BYTES && !dice.oneIn(3);
    ByteString state = load.copies().stamp(edits ? last - CopyWatch.STAMP_BYTES : padding);
    Part.Builder draft = Part.newBuilder().setWrite(Write.newBuilder().setState(state));
    load.dues().drawFor(state).ifPresent(draft::setDueAtMs);
    return call.apply(holding, draft.build())
        .map(
            written -> {
              load.copies().acknowledged(holding.className(), state);
              load.dues().see(holding);
              return written;
            });
  }

  /** Later, and whatever became of the grant, uses its epoch as a client with no lease would. */
  private void haunt(Holding holding, long session) {
    later(
        dice.millis(200, 30_000),
        () -> {
          var proof =
              Hold.newBuilder()
                  .setClassName(holding.className())
                  .setId(holding.id())
                  .setSession(session)
                  .setEpoch(holding.epoch());
          var write =
              Write.newBuilder()
                  .setHold(proof)
                  .setVersion(holding.contents().getVersion() + 1)
                  .setState(load.copies().stamp(0));
          var request = Request.newBuilder();
          client.raw(
              dice.pick(load.group().hosts(client.machine().cluster())),
              dice.oneIn(3) ? request.setRead(proof) : request.setWrite(write));
        });
  }

  private void later(Duration delay, Runnable step) {
    world.after(
        delay,
        () -> {
          if (!load.stopped()) {
            client.machine().submit(step);
          }
        });
  }
}
