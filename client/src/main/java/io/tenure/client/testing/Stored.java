package io.tenure.client.testing;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Inbox;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Updated;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One name, whether or not it has an object just now. */
final class Stored {
  final ObjectRef name;
  final Map<Long, Letter> letters = new LinkedHashMap<>();
  final Set<String> postKeys = new HashSet<>();

  /** By tag and key. */
  final Map<String, Updated> updates = new HashMap<>();

  boolean exists;
  boolean created;
  boolean owned;
  long session;
  long request;
  long epoch;
  long version;
  long dueMs;
  long offerAgainMs;
  ByteString state = ByteString.EMPTY;

  /** The call that made this version. */
  List<Part> lastWrite = List.of();

  Stored(ObjectRef name) {
    this.name = name;
  }

  void setDue(long ms) {
    dueMs = ms;
    offerAgainMs = 0;
  }

  Contents contents() {
    return Contents.newBuilder().setVersion(version).setState(state).setDueAtMs(dueMs).build();
  }

  String tag() {
    return new Tag(name.toByteString().hashCode(), epoch, version).text();
  }

  Inbox inbox() {
    return Inbox.newBuilder().addAllLetters(letters.values()).build();
  }

  Grant.Builder grant() {
    return Grant.newBuilder()
        .setEpoch(epoch)
        .setVersion(version)
        .setState(state)
        .setCreated(created)
        .setDueAtMs(dueMs)
        .setLetters(letters.size());
  }

  Tenancy.Builder tenancy() {
    return Tenancy.newBuilder()
        .setClassName(name.getClassName())
        .setId(name.getId())
        .setEpoch(epoch)
        .setSession(session);
  }
}
