package io.tenure.cli.data;

import com.google.protobuf.ByteString;
import io.tenure.cli.CommandFailure;
import io.tenure.core.wire.Booking;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The file to import, and those that have the other sides of its transfers. */
final class ImportFiles {
  private static final Duration BETWEEN_IMPORTS = Duration.ofDays(1);

  private final String className;
  private final Path file;
  private final List<Other> others;
  private Settlement settlement;

  /** The file's objects that are in a transfer, by the object on its other side. */
  private final Map<ObjectRef, List<ObjectRef>> waiting = new HashMap<>();

  record Other(String className, Path file) {
    static Other parse(String option) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2) {
        throw CommandFailure.badInput("--with takes CLASS=FILE, not " + option);
      }
      return new Other(parts[0], Path.of(parts[1]));
    }
  }

  ImportFiles(String className, Path file, List<Other> others) {
    this.className = className;
    this.file = file;
    this.others = others;
    var classes = new HashSet<>(others.stream().map(Other::className).toList());
    classes.add(className);
    settlement = new Settlement(classes);
  }

  /** For each line of the file to import. */
  void note(Saved line) {
    if (line.envelope() != null) {
      ObjectRef object = Requests.name(className, line.id());
      Envelope envelope = line.body().envelope();
      settlement.note(object, envelope);
      partners(envelope)
          .forEach(other -> waiting.computeIfAbsent(other, _ -> new ArrayList<>()).add(object));
    }
  }

  /** Once all are noted. A backup is one cut, so an object that it lacks was gone. */
  Harms findOtherSides() {
    var harms = new Harms();
    if (waiting.isEmpty()) {
      return harms;
    }
    var inTransfers = new HashSet<>(stillWaiting());
    BackupFolder.around(file, className)
        .ifPresentOrElse(
            backup -> {
              BackupFolder.Manifest manifest = backup.open();
              settlement = backup.settle(manifest);
              waiting
                  .keySet()
                  .removeIf(other -> manifest.classes().containsKey(other.getClassName()));
            },
            this::readOthers);
    harms.addObjects(
        "These objects are in transfers whose other sides are in no file, so an item may be lost or doubled. Name the other files with --with CLASS=FILE",
        stillWaiting());
    harms.addObjects(
        "These objects would be LOST, as they are in atomic writes whose decisions are in no file. Export again, or import a backup's files",
        settlement.inDoubt().stream().filter(inTransfers::contains).toList());
    return harms;
  }

  Saved settled(Saved line) {
    if (line.envelope() == null) {
      return line;
    }
    Settlement.Settled settled =
        settlement.settle(Objects.requireNonNullElse(line.version(), 1L), line.body());
    return new Saved(
        line.id(),
        base64(settled.body().state()),
        base64(awaitingReceivers(settled.body().envelope()).toByteString()),
        settled.version(),
        line.home());
  }

  /** The receiver of a letter that has no booking may be in a later line, or a later import. */
  private static Envelope awaitingReceivers(Envelope saved) {
    long untilMs = Instant.now().plus(BETWEEN_IMPORTS).toEpochMilli();
    Envelope.Builder envelope = saved.toBuilder().clearOutbox();
    saved
        .getOutboxList()
        .forEach(each -> envelope.addOutbox(each.toBuilder().setAwaitsImportMs(untilMs)));
    return envelope.build();
  }

  private void readOthers() {
    read(List.of(new Other(className, file)), (object, _) -> waiting.remove(object));
    read(
        others,
        (object, line) -> {
          waiting.remove(object);
          settlement.note(object, line.body().envelope());
        });
  }

  private List<ObjectRef> stillWaiting() {
    return waiting.values().stream().flatMap(List::stream).toList();
  }

  private static void read(List<Other> files, BiConsumer<ObjectRef, Saved> each) {
    files.forEach(
        other ->
            BackupReader.read(
                other.file(),
                (line, _) -> each.accept(Requests.name(other.className(), line.id()), line)));
  }

  private static List<ObjectRef> partners(Envelope envelope) {
    var partners = new ArrayList<ObjectRef>();
    if (envelope.hasPrepared() && !envelope.getPrepared().getInDoubt()) {
      partners.add(envelope.getPrepared().getDecider());
    }
    envelope.getBookingsList().stream().map(Booking::getFrom).forEach(partners::add);
    envelope.getOutboxList().stream()
        .filter(letter -> letter.getTicket() != 0)
        .map(Outbound::getTo)
        .forEach(partners::add);
    return partners;
  }

  private static String base64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }
}
