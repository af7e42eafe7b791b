package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.DueTimes;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a call that is malformed or past a limit, before it touches anything. */
final class CallLimits {
  private static final long LONGEST_RETURN_MS = Duration.ofDays(365).toMillis();

  private CallLimits() {}

  static void check(Transaction transaction, ConfigView configView) {
    List<Part> parts = transaction.getPartsList();
    require(
        parts.size() <= Limits.ATOMIC_OBJECTS,
        ErrorCode.TOO_LARGE,
        "an atomic write has at most 8 objects");
    require(
        parts.stream().map(Requests::nameOf).distinct().count() == parts.size(),
        ErrorCode.INVALID,
        "an atomic write names each object once");
    for (Part part : parts) {
      Write write = part.getWrite();
      check(Requests.nameOf(part), configView);
      Refusals.checkState(write.getState().size());
      DueTimes.require(configView, part.getDueAtMs());
      require(
          write.getHold().getSession() == parts.getFirst().getWrite().getHold().getSession(),
          ErrorCode.INVALID,
          "one session must own all objects of an atomic write; send a letter to any other");
      require(
          parts.size() == 1 || (part.getSendCount() == 0 && !write.getRelease()),
          ErrorCode.INVALID,
          "an atomic write neither sends nor releases; do that in the next write");
      require(
          part.getSendCount() <= Limits.OUTBOX_LETTERS,
          ErrorCode.TOO_LARGE,
          "a write sends at most " + Limits.OUTBOX_LETTERS + " letters");
      for (Outgoing letter : part.getSendList()) {
        check(letter.getTo(), configView);
        checkBody(letter.getBody());
        require(
            Long.compareUnsigned(letter.getReturnAfterMs(), LONGEST_RETURN_MS) <= 0,
            ErrorCode.INVALID,
            "returnAfterMs is at most a year");
      }
    }
    require(
        transaction.getSerializedSize() <= Limits.TRANSACTION_BYTES,
        ErrorCode.TOO_LARGE,
        "the states and letters of one call are at most 4 MiB together");
  }

  static void check(Post post, ConfigView configView) {
    check(post.getTo(), configView);
    checkBody(post.getBody());
    require(
        !post.getKey().isEmpty(), ErrorCode.INVALID, "a post needs a key, such as its order's id");
    require(
        post.getKeyBytes().size() <= Limits.ID_BYTES,
        ErrorCode.TOO_LARGE,
        "a key is at most 256 bytes of UTF-8");
    require(
        post.getIssuedAtMs() > 0 && post.getIssuedAtMs() <= PostFence.LAST_MS,
        ErrorCode.INVALID,
        "issuedAt is in milliseconds since 1970");
  }

  static void check(Update update, ConfigView configView) {
    check(update.getOf(), configView);
    Refusals.checkState(update.getState().size());
    DueTimes.require(configView, update.getDueAtMs());
    tagOf(update);
    require(!update.getKey().isEmpty(), ErrorCode.INVALID, "an update needs a random key");
    require(
        Stream.of(update.getKeyBytes(), update.getCallerBytes(), update.getWriterBytes())
            .allMatch(text -> text.size() <= Limits.LABEL_BYTES),
        ErrorCode.TOO_LARGE,
        "an update's key, caller and writer are at most 256 bytes of UTF-8 each");
  }

  static void check(AskDue call) {
    require(
        Integer.compareUnsigned(call.getMost(), Limits.DUE_IDS) <= 0,
        ErrorCode.TOO_LARGE,
        "a call asks for at most 100 due objects");
  }

  static void checkPatch(Write write) {
    require(
        write.hasPatch() && write.getState().isEmpty(),
        ErrorCode.INVALID,
        "a patch stands in place of the state, and not in an atomic write");
    int length = write.getPatch().getLength();
    Refusals.checkState(length < 0 ? Integer.MAX_VALUE : length);
  }

  static Tag tagOf(Update update) {
    return Tag.parse(update.getTag())
        .orElseThrow(() -> new Refusal(ErrorCode.INVALID, Tag.MALFORMED));
  }

  static void check(ObjectRef name, ConfigView configView) {
    Refusals.checkId(name.getId());
    configView.objectClass(name.getClassName());
  }

  private static void checkBody(ByteString body) {
    require(body.size() <= Limits.LETTER_BYTES, ErrorCode.TOO_LARGE, "a letter is at most 16 KiB");
  }

  private static void require(boolean holds, ErrorCode code, String otherwise) {
    if (!holds) {
      throw new Refusal(code, otherwise);
    }
  }
}
