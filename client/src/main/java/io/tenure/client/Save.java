package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Written;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * One object's next write, with its due time and the letters that it sends and consumes. All of
 * that takes effect in one commit, or none of it does.
 *
 * <pre>{@code
 * ann.saving(withoutSword).send("inventory", "bob", sword).write();
 * bob.saving(withSword).consume(letter).write();
 * tenure.writeAll(ann.saving(annAfter), bob.saving(bobAfter));
 * }</pre>
 */
public final class Save {
  private final Bridge bridge;
  private final Holding holding;
  private final Part.Builder draft = Part.newBuilder();

  Save(Bridge bridge, Holding holding, byte[] state) {
    this.bridge = bridge;
    this.holding = holding;
    draft.getWriteBuilder().setState(ByteString.copyFrom(state));
  }

  /**
   * The letter arrives exactly once, or returns to this object's inbox; at the latest after a day.
   */
  public Save send(String className, String id, byte[] body) {
    return send(className, id, body, Duration.ofDays(1));
  }

  /** The same, with another time to wait for a receiver that is full or out of reach. */
  public Save send(String className, String id, byte[] body, Duration returnAfter) {
    if (!Ids.isUnicode(id)) {
      throw new TenureException(Failures.of(ErrorCode.INVALID, Ids.NOT_UNICODE));
    }
    draft.addSend(
        Outgoing.newBuilder()
            .setTo(Requests.name(className, id))
            .setBody(ByteString.copyFrom(body))
            .setReturnAfterMs(Math.max(1, returnAfter.toMillis())));
    return this;
  }

  /** Takes a letter out of the inbox. The state should have what it brought. */
  public Save consume(Letter letter) {
    draft.addConsume(letter.getId());
    return this;
  }

  /** From then on {@link Tenure#claimDue} gives the object out. Other writes keep the time. */
  public Save dueAt(Instant when) {
    draft.setDueAtMs(when.toEpochMilli());
    return this;
  }

  public Save notDue() {
    return dueAt(Tenure.NOT_DUE);
  }

  /**
   * Fails as {@link Owned#write} does, and with {@code FULL} or {@code CONFLICT} for its letters.
   */
  public Written write() {
    return bridge.await(this::writeAsync);
  }

  public CompletableFuture<Written> writeAsync() {
    Part part = draft.build();
    return bridge.call((Callback<Written> done) -> holding.write(part, done), written -> written);
  }

  /** As {@link Owned#writeAndRelease}. */
  public Written writeAndRelease() {
    return bridge.await(this::writeAndReleaseAsync);
  }

  public CompletableFuture<Written> writeAndReleaseAsync() {
    Part part = draft.build();
    return bridge.part(
        (Callback<Written> done) -> holding.writeAndRelease(part, done), written -> written);
  }

  AtomicWrite.Entry entry(Bridge of) {
    if (!of.equals(bridge)) {
      throw new TenureException(
          Failures.of(
              ErrorCode.INVALID,
              "one client must own all objects of an atomic write; send a letter to any other"));
    }
    return new AtomicWrite.Entry(holding, draft.build());
  }
}
