package io.tenure.core.record;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.record.Fields.Role;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;

/**
 * A record's body, taken apart. Only its head says whether there is an envelope, so no state can be
 * mistaken for one. An empty envelope is not stored.
 */
public record Wrapped(Envelope envelope, ByteString state) {
  private static final Envelope NONE = Envelope.getDefaultInstance();

  public static Wrapped of(Head.Wrapping wrapping, ByteString body) {
    return wrapping == Head.Wrapping.BARE || body.isEmpty() ? bare(body) : parse(body);
  }

  public static Wrapped bare(ByteString state) {
    return new Wrapped(NONE, state);
  }

  /** For a body that is known to have an envelope: its length, the envelope, and the state. */
  public static Wrapped parse(ByteString body) {
    int end = Integer.BYTES + body.substring(0, Integer.BYTES).asReadOnlyByteBuffer().getInt();
    return new Wrapped(
        ServedShard.parse(body.substring(Integer.BYTES, end), NONE), body.substring(end));
  }

  /** From a line of a backup or an export, which anyone may have edited. */
  public static Wrapped imported(ByteString envelope, ByteString state) {
    Refusals.checkState(state.size());
    try {
      Envelope parsed = DiscardUnknownFieldsParser.wrap(Envelope.parser()).parseFrom(envelope);
      if (parsed.getSerializedSize() == envelope.size() && couldBeMade(parsed, state)) {
        return new Wrapped(parsed, state);
      }
    } catch (InvalidProtocolBufferException malformed) {
      // Refused below, as is one with fields that this release would drop.
    }
    throw new Refusal(
        ErrorCode.INVALID, "the envelope is damaged or of a later release; take the line anew");
  }

  /** Ticket zero is what an object with no ticket has, so it would match every one. */
  private static boolean couldBeMade(Envelope envelope, ByteString state) {
    int secondState = envelope.getPrepared().getState().size();
    return state.size() + secondState <= Limits.STATE_BYTES
        && envelope.getSerializedSize() - secondState <= Limits.ENVELOPE_BYTES
        && envelope.hasPrepared() == (envelope.getPrepared().getTicket() != 0)
        && envelope.hasDecided() == (envelope.getDecided().getTicket() != 0);
  }

  /** The envelope for such a line, without what matters only to the present owner. Often empty. */
  public ByteString exported(Head head) {
    long erasedMs = Stamps.of(head).getErasedMs();
    if (envelope.equals(NONE) && head.getPostsAfterMs() == 0 && erasedMs == 0) {
      return ByteString.EMPTY;
    }
    Envelope.Builder exported =
        Fields.only(envelope, Role.NAME, Role.OBJECT, Role.LETTERS, Role.TRANSFER).toBuilder();
    if (envelope.hasPrepared()) {
      exported.getPreparedBuilder().clearAwaited().clearSiblings();
    }
    return exported
        .setErasedMs(Math.max(envelope.getErasedMs(), erasedMs))
        .setPostsAfterMs(Math.max(envelope.getPostsAfterMs(), head.getPostsAfterMs()))
        .build()
        .toByteString();
  }

  /** What only a save can change. Two bodies are of the same object if this is equal. */
  public Wrapped saved() {
    return envelope.equals(NONE) ? this : new Wrapped(Fields.only(envelope, Role.OBJECT), state);
  }

  /** The same, with the letters. Hosts may deliver those in any order. */
  public Wrapped savedWithLetters() {
    List<Letter> inbox =
        envelope.getInboxList().stream().sorted(Comparator.comparingLong(Letter::getId)).toList();
    Envelope.Builder kept = Fields.only(envelope, Role.OBJECT, Role.LETTERS).toBuilder();
    return new Wrapped(kept.clearInbox().addAllInbox(inbox).build(), state);
  }

  /** What the head must say of this body. */
  public Head.Wrapping wrapping() {
    if (envelope.hasPrepared() && !envelope.getPrepared().getInDoubt()) {
      return Head.Wrapping.PREPARED;
    }
    if (envelope.hasDecided() || envelope.getOutboxCount() + envelope.getBookingsCount() > 0) {
      return Head.Wrapping.BUSY;
    }
    return envelope.equals(NONE) ? Head.Wrapping.BARE : Head.Wrapping.AT_REST;
  }

  public ByteString body() {
    int length = envelope.getSerializedSize();
    return length == 0
        ? state
        : ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, length))
            .concat(envelope.toByteString())
            .concat(state);
  }
}
