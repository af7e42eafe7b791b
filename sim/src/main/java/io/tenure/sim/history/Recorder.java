package io.tenure.sim.history;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.client.Loss;
import io.tenure.client.Observer;
import io.tenure.core.record.Epochs;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Prefetch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Updated;
import io.tenure.protocol.wire.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Records one client's calls, on that client's thread. One that does two things is two lines. */
public final class Recorder implements Observer {
  private record Key(String object, long epoch) {}

  private final String cluster;
  private final LongSupplier nowNanos;
  private final LongUnaryOperator toMicros;
  private final Predicate<String> sampled;
  private final Consumer<Call> history;
  private final Map<Key, Call> held = new HashMap<>();

  /**
   * Makes a recorder. Calls that change something are recorded as pending first, in case no verdict
   * comes.
   *
   * @param nowNanos the client's clock
   * @param toMicros turns a reading of that clock into the history's time
   * @param sampled whether to record an object, given as {@code class/id}; the same for all clients
   */
  public Recorder(
      String cluster,
      LongSupplier nowNanos,
      LongUnaryOperator toMicros,
      Predicate<String> sampled,
      Consumer<Call> history) {
    this.cluster = cluster;
    this.nowNanos = nowNanos;
    this.toMicros = toMicros;
    this.sampled = sampled;
    this.history = history;
  }

  @Override
  public Consumer<Response> began(Request request) {
    if (request.hasMint()) {
      return minting(request.getMint());
    }
    if (request.hasTransact()) {
      return request.getTransact().getPartsList().stream()
          .map(part -> began(Request.newBuilder().setWrite(part.getWrite()).build()))
          .reduce(verdict -> {}, Consumer::andThen);
    }
    if (request.hasInbox() || request.hasPost() || request.hasDue()) {
      return verdict -> {};
    }
    Call described = describe(request);
    if (!sampled.test(described.object())) {
      return verdict -> {};
    }
    Write write = request.getWrite();
    Call call =
        request.hasWrite()
            ? described
                .with(write.getVersion(), digest(write.getState()))
                .releasing(write.getRelease())
            : described;
    boolean changes = call.saves() || call.op() == Op.DELETE || call.create();
    if (changes || call.take() || call.acceptLoss()) {
      history.accept(call);
    }
    return verdict -> {
      settle(call, verdict);
      if (write.getRelease()) {
        settle(
            Call.begin(
                    Op.RELEASE,
                    write.getHold().getClassName(),
                    write.getHold().getId(),
                    call.session(),
                    call.startUs())
                .in(cluster)
                .under(call.epoch()),
            verdict);
      }
    };
  }

  @Override
  public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {
    Call span =
        held.remove(new Key(tenancy.getClassName() + "/" + tenancy.getId(), tenancy.getEpoch()));
    if (span != null) {
      String outcome =
          switch (why) {
            case SESSION_ENDED, STANDING_ENDED, TAKEN -> Call.EVICTED;
            case WRITE_UNKNOWN -> Call.GIVEN_UP;
            case CLIENT_CLOSED, TAKEN_HERE -> Call.OK;
            case null -> Call.OK;
          };
      history.accept(span.ended(toMicros.applyAsLong(atNanos), outcome));
    }
  }

  /** A mint that fails names no object, and tells the checker nothing. */
  private Consumer<Response> minting(Mint asked) {
    long start = now();
    return verdict -> {
      String id = verdict.getGrant().getId();
      Call call = Call.begin(Op.ACTIVATE, asked.getClassName(), id, asked.getSession(), start);
      if (verdict.hasGrant() && sampled.test(call.object())) {
        settle(call.in(cluster), verdict);
        if (asked.hasState()) {
          Call write = Call.begin(Op.WRITE, asked.getClassName(), id, asked.getSession(), start);
          history.accept(
              write
                  .in(cluster)
                  .under(verdict.getGrant().getEpoch())
                  .with(1, digest(asked.getState()))
                  .ended(now(), Call.OK));
        }
      }
    };
  }

  private Call describe(Request request) {
    return switch (request.getCallCase()) {
      case ACTIVATE -> {
        Activate asked = request.getActivate();
        yield begin(Op.ACTIVATE, asked.getClassName(), asked.getId(), asked.getSession())
            .asking(asked.getIfOwned() == IfOwned.TAKE, asked.getAcceptLoss())
            .creating(asked.getCreate(), false);
      }
      case PREFETCH -> {
        Prefetch asked = request.getPrefetch();
        yield begin(Op.PREFETCH, asked.getClassName(), asked.getId(), asked.getSession());
      }
      case WRITE -> begin(Op.WRITE, request.getWrite().getHold());
      case READ -> begin(Op.READ, request.getRead());
      case LOOK -> begin(Op.LOOK, request.getLook().getClassName(), request.getLook().getId(), 0);
      case UPDATE -> {
        Update asked = request.getUpdate();
        Tag seen = Tag.parse(asked.getTag()).orElse(new Tag(0, 0, 0));
        yield begin(Op.UPDATE, asked.getOf().getClassName(), asked.getOf().getId(), 0)
            .under(epochAfter(seen))
            .with(seen.version() + 1, digest(asked.getState()));
      }
      case RELEASE -> begin(Op.RELEASE, request.getRelease());
      case DELETE -> begin(Op.DELETE, request.getDelete());
      case TRANSACT,
          INBOX,
          POST,
          DUE,
          MINT,
          RESERVE,
          OPEN_SESSION,
          RENEW,
          CLOSE_SESSION,
          ROUTES,
          CALL_NOT_SET ->
          throw new IllegalArgumentException(request.getCallCase() + " is not recorded");
    };
  }

  /** An update takes the next epoch, unless that is a generation's first. */
  private static long epochAfter(Tag seen) {
    return seen.epoch() + ((seen.epoch() & Epochs.LAST_GRANT) == 0 ? 2 : 1);
  }

  /** The history must foretell these, for an update that is never answered. */
  private static void requireAsForetold(Call update, Updated answer) {
    Tag made = Tag.parse(answer.getTag()).orElseThrow();
    if (made.epoch() != update.epoch() || made.version() != update.version()) {
      throw new IllegalStateException("%s made %s".formatted(update, made));
    }
  }

  private void settle(Call call, Response verdict) {
    long now = now();
    Call shown = call;
    if (verdict.hasGrant()) {
      Grant grant = verdict.getGrant();
      shown =
          call.under(grant.getEpoch())
              .with(grant.getVersion(), digest(grant.getState()))
              .creating(call.create(), grant.getCreated());
      held.put(new Key(call.object(), grant.getEpoch()), shown.heldFrom(now));
    } else if (verdict.hasContents()) {
      Contents contents = verdict.getContents();
      shown = call.with(contents.getVersion(), digest(contents.getState()));
    } else if (verdict.hasUpdated()) {
      requireAsForetold(call, verdict.getUpdated());
    }
    history.accept(
        shown.ended(now, verdict.hasFailure() ? verdict.getFailure().getCode().name() : Call.OK));
  }

  private Call begin(Op op, Hold hold) {
    return begin(op, hold.getClassName(), hold.getId(), hold.getSession()).under(hold.getEpoch());
  }

  private Call begin(Op op, String className, String id, long session) {
    return Call.begin(op, className, id, session, now()).in(cluster);
  }

  private long now() {
    return toMicros.applyAsLong(nowNanos.getAsLong());
  }

  private static long digest(ByteString state) {
    return Call.digest(state.asReadOnlyByteBuffer());
  }
}
