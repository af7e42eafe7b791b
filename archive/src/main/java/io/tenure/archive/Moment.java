package io.tenure.archive;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Changes;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Skew;
import io.tenure.archive.files.Timeline;
import io.tenure.archive.files.UnsentLetters;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.ClassSize;
import io.tenure.core.backup.LostIds;
import io.tenure.core.record.Epochs;
import io.tenure.core.wire.Envelope;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds the backup of one moment: a base, and each object's changes from there to that time. */
final class Moment {
  private static final Set<String> LOADS = Set.of("import", "restore");

  /** A change that is left out though it is this much before the moment is named. */
  private static final long CLOCK_ERROR_MS = 5_000;

  private final Archive archive;
  private final Bases bases;
  private final Base base;
  private final Instant at;
  private final Erasures erasures;
  private final Causes causes;

  /** By class. Both passes read the same files. */
  private final Map<String, List<Series>> series = new TreeMap<>();

  /** Names that were erased before the base, which has their next objects. */
  private final Set<ObjectRef> madeAnew = new HashSet<>();

  private final List<Skew> skews = new ArrayList<>();
  private final Set<String> outdated = new TreeSet<>();
  private int classCount;

  /**
   * What was built.
   *
   * @param setBack how many objects are from earlier, so that no transfer is split
   */
  record Built(BackupFolder.Manifest manifest, int setBack) {}

  private interface Visitor {
    /** False to skip the rest of the object's changes. */
    boolean takes(int number, @Nullable Change before, Change change);
  }

  /** Refuses unless the archive has every change from a base to that time. */
  Moment(Archive archive, Instant at) throws IOException {
    this.archive = archive;
    this.at = at;
    bases = new Bases(archive);
    List<Base> all = bases.all();
    base =
        bases
            .firstWhole(all.reversed().stream().filter(each -> each.cutByMs() <= at.toEpochMilli()))
            .orElseThrow(() -> CommandFailure.refused(whyNoBase(all, at)));
    erasures = archive.erasures();
    causes = new Causes(object -> !base.runs().containsKey(object.getClassName()));
    classCount = base.classCount();
    for (String className : base.runs().keySet()) {
      List<Series> whole = requireWhole(className);
      series.put(className, whole);
      for (Series each : whole) {
        noteSkews(each);
      }
    }
  }

  private void noteSkews(Series each) throws IOException {
    for (Series.Piece piece : piecesOf(each, false)) {
      archive.coverage(piece.item()).skews().stream()
          .filter(skew -> skew.batch() > base.batchOf(each) && skew.bearsOn(at.toEpochMilli()))
          .forEach(skews::add);
    }
  }

  /** The most by which the clocks that decide this moment were seen to differ. */
  long skewMs() {
    return skews.stream().mapToLong(Skew::ms).max().orElse(0);
  }

  /** False for files from before 0.5.0, or if an archiver could not reach another's cluster. */
  boolean wereAllClocksCompared() {
    return !skews.isEmpty() && skews.stream().allMatch(Skew::complete);
  }

  /**
   * From the base to the first that reaches past the moment.
   *
   * @param byClock also up to the last that does not, as after a clock has jumped ahead and back
   */
  private List<Series.Piece> piecesOf(Series each, boolean byClock) throws IOException {
    List<Series.Piece> pieces = each.after(base.batchOf(each));
    int before = 0;
    for (int next = 0; next < pieces.size() && (byClock || next == before); next++) {
      if (archive.coverage(pieces.get(next).item()).coveredMs() <= at.toEpochMilli()) {
        before = next + 1;
      }
    }
    return pieces.subList(0, Math.min(before + 1, pieces.size()));
  }

  private static String whyNoBase(List<Base> all, Instant at) {
    if (all.isEmpty()) {
      return "the archive has no base yet; see the archiver's log";
    }
    return all.getFirst().cutByMs() > at.toEpochMilli()
        ? "the archive's first moment is "
            + all.getFirst().manifest().taken()
            + "; name a later one"
        : "every base before that lacks a file. Put it back, or name a moment after the next base";
  }

  private List<Series> requireWhole(String className) throws IOException {
    long atMs = at.toEpochMilli();
    List<Series> all = archive.series(className);
    Timeline timeline = archive.timeline(all);
    var clusters = new TreeSet<>(base.manifest().parts().stream().map(ClassSize::cluster).toList());
    var gaps = new ArrayList<Gap>();
    for (Series each : all) {
      for (Series.Piece piece : each.after(base.batchOf(each))) {
        Coverage coverage = archive.coverage(piece.item());
        coverage
            .clustersSince()
            .forEach(
                (cluster, sinceMs) -> {
                  // A merged file also tells of those that had gone before the base.
                  Coverage.Seat seat = coverage.seats().get(cluster);
                  boolean afterBase =
                      seat != null
                          ? seat.batch() > base.batchOf(each)
                          : piece.first() > base.batchOf(each)
                              || sinceMs >= base.beganMs() - Timeline.BEHIND_MS;
                  if (sinceMs < atMs && afterBase) {
                    clusters.add(cluster);
                  }
                });
      }
      timeline.of(each.name()).gaps().stream()
          .filter(gap -> gap.batch() > base.batchOf(each))
          .forEach(gaps::add);
    }
    clusters.forEach(
        cluster -> gaps.add(new Gap(cluster, timeline.throughMs(cluster), Gap.OPEN, 0)));
    for (Gap gap : gaps) {
      if (gap.fromMs() <= atMs && clusters.contains(gap.cluster())) {
        throw CommandFailure.refused(
            "class %s: %s. Name a moment before that, or after the next base"
                .formatted(className, gap.describe()));
      }
    }
    classCount = Math.max(classCount, timeline.classCountAt(atMs));
    // What comes late from a cluster that had left is older than the base, whatever its time.
    var left = new HashSet<>(Objects.requireNonNullElse(base.owing(), Set.of()));
    left.removeAll(clusters);
    return all.stream().filter(each -> !left.contains(each.name().cluster())).toList();
  }

  Built build(Path dir) throws IOException {
    for (String className : series.keySet()) {
      walk(className, (number, before, change) -> note(className, number, before, change), _ -> {});
    }
    for (String className : series.keySet()) {
      excuseErased(className);
    }
    int setBack = causes.settle();
    var folder = new BackupFolder(dir);
    try {
      return new Built(write(folder), setBack);
    } catch (IOException | RuntimeException failure) {
      folder.discard();
      throw failure;
    }
  }

  /**
   * No step waits for one that was erased. A missing step may instead be by the next object of that
   * name, at a host whose clock is ahead, and then some later file has its ticket.
   */
  private void excuseErased(String className) throws IOException {
    var tickets = new HashMap<String, Set<Long>>();
    for (ObjectRef object : causes.withMissingSteps()) {
      if (object.getClassName().equals(className)
          && erasures.has(className, object.getId())
          && !madeAnew.contains(object)) {
        tickets.put(object.getId(), new HashSet<>());
      }
    }
    if (tickets.isEmpty()) {
      return;
    }
    var loaded = new HashSet<Long>();
    for (Change change : Archive.steadily(() -> sinceBase(className, tickets.keySet()))) {
      (LOADS.contains(change.kind()) ? loaded : requireNonNull(tickets.get(change.id())))
          .addAll(Causes.ticketsIn(change.parsedEnvelope()));
    }
    tickets.values().forEach(own -> own.removeAll(loaded));
    tickets.forEach((id, own) -> causes.excuse(Requests.name(className, id), own));
  }

  /** The newest files are read first, as they are the next to be merged. */
  private List<Change> sinceBase(String className, Set<String> ids) throws IOException {
    var found = new ArrayList<Change>();
    for (Series each : archive.series(className)) {
      for (Series.Piece piece : each.after(base.batchOf(each)).reversed()) {
        for (String id : ids) {
          archive
              .read(piece.item(), id, true)
              .where(change -> change.envelope().length > 0 && !erasures.hide(className, change))
              .forEach(found::add);
        }
      }
    }
    return found;
  }

  private boolean note(String className, int number, @Nullable Change before, Change change) {
    if (change.isInBase() && !change.deleted() && erasures.has(className, change.id())) {
      madeAnew.add(Requests.name(className, change.id()));
    }
    if (change.envelope().length > 0 || (before != null && before.envelope().length > 0)) {
      ObjectRef object = Requests.name(className, change.id());
      Envelope was = before == null ? Envelope.getDefaultInstance() : before.parsedEnvelope();
      if (LOADS.contains(change.kind())) {
        causes.addLoaded(object, number, was, change.parsedEnvelope());
      } else {
        boolean isNewVersion = before != null && change.version() > before.version();
        causes.add(object, number, was, change.parsedEnvelope(), isNewVersion);
      }
    }
    return true;
  }

  private BackupFolder.Manifest write(BackupFolder folder) throws IOException {
    BackupFolder.Manifest saved = base.manifest();
    List<LostIds> lostIds =
        requireNonNull(saved.losses()).ids().stream()
            .filter(each -> series.containsKey(each.className()))
            .toList();
    var era = new AtomicInteger(saved.era());
    try (var out = new MomentWriter(folder, lostIds)) {
      for (String className : series.keySet()) {
        walk(
            className,
            (number, _, change) -> causes.has(Requests.name(className, change.id()), number),
            last -> {
              era.accumulateAndGet(Epochs.eraOf(last.generation()), Math::max);
              out.add(className, last);
            });
      }
      List<ClassSize> parts = out.finishParts();
      var manifest =
          new BackupFolder.Manifest(
              BackupFolder.FORMAT_WITH_ENVELOPES,
              null,
              at.toString(),
              saved.version(),
              era.get(),
              saved.clusters(),
              saved.classes(),
              0,
              parts,
              new BackupFolder.Losses(out.finishAbsent(), lostIds),
              null,
              classCount > base.runs().size(),
              saved.origin(),
              new BackupFolder.OfMoment(
                  classCount,
                  List.copyOf(outdated),
                  List.copyOf(new UnsentLetters(archive).receiversAt(at.toEpochMilli()))),
              saved.closed(),
              saved.seats());
      folder.seal(manifest);
      return manifest;
    }
  }

  /** Offers each object's changes in order, and hands on the last one that was taken. */
  private void walk(String className, Visitor visitor, Consumer<Change> eachLast)
      throws IOException {
    Changes all = changes(className);
    Change next = all.next();
    while (next != null) {
      String id = next.id();
      Change last = null;
      boolean taking = true;
      for (int number = next.isInBase() ? 0 : 1; next != null && next.id().equals(id); number++) {
        taking = taking && follows(last, next) && visitor.takes(number, last, next);
        last = taking ? next : last;
        if (!taking && next.timeMs() < at.toEpochMilli() - CLOCK_ERROR_MS) {
          outdated.add(className + "/" + id);
        }
        next = all.next();
      }
      if (last != null) {
        eachLast.accept(last);
      }
    }
  }

  /**
   * With a clock ahead, the change before this one may have yet to be archived. What came before an
   * erasure is gone for good.
   */
  private boolean follows(@Nullable Change last, Change next) {
    boolean afterHole =
        last != null
            && !last.isInBase()
            && !next.kind().equals(Change.ERASE)
            && next.previousMs() != 0
            && next.previousMs() != last.timeMs();
    return !afterHole
        && next.timeMs() <= at.toEpochMilli()
        && next.previousMs() <= at.toEpochMilli();
  }

  private Changes changes(String className) throws IOException {
    var sources = new ArrayList<Changes>();
    for (Bucket.Item run : bases.runs(base, className)) {
      sources.add(archive.read(run, null, true));
    }
    for (Series each : requireNonNull(series.get(className))) {
      for (Series.Piece piece : piecesOf(each, skewMs() > Skew.TOLERATED_MS)) {
        sources.add(archive.read(piece.item(), null, true).where(base::precedes));
      }
    }
    return Changes.merged(sources).where(change -> !erasures.hide(className, change));
  }
}
