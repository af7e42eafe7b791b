package io.tenure.core.record;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The one role of each field of a record. Backups, exports, restores and comparisons go by it, so
 * that none of them has a list of its own to fall behind (journal/roles-of-fields.md).
 */
public final class Fields {
  /** Whose a field is. */
  public enum Role {
    /** The name's. It outlasts an object, and only the name's latest head is sure to have it. */
    NAME,
    /** The object's. Only a save changes it, so two objects that differ in it are not the same. */
    OBJECT,
    /** The object's too, but hosts deliver letters with no save. */
    LETTERS,
    /** Of a transfer that is under way. A copy needs it, and hosts finish it with no save. */
    TRANSFER,
    /** Of the present owner, replicas or seat. No copy takes it, and no comparison looks at it. */
    PASSING
  }

  private static final Map<FieldDescriptor, Role> ROLES = new HashMap<>();

  static {
    Descriptor head = Head.getDescriptor();
    give(head, Role.NAME, "posts_after_ms", "posts_ahead", "stamp");
    give(head, Role.OBJECT, "kind", "version", "lost", "wrapping", "due_ms");
    give(head, Role.PASSING, "generation", "grant", "session", "request", "owned", "created");
    give(head, Role.PASSING, "list", "sequence", "unconfirmed", "missed", "reserved");
    give(head, Role.PASSING, "read_by", "lent_to", "borrowed_from");
    give(head, Role.PASSING, "moved_to", "carrying", "trail", "inferred_at");
    give(head, Role.PASSING, "hinted", "erasure_noted", "set_aside");

    Descriptor stamp = Stamp.getDescriptor();
    give(stamp, Role.NAME, "erased_ms", "after_loss");
    give(stamp, Role.PASSING, "time_ms", "writer", "principal", "cause", "entry", "preparer");

    Descriptor envelope = Envelope.getDescriptor();
    give(envelope, Role.NAME, "keys", "posts_after_ms", "erased_ms");
    give(envelope, Role.OBJECT, "due_ms");
    give(envelope, Role.LETTERS, "inbox", "outbox");
    give(envelope, Role.TRANSFER, "bookings", "prepared", "decided");
    give(envelope, Role.PASSING, "last_write", "atomic_epoch", "updates", "updates_from");
  }

  private Fields() {}

  private static void give(Descriptor type, Role role, String... names) {
    for (String name : names) {
      if (ROLES.put(Objects.requireNonNull(type.findFieldByName(name), name), role) != null) {
        throw new IllegalStateException(type.getName() + "." + name + " has two roles");
      }
    }
  }

  /** Of a field of a {@link Head}, a {@link Stamp} or an {@link Envelope}. */
  static Role roleOf(FieldDescriptor field) {
    return Objects.requireNonNull(ROLES.get(field), () -> field.getFullName() + " has no role");
  }

  /** The same message, without the fields of any other role. */
  @SuppressWarnings("unchecked") // A message's own builder makes one of its type.
  public static <M extends Message> M only(M message, Role... roles) {
    List<Role> kept = List.of(roles);
    Message.Builder rest = message.toBuilder();
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (!kept.contains(roleOf(field))) {
        rest.clearField(field);
      }
    }
    return (M) rest.build();
  }
}
