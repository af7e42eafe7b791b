package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Activates several objects, all or none. Every client puts objects in the same order, and holds
 * none that comes after one whose owner it waits for, so no cycle of waits can form. Free objects
 * are claimed side by side.
 */
final class JointClaim {
  /** By UTF-8 bytes, as in every language. Java's own order of strings differs from that. */
  private static final Comparator<String> BY_BYTES =
      Comparator.comparing(
          ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

  private static final Comparator<ObjectName> ORDER =
      Comparator.comparing(ObjectName::className, BY_BYTES).thenComparing(ObjectName::id, BY_BYTES);

  private enum Stage {
    UNCLAIMED,
    /** Under a claim that does not wait. */
    TRYING,
    /** Found to have an owner. */
    BLOCKED,
    WAITING,
    HELD
  }

  private static final class Member {
    final ObjectName name;
    final int asked;
    Stage stage = Stage.UNCLAIMED;
    Runnable withdraw = () -> {};
    @Nullable Holding holding;

    Member(ObjectName name, int asked) {
      this.name = name;
      this.asked = asked;
    }
  }

  private final ClientCore core;
  private final Context context;
  private final Claim claim;
  private final long waitEnd;
  private final List<Member> members = new ArrayList<>();

  /** Null once it has been told. */
  private @Nullable Callback<List<Holding>> callback;

  private boolean advancing;
  private boolean changed;

  private JointClaim(
      ClientCore core, Context context, Claim claim, Callback<List<Holding>> callback) {
    this.core = core;
    this.context = context;
    this.claim = claim;
    this.callback = callback;
    waitEnd = context.now() + (claim.ifOwned() == IfOwned.FAIL ? 0 : claim.patience().toNanos());
  }

  /** Returns what cancels it. */
  static Runnable start(
      ClientCore core,
      Context context,
      List<ObjectName> names,
      Claim claim,
      Callback<List<Holding>> callback) {
    var joint = new JointClaim(core, context, claim, callback);
    if (names.size() > Limits.JOINT_OBJECTS) {
      joint.fail(
          Failures.of(
              ErrorCode.TOO_LARGE,
              "at most " + Limits.JOINT_OBJECTS + " objects are activated together"));
    } else if (names.isEmpty() || Set.copyOf(names).size() < names.size()) {
      joint.fail(Failures.of(ErrorCode.INVALID, "name one object or more, once each"));
    } else {
      names.forEach(name -> joint.members.add(new Member(name, joint.members.size())));
      joint.members.sort(Comparator.comparing(member -> member.name, ORDER));
      joint.advance();
    }
    return () -> joint.fail(Failures.CANCELLED);
  }

  /** A claim may be answered before it returns, so that only asks for another pass. */
  private void advance() {
    changed = true;
    if (advancing) {
      return;
    }
    advancing = true;
    while (changed && callback != null) {
      changed = false;
      pass();
    }
    advancing = false;
  }

  private void pass() {
    boolean allHeld = true;
    boolean behindAnOwner = false;
    for (Member member : members) {
      if (callback == null) {
        return;
      } else if (member.stage == Stage.HELD && behindAnOwner) {
        letGo(member);
      } else if (member.stage == Stage.UNCLAIMED && !behindAnOwner) {
        ask(member, Stage.TRYING, IfOwned.FAIL);
      } else if (member.stage == Stage.BLOCKED && (allHeld || claim.ifOwned() == IfOwned.TAKE)) {
        // Takes go side by side, or an owner that is deaf would be outwaited once for each object.
        ask(member, Stage.WAITING, claim.ifOwned());
      }
      allHeld &= member.stage == Stage.HELD;
      behindAnOwner |= member.stage == Stage.BLOCKED || member.stage == Stage.WAITING;
    }
    if (allHeld) {
      finish();
    }
  }

  private void ask(Member member, Stage stage, IfOwned ifOwned) {
    member.stage = stage;
    Duration patience = Duration.ofNanos(Math.max(0, waitEnd - context.now()));
    member.withdraw =
        core.activate(
            member.name.className(),
            member.name.id(),
            new Claim(ifOwned, patience, claim.create(), claim.acceptLoss()),
            Callback.of(holding -> granted(member, holding), why -> refused(member, why)));
  }

  private void granted(Member member, Holding holding) {
    boolean waited = member.stage == Stage.WAITING;
    member.stage = Stage.HELD;
    member.holding = holding;
    if (callback == null) {
      letGo(member);
      return;
    }
    // The owner that let this one go has probably let the others go too.
    for (Member other : members) {
      if (waited && other.stage == Stage.BLOCKED) {
        other.stage = Stage.UNCLAIMED;
      }
    }
    holding.onLost(
        loss -> {
          if (holding.equals(member.holding)) {
            failFor(member, loss.failure(member.name));
          }
        });
    advance();
  }

  private void refused(Member member, Failure why) {
    member.stage = Stage.BLOCKED;
    if (why.getCode() == ErrorCode.OWNED && waitEnd - context.now() > 0) {
      advance();
    } else {
      failFor(member, why.toBuilder().setMessage(member.name + ": " + why.getMessage()).build());
    }
  }

  private void letGo(Member member) {
    Holding holding = Objects.requireNonNull(member.holding);
    member.stage = Stage.UNCLAIMED;
    member.holding = null;
    holding.releaseUnwatched();
  }

  private void finish() {
    List<Holding> all =
        members.stream()
            .sorted(Comparator.comparingInt(member -> member.asked))
            .map(member -> Objects.requireNonNull(member.holding))
            .toList();
    // After a pause, a lease may have lapsed before its timer has run. That is told as a loss.
    Callback<List<Holding>> told = all.stream().allMatch(Holding::stillGood) ? callback : null;
    if (told != null) {
      callback = null;
      all.forEach(holding -> holding.onLost(loss -> {}));
      told.done(all);
    }
  }

  private void failFor(Member member, Failure why) {
    fail(why.toBuilder().setPart(member.asked).build());
  }

  private void fail(Failure why) {
    Callback<List<Holding>> told = callback;
    if (told == null) {
      return;
    }
    callback = null;
    for (Member member : members) {
      if (member.stage == Stage.HELD) {
        letGo(member);
      } else if (member.stage == Stage.TRYING || member.stage == Stage.WAITING) {
        member.withdraw.run();
      }
    }
    told.failed(why);
  }
}
