package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Closing;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Ownership;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PostKey;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.Contents;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object as the steps of one turn leave it. A step that refuses must not have changed it. */
final class Draft {
  final SeatRecord record;
  final Envelope.Builder envelope;
  private final Wrapped before;
  private final Head.Builder head;
  private ByteString state;
  private boolean hasNewMail;
  private boolean acknowledges;

  /** The ticket of the part that has been applied, or zero. */
  private long appliedTicket;

  /** Who made the new version, if an update did. */
  private @Nullable Updater updater;

  private record Updater(String writer, String principal) {}

  /** A record that does not hold the object has an empty envelope, which must stay so. */
  Draft(SeatRecord record) {
    this.record = record;
    head = record.head().toBuilder();
    before =
        isHeld()
            ? Wrapped.of(head.getWrapping(), record.body(Memory.Use.READING))
            : Wrapped.bare(ByteString.EMPTY);
    envelope = before.envelope().toBuilder();
    state = before.state();
  }

  boolean isHeld() {
    return head.getKind() == Head.Kind.HELD;
  }

  /** For whatever a closed class does not take. A repeat is told its outcome first. */
  void requireOpen(ConfigView configView) {
    Closing.requireOpen(configView.objectClass(record.served().table()));
  }

  ByteString state() {
    return state;
  }

  long epoch() {
    return Epochs.of(head);
  }

  long version() {
    return head.getVersion();
  }

  Contents contents() {
    return Contents.newBuilder()
        .setVersion(head.getVersion())
        .setState(state)
        .setDueAtMs(envelope.getDueMs())
        .build();
  }

  /** Makes the next version, and forgets how the last one came about. */
  void write(ByteString next) {
    state = next;
    head.setVersion(head.getVersion() + 1).clearCreated();
    envelope.clearLastWrite().clearAtomicEpoch().clearUpdates().clearUpdatesFrom();
  }

  /** Makes the next version under an epoch of its own, which no session has. */
  void update(ByteString next, String writer, String principal) {
    state = next;
    Ownership.of(head).updated().applyTo(head);
    envelope.clearLastWrite().clearAtomicEpoch();
    updater = new Updater(writer, principal);
  }

  /** Sets the owner's part of an atomic write aside. */
  void prepare(PreparedWrite.Builder part) {
    envelope.setPrepared(part);
    Stamps.notePreparer(record, head, part.getTicket());
  }

  /** Makes the prepared part the next version, as a write of the owner that set it aside. */
  void applyPrepared() {
    PreparedWrite part = envelope.getPrepared();
    write(part.getState());
    envelope.clearPrepared().setAtomicEpoch(part.getEpoch());
    if (part.hasDueMs()) {
      envelope.setDueMs(part.getDueMs());
    }
    appliedTicket = part.getTicket();
  }

  /** As when a loss is accepted. */
  void startAfresh() {
    write(ByteString.EMPTY);
    head.clearVersion().setCreated(true);
    envelope.clearDueMs();
  }

  /** Which posts this object, or an earlier one of its name, may have taken and forgotten. */
  PostFence postFence() {
    return PostFence.of(Math.max(envelope.getPostsAfterMs(), head.getPostsAfterMs()));
  }

  /**
   * Takes over the keys that the name's last object left, in place of the fence that covered them.
   * If that fence has moved since, they are not all that it covers.
   */
  void inheritPostKeys() {
    Envelope left = ServedShard.parse(head.getPostsAhead(), Envelope.getDefaultInstance());
    head.clearPostsAhead();
    if (left.getKeysCount() > 0
        && PostFence.of(left.getPostsAfterMs()).through(left.getKeysList()).stored()
            == head.getPostsAfterMs()) {
      List<PostKey> later = List.copyOf(envelope.getKeysList());
      envelope.clearKeys().addAllKeys(left.getKeysList()).addAllKeys(later);
      head.setPostsAfterMs(left.getPostsAfterMs());
    }
  }

  /** A step will be told that it is saved, though it may have found its work done. */
  void noteAcknowledged() {
    acknowledges = true;
  }

  void noteMail() {
    hasNewMail = true;
  }

  boolean hasNewMail() {
    return hasNewMail;
  }

  Wrapped wrapped() {
    return new Wrapped(envelope.build(), state);
  }

  Head.Builder head(Wrapped body) {
    return head.setWrapping(body.wrapping());
  }

  /**
   * With no change it still makes sure that what the steps saw is the latest, and that what a
   * repeat found is saved within the rules: its first try may have committed on replicas that break
   * them.
   */
  Async<Done> commit() {
    Wrapped after = wrapped();
    if (!after.envelope().equals(before.envelope())) {
      return record.change(stamped(head(after)), after.body());
    }
    if (acknowledges) {
      return record.saveAgain(after.body());
    }
    return isHeld() ? record.confirm() : Async.DONE;
  }

  private Head.Builder stamped(Head.Builder next) {
    if (updater != null) {
      return Stamps.version(record, next, Stamp.Cause.WRITE, updater.writer(), updater.principal());
    }
    if (appliedTicket != 0) {
      return Stamps.appliedPart(record, next, appliedTicket);
    }
    return next.getVersion() == record.head().getVersion()
        ? Stamps.step(record, next)
        : Stamps.version(record, next, Stamp.Cause.WRITE);
  }
}
