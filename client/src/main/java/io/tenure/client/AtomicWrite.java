package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Written;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves several objects all or none. It takes its turn among the calls of each, and starts once it
 * is first at all of them. If its outcome stays unknown, every one of them is given up.
 */
public final class AtomicWrite {
  /** In the caller's order, by which a failure names its part. */
  private final List<Entry> asked;

  /** In the order in which they are sent. */
  private final List<Entry> entries;

  private final Callback<Written> callback;
  private final List<Holding> ready = new ArrayList<>();
  private int awaited;
  private @Nullable Failure refusal;

  /** An object and its part, in whose write only the state is set. */
  public record Entry(Holding holding, Part draft) {
    private long bytes() {
      return (long) holding.contents().getState().size() + draft.getWrite().getState().size();
    }
  }

  private AtomicWrite(List<Entry> entries, Callback<Written> callback) {
    asked = List.copyOf(entries);
    this.entries = new ArrayList<>(entries);
    this.callback = callback;
    awaited = entries.size();
  }

  /** The result is that of the object which decided. */
  public static void start(List<Entry> entries, Callback<Written> callback) {
    if (entries.size() < 2
        || entries.stream().map(Entry::holding).distinct().count() < entries.size()) {
      callback.failed(
          Failures.of(ErrorCode.INVALID, "an atomic write names two objects or more, once each"));
      return;
    }
    var write = new AtomicWrite(entries, callback);
    for (Entry entry : entries) {
      entry.holding().join(why -> write.refused(entry, why), () -> write.arrived(entry.holding()));
    }
  }

  private void refused(Entry entry, Failure why) {
    refusal = blaming(entry, why);
    countDown();
  }

  private Failure blaming(Entry entry, Failure why) {
    return why.toBuilder().setPart(asked.indexOf(entry)).build();
  }

  private void arrived(Holding holding) {
    ready.add(holding);
    countDown();
  }

  private void countDown() {
    if (--awaited > 0) {
      return;
    }
    Failure known = refusal;
    if (known != null) {
      callback.failed(known);
      // The writes that wait behind this one may be refused in turn, in a chain of any length.
      ClientPorts ports = entries.get(0).holding().slot().session().context().ports();
      ready.forEach(holding -> ports.after(0, holding::callEnded));
      return;
    }
    // Only the one that decides need not keep its old state beside the new.
    entries.sort(Comparator.comparingLong(Entry::bytes).reversed());
    var transaction = Transaction.newBuilder();
    entries.forEach(entry -> transaction.addParts(entry.holding().next(entry.draft())));
    new Saving(entries.get(0).holding().slot(), Request.newBuilder().setTransact(transaction))
        .start();
  }

  private void end(Runnable tell) {
    tell.run();
    ready.forEach(Holding::callEnded);
  }

  private final class Saving extends Call {
    private final Request.Builder request;

    Saving(Slot first, Request.Builder request) {
      super(first.session(), first.name(), first.session().context().deadline());
      this.request = request;
    }

    @Override
    Request.Builder request() {
      return request;
    }

    /** The first object alone can tell whether an earlier attempt was saved. */
    @Override
    boolean needed() {
      return entries.get(0).holding().stillGood();
    }

    @Override
    void finish(Response verdict) {
      if (!verdict.hasFailure()) {
        for (int i = 0; i < entries.size(); i++) {
          entries.get(i).holding().savedTogether(request.getTransact().getParts(i));
        }
        end(() -> callback.done(verdict.getWritten()));
        return;
      }
      Failure last = lastFailure();
      boolean namesOne = Integer.compareUnsigned(last.getPart(), entries.size()) < 0;
      Entry blamed = entries.get(namesOne ? last.getPart() : 0);
      if (namesOne && Failures.endsGrant(last)) {
        blamed.holding().lose(Loss.TAKEN);
      }
      if (Failures.is(verdict, ErrorCode.UNKNOWN)
          || Failures.is(verdict, ErrorCode.WRONG_VERSION)) {
        ready.forEach(holding -> holding.lose(Loss.WRITE_UNKNOWN));
      }
      end(() -> callback.failed(blaming(blamed, verdict.getFailure())));
    }
  }
}
