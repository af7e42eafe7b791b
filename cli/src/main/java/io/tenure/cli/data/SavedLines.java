package io.tenure.cli.data;

import io.tenure.core.record.DueTimes;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * What one reading of a backup shows of its selected objects.
 *
 * @param unsaved the listed ids, as CLASS/ID, that are not among them
 * @param senders those with letters that nothing but their own lines would deliver
 */
record SavedLines(
    long objects, Set<String> unsaved, Map<ObjectRef, Sender> senders, boolean hasDueTimes) {
  /** A sender's {@linkplain Erased#markIn mark}, and those who wait for it. */
  record Sender(long mark, List<ObjectRef> receivers) {}

  /** Checks every file, and refuses each selected line that a host would. */
  static SavedLines read(BackupFolder folder, BackupFolder.Manifest manifest, Selection selection) {
    var objects = new LongAdder();
    var hasDueTimes = new AtomicBoolean();
    var senders = new ConcurrentHashMap<ObjectRef, Sender>();
    Set<String> unsaved = new ConcurrentSkipListSet<>();
    selection
        .ids()
        .forEach((className, listed) -> listed.forEach(id -> unsaved.add(className + "/" + id)));
    folder.readAll(
        manifest,
        (className, line) -> {
          if (!selection.has(className, line.id())) {
            return;
          }
          objects.increment();
          unsaved.remove(className + "/" + line.id());
          Envelope envelope = line.check().envelope();
          if (DueTimes.anyIn(envelope)) {
            hasDueTimes.set(true);
          }
          List<ObjectRef> receivers = unreachedBy(envelope);
          if (!receivers.isEmpty()) {
            senders.put(
                Requests.name(className, line.id()), new Sender(envelope.getErasedMs(), receivers));
          }
        });
    return new SavedLines(objects.sum(), unsaved, senders, hasDueTimes.get());
  }

  /** A letter with a ticket is in its receiver's line too, once transfers are settled. */
  static List<ObjectRef> unreachedBy(Envelope sender) {
    return sender.getOutboxList().stream()
        .filter(letter -> letter.getTicket() == 0)
        .map(Outbound::getTo)
        .toList();
  }
}
