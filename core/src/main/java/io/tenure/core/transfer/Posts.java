package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.PostFence;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.PostKey;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Posted;
import java.time.Duration;
import java.util.List;

/**
 * The rules for letters that no object sends. The receiver remembers the latest keys, and refuses
 * any post that is as old as one that it has forgotten. It keeps twice as many that are fresh by
 * its own clock, and forgets none that is dated ahead, so a new post is not too old.
 */
final class Posts {
  private static final int KEYS_KEPT = 64;

  /** A busy receiver keeps more, so that posts which overtake each other are not too old. */
  private static final int MOST_KEYS_KEPT = 2048;

  private static final long KEPT_MS = Duration.ofMinutes(10).toMillis();

  /** As long as a client repeats a call. */
  private static final long FRESH_MS = Duration.ofSeconds(15).toMillis();

  private static final long MOST_AHEAD_MS = Duration.ofMinutes(5).toMillis();

  private static final int RETRY_MS = 1_000;

  private Posts() {}

  static Posted take(ConfigView configView, Draft draft, Post post, long id, long nowMs) {
    draft.inheritPostKeys();
    long hash = Digests.ofKey(post);
    Envelope.Builder envelope = draft.envelope;
    if (envelope.getKeysList().stream().anyMatch(key -> key.getHash() == hash)) {
      draft.noteMail();
      return Posted.newBuilder().setRepeat(true).build();
    }
    PostFence fence = draft.postFence();
    if (!post.getKey().startsWith(fence.prefix())) {
      throw new Refusal(
          ErrorCode.TOO_OLD,
          "the receiver was lost with its keys and begun anew, so this post may have been delivered;"
              + " if you know that it was not, post it with a key that begins with "
              + fence.prefix());
    }
    if (post.getIssuedAtMs() <= fence.throughMs()) {
      throw new Refusal(
          ErrorCode.TOO_OLD,
          "the receiver has forgotten the keys of that time, so this post may have been delivered;"
              + " if you know that it was not, post it with an issuedAt after "
              + fence.throughMs());
    }
    draft.requireOpen(configView);
    requireNotFarAhead(post, nowMs);
    Mail.requireRoom(draft, Mail.weight(ObjectRef.getDefaultInstance(), post.getBody().size()));
    requireRoomForKey(envelope, post, nowMs);
    envelope.addInbox(Letter.newBuilder().setId(id).setBody(post.getBody()));
    draft.noteMail();
    remember(draft, PostKey.newBuilder().setHash(hash).setIssuedAtMs(post.getIssuedAtMs()), nowMs);
    return Posted.getDefaultInstance();
  }

  /** What the object's tombstone hands on to the next object of its name. */
  static PostFence finalFence(Draft draft) {
    return draft.postFence().through(draft.envelope.getKeysList());
  }

  /**
   * It hands on the latest keys that are dated ahead too, so that the fence need not pass the
   * present. A head has room for no more of them.
   */
  static ByteString keysAhead(Draft draft, long nowMs) {
    draft.inheritPostKeys();
    List<PostKey> keys = draft.envelope.getKeysList();
    int forgotten = keys.size() - (int) Math.min(issuedAfter(draft.envelope, nowMs), KEYS_KEPT);
    return forgotten == keys.size()
        ? ByteString.EMPTY
        : Envelope.newBuilder()
            .setPostsAfterMs(draft.postFence().through(keys.subList(0, forgotten)).stored())
            .addAllKeys(keys.subList(forgotten, keys.size()))
            .build()
            .toByteString();
  }

  /**
   * Once its key is forgotten, such a post would make every honest one too old. But the wrong clock
   * may be this host's, so the refusal is one that passes.
   */
  private static void requireNotFarAhead(Post post, long nowMs) {
    if (post.getIssuedAtMs() > nowMs + MOST_AHEAD_MS) {
      throw new Refusal(
          ErrorCode.OVERLOADED,
          "issuedAt is %d s ahead of the receiver's clock, which allows five minutes; put the wrong clock right, and repeat the post"
              .formatted((post.getIssuedAtMs() - nowMs) / 1000),
          RETRY_MS);
    }
  }

  /** Keys that are dated ahead stay fresh for minutes, so they get only half of the room. */
  private static void requireRoomForKey(Envelope.Builder envelope, Post post, long nowMs) {
    if (post.getIssuedAtMs() > nowMs && issuedAfter(envelope, nowMs) >= MOST_KEYS_KEPT) {
      throw new Refusal(
          ErrorCode.OVERLOADED,
          "the receiver has %d keys that are dated ahead of its clock; try again once issuedAt has passed"
              .formatted(MOST_KEYS_KEPT),
          RETRY_MS);
    }
  }

  private static long issuedAfter(Envelope.Builder envelope, long timeMs) {
    return envelope.getKeysList().stream().filter(key -> key.getIssuedAtMs() > timeMs).count();
  }

  private static void remember(Draft draft, PostKey.Builder key, long nowMs) {
    Envelope.Builder envelope = draft.envelope;
    int at = envelope.getKeysCount();
    while (at > 0 && envelope.getKeys(at - 1).getIssuedAtMs() > key.getIssuedAtMs()) {
      at--;
    }
    envelope.addKeys(at, key);
    long latest = Math.min(nowMs, envelope.getKeysList().getLast().getIssuedAtMs());
    long ahead = Math.min(issuedAfter(envelope, nowMs), MOST_KEYS_KEPT);
    while (true) {
      long oldest = envelope.getKeys(0).getIssuedAtMs();
      int room = oldest < latest - KEPT_MS ? KEYS_KEPT : MOST_KEYS_KEPT;
      boolean spared = oldest > nowMs - FRESH_MS && envelope.getKeysCount() <= 2 * MOST_KEYS_KEPT;
      if (spared || envelope.getKeysCount() - ahead <= room) {
        return;
      }
      PostFence raised = draft.postFence().through(oldest);
      envelope.setPostsAfterMs(raised.stored()).removeKeys(0);
    }
  }
}
