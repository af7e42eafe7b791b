package io.tenure.client.testing;

import com.google.protobuf.ByteString;
import io.tenure.client.TenureException;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Patches;
import io.tenure.protocol.Requests;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Posted;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Updated;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The objects, and what owners and shops may do with them. */
final class Shelves {
  private final Set<String> classes;
  private final Leases leases;
  private final Map<ObjectRef, Stored> objects = new HashMap<>();
  private long lastLetter;

  Shelves(Set<String> classes, Leases leases) {
    this.classes = classes;
    this.leases = leases;
  }

  static TenureException refusal(ErrorCode code, String message) {
    return new TenureException(Failure.newBuilder().setCode(code).setMessage(message).build());
  }

  static void require(boolean holds, ErrorCode code, String otherwise) {
    if (!holds) {
      throw refusal(code, otherwise);
    }
  }

  Stored find(ObjectRef name) {
    require(
        classes.contains(name.getClassName()),
        ErrorCode.INVALID,
        "there is no such class; name it to the InProcessTenure");
    require(!name.getId().isEmpty(), ErrorCode.INVALID, "an object's id may not be empty");
    require(
        name.getIdBytes().size() <= Limits.ID_BYTES,
        ErrorCode.TOO_LARGE,
        "an id is at most 256 bytes");
    return objects.computeIfAbsent(name, Stored::new);
  }

  Collection<Stored> all() {
    return objects.values();
  }

  Stored existing(ObjectRef name) {
    Stored object = find(name);
    require(object.exists, ErrorCode.NOT_FOUND, "there is no such object");
    return object;
  }

  /** Zero if it has none. */
  long owner(ObjectRef name) {
    Stored object = find(name);
    return object.owned && leases.lives(object.session) ? object.session : 0;
  }

  /** The hold names its latest grant, which may have been released. */
  Stored granted(Hold hold) {
    leases.requireLive(hold.getSession());
    Stored object = find(Requests.name(hold.getClassName(), hold.getId()));
    requireOwner(object.session == hold.getSession() && object.epoch == hold.getEpoch());
    return object;
  }

  Stored owned(Hold hold) {
    Stored object = granted(hold);
    requireOwner(object.owned);
    return object;
  }

  Written write(List<Part> parts) {
    require(!parts.isEmpty(), ErrorCode.INVALID, "an atomic write names at least one object");
    require(
        parts.size() <= Limits.ATOMIC_OBJECTS,
        ErrorCode.TOO_LARGE,
        "an atomic write has at most 8 objects");
    Part first = parts.get(0);
    Stored decider = granted(first.getWrite().getHold());
    if (!decider.lastWrite.equals(parts) || !(decider.owned || first.getWrite().getRelease())) {
      for (int i = 0; i < parts.size(); i++) {
        try {
          check(parts.get(i), parts.size() == 1);
        } catch (TenureException refused) {
          throw new TenureException(refused.failure().toBuilder().setPart(i).build());
        }
      }
      parts.forEach(this::apply);
      decider.lastWrite = parts;
    }
    var written =
        Written.newBuilder().setVersion(decider.version).setLetters(decider.letters.size());
    return (first.getConsumeCount() > 0 ? written.setInbox(decider.inbox()) : written).build();
  }

  Request expand(Request request) {
    Write write = Patches.writeIn(request);
    Stored object = granted(write.getHold());
    return Patches.expand(request, object.state)
        .filter(whole -> write.getVersion() == object.version + 1)
        .orElseThrow(
            () ->
                refusal(
                    write.getVersion() == object.version
                        ? ErrorCode.UNKNOWN
                        : ErrorCode.UNAVAILABLE,
                    "the patch does not fit; send the whole state"));
  }

  void delete(Hold hold) {
    if (granted(hold).exists) {
      Stored object = owned(hold);
      require(
          !hold.hasVersion() || hold.getVersion() == object.version,
          ErrorCode.WRONG_VERSION,
          "the object is at another version");
      require(
          object.letters.isEmpty() || hold.getDiscard(),
          ErrorCode.NOT_EMPTY,
          "the object's inbox has letters");
      object.exists = false;
      object.owned = false;
      object.version = 0;
      object.state = ByteString.EMPTY;
      object.lastWrite = List.of();
      object.letters.clear();
      object.setDue(0);
    }
  }

  Posted post(Post post) {
    require(!post.getKey().isEmpty(), ErrorCode.INVALID, "a post needs a key");
    checkBody(post.getBody());
    Stored to = existing(post.getTo());
    boolean repeat = to.postKeys.contains(post.getKey());
    if (!repeat) {
      require(hasRoom(to, post.getBody()), ErrorCode.FULL, "the inbox is full");
      to.postKeys.add(post.getKey());
      deliver(to, Letter.newBuilder().setBody(post.getBody()));
    }
    return Posted.newBuilder().setRepeat(repeat).build();
  }

  Contents look(ObjectRef name) {
    Stored object = existing(name);
    return object.contents().toBuilder().setTag(object.tag()).build();
  }

  /** It forgets no key, so it is always sure whether it has had the update. */
  Updated update(Update update) {
    require(Tag.parse(update.getTag()).isPresent(), ErrorCode.INVALID, Tag.MALFORMED);
    require(!update.getKey().isEmpty(), ErrorCode.INVALID, "an update needs a random key");
    checkDue(update.getDueAtMs());
    Stored object = existing(update.getOf());
    return object.updates.computeIfAbsent(
        update.getTag() + update.getKey(),
        first -> {
          if (owner(object.name) != 0) {
            throw ownedBy(object.session);
          }
          require(
              object.tag().equals(update.getTag()),
              ErrorCode.CONFLICT,
              "the object has changed since that look");
          object.epoch++;
          object.version++;
          object.state = update.getState();
          object.owned = false;
          object.session = 0;
          object.setDue(update.hasDueAtMs() ? update.getDueAtMs() : object.dueMs);
          object.lastWrite = List.of();
          return Updated.newBuilder().setVersion(object.version).setTag(object.tag()).build();
        });
  }

  TenureException ownedBy(long session) {
    String label = leases.label(session);
    return new TenureException(
        Failure.newBuilder()
            .setCode(ErrorCode.OWNED)
            .setMessage("the object is owned by \"" + label + "\"")
            .setOwnerLabel(label)
            .setOwnerCluster(Leases.CLUSTER)
            .build());
  }

  private void check(Part part, boolean alone) {
    Stored object = owned(part.getWrite().getHold());
    require(
        part.getWrite().getVersion() == object.version + 1,
        ErrorCode.WRONG_VERSION,
        "the object is at version " + object.version);
    require(
        alone || (part.getSendCount() == 0 && !part.getWrite().getRelease()),
        ErrorCode.INVALID,
        "an atomic write neither sends nor releases");
    require(
        object.letters.keySet().containsAll(part.getConsumeList())
            && Set.copyOf(part.getConsumeList()).size() == part.getConsumeCount(),
        ErrorCode.CONFLICT,
        "a letter to consume is not in the inbox, or is named twice");
    require(
        part.getSendCount() <= Limits.OUTBOX_LETTERS,
        ErrorCode.TOO_LARGE,
        "too many letters in one write");
    checkDue(part.getDueAtMs());
    for (Outgoing letter : part.getSendList()) {
      find(letter.getTo());
      checkBody(letter.getBody());
    }
  }

  /** A letter for a full inbox returns at once, where a real one would first wait. */
  private void apply(Part part) {
    Write write = part.getWrite();
    Stored object = find(Requests.nameOf(part));
    object.version = write.getVersion();
    object.state = write.getState();
    object.owned = !write.getRelease();
    object.lastWrite = List.of();
    object.setDue(part.hasDueAtMs() ? part.getDueAtMs() : object.dueMs);
    part.getConsumeList().forEach(object.letters::remove);
    for (Outgoing sent : part.getSendList()) {
      Stored to = find(sent.getTo());
      Letter.Builder letter = Letter.newBuilder().setBody(sent.getBody());
      if (to.exists && hasRoom(to, sent.getBody())) {
        deliver(to, letter.setFrom(object.name));
      } else {
        deliver(
            object,
            letter.setFrom(to.name).setReturned(to.exists ? ErrorCode.FULL : ErrorCode.NOT_FOUND));
      }
    }
  }

  private void deliver(Stored to, Letter.Builder letter) {
    to.letters.put(++lastLetter, letter.setId(lastLetter).build());
    if (to.owned) {
      leases.tell(to.tenancy().setMail(true).build());
    }
  }

  private static boolean hasRoom(Stored to, ByteString body) {
    return to.letters.size() < Limits.INBOX_LETTERS
        && to.inbox().getSerializedSize() + body.size() <= Limits.INBOX_BYTES;
  }

  static void checkDue(long ms) {
    require(
        Long.compareUnsigned(ms, Limits.LAST_DUE_MS) <= 0, ErrorCode.INVALID, Limits.NO_DUE_TIME);
  }

  private static void checkBody(ByteString body) {
    require(body.size() <= Limits.LETTER_BYTES, ErrorCode.TOO_LARGE, "a letter is at most 16 KiB");
  }

  private static void requireOwner(boolean owns) {
    require(
        owns, ErrorCode.STALE_EPOCH, "this session does not own the object at that epoch any more");
  }
}
