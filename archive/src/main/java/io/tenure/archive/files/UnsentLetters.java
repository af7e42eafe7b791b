package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import io.tenure.core.wire.Outbound;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * When letters were waiting in objects that have been erased. Those went with their senders' rows,
 * so a moment of such a time lacks them, and only these notes can tell.
 */
public record UnsentLetters(Archive archive) {
  /** The number is the end of its latest wait. */
  private static final Pattern FILE =
      Pattern.compile(Erasures.FOLDER + "letters-(\\d{1,18})-[0-9a-f-]+\\.json");

  /** The receiver is a CLASS/ID. Nothing is kept of the sender or the letter. */
  private record Wait(String receiver, long fromMs, long untilMs) {}

  private record Note(List<Wait> waits) {}

  private record Outbox(long timeMs, List<Outbound> letters) {}

  /** Once the object is deleted. After the archive has listed it, any merge drops its rows. */
  public void note(String className, String id, long nowMs) throws IOException {
    List<Wait> waits = waitsIn(Archive.steadily(() -> outboxes(className, id)), nowMs);
    if (!waits.isEmpty()) {
      long lastMs = waits.stream().mapToLong(Wait::untilMs).max().orElseThrow();
      archive.bucket.create(
          "%sletters-%d-%s.json".formatted(Erasures.FOLDER, lastMs, UUID.randomUUID()),
          Json.write(new Note(waits)));
    }
  }

  private List<Outbox> outboxes(String className, String id) throws IOException {
    var found = new ArrayList<Outbox>();
    for (Bucket.Item item : new Upkeep(archive).filesOf(className)) {
      archive
          .read(item, id, true)
          .forEach(
              row -> found.add(new Outbox(row.timeMs(), row.parsedEnvelope().getOutboxList())));
    }
    found.sort(Comparator.comparingLong(Outbox::timeMs));
    return found;
  }

  private static List<Wait> waitsIn(List<Outbox> outboxes, long nowMs) {
    var ended = new ArrayList<Wait>();
    var open = new HashMap<Long, Wait>();
    for (Outbox outbox : outboxes) {
      var present = new HashSet<Long>();
      for (Outbound letter : outbox.letters()) {
        present.add(letter.getId());
        String receiver = letter.getTo().getClassName() + "/" + letter.getTo().getId();
        open.putIfAbsent(letter.getId(), new Wait(receiver, outbox.timeMs(), nowMs));
      }
      for (long letter : Set.copyOf(open.keySet())) {
        Wait gone = present.contains(letter) ? null : open.remove(letter);
        if (gone != null) {
          ended.add(new Wait(gone.receiver(), gone.fromMs(), outbox.timeMs()));
        }
      }
    }
    ended.addAll(open.values());
    return ended;
  }

  /** The objects, as CLASS/ID, that a letter was waiting for at that time. */
  public SortedSet<String> receiversAt(long atMs) throws IOException {
    var receivers = new TreeSet<String>();
    for (Bucket.Item item : archive.bucket.list(Erasures.FOLDER)) {
      Matcher name = FILE.matcher(item.name());
      if (name.matches() && atMs <= Long.parseLong(name.group(1))) {
        Archive.json(item.name(), archive.bucket.read(item), Note.class).waits().stream()
            .filter(wait -> wait.fromMs() <= atMs && atMs <= wait.untilMs())
            .forEach(wait -> receivers.add(wait.receiver()));
      }
    }
    return receivers;
  }
}
