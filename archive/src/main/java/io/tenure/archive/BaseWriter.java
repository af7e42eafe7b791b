package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.LostDeletions;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.CutSink;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.FeedChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** Stores a cut as a base while it is read, so that its states lie nowhere but in the archive. */
final class BaseWriter implements CutSink {
  private static final long MOST_HELD_BYTES = 128 << 20;

  private final long beganMs = System.currentTimeMillis();
  private final Archive archive;
  private final Bases bases;
  private final Map<String, Long> batches;
  private final Set<String> owing;
  private final Runnable afterPage;
  private final int classCount;
  private final Map<Long, List<Gap>> gapsByFeed;
  private final Map<String, Runs> byClass = new TreeMap<>();
  private long heldBytes;

  /**
   * Is made before the cut.
   *
   * @param gapsByFeed those since the last base
   */
  BaseWriter(
      Archive archive,
      Map<String, Long> batches,
      Set<String> owing,
      int classCount,
      Map<Long, List<Gap>> gapsByFeed,
      Runnable afterPage) {
    this.owing = owing;
    this.afterPage = afterPage;
    this.archive = archive;
    this.batches = batches;
    this.classCount = classCount;
    this.gapsByFeed = gapsByFeed;
    bases = new Bases(archive);
  }

  @Override
  public Part writer(String className, String cluster) {
    return new Rows(className, cluster);
  }

  @Override
  public Part absentWriter() {
    return new Rows("", "");
  }

  @Override
  public int format(boolean withLosses) {
    return BackupFolder.FORMAT_WITH_ENVELOPES;
  }

  @Override
  public synchronized void seal(BackupFolder.Manifest manifest) throws IOException {
    var counts = new TreeMap<String, Integer>();
    for (String className : manifest.classes().keySet()) {
      Runs runs = byClass.computeIfAbsent(className, Runs::new);
      runs.store();
      counts.put(className, runs.count);
    }
    var base = new Base(beganMs, manifest, batches, classCount, counts, owing);
    OptionalLong fromMs = gaps().stream().mapToLong(Gap::fromMs).min();
    if (fromMs.isPresent()) {
      for (String className : counts.keySet()) {
        new LostDeletions(archive, base, className).oweSince(fromMs.getAsLong());
      }
    }
    bases.seal(base);
  }

  private List<Gap> gaps() {
    return gapsByFeed.values().stream().flatMap(List::stream).distinct().toList();
  }

  @Override
  public void discard() throws IOException {
    bases.discard(beganMs);
  }

  private synchronized void add(String className, Change row) {
    Runs runs = byClass.computeIfAbsent(className, Runs::new);
    (row.isInBase() ? runs.objects : runs.lastStates).add(row);
    runs.bytes += row.bytes();
    heldBytes += row.bytes();
    if (heldBytes >= MOST_HELD_BYTES) {
      try {
        Collections.max(byClass.values(), Comparator.comparingLong(each -> each.bytes)).store();
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private Optional<Change> changeInGap(CutRecord record) {
    FeedEntry entry = record.getStamp().getEntry();
    return gapsByFeed.getOrDefault(entry.getPosition().getFeed(), List.of()).stream()
        .filter(gap -> gap.contains(entry.getTimeMs()))
        .findAny()
        .map(gap -> Change.of(lastChange(record), gap.cluster(), List.of(), LastStates.BATCH));
  }

  private static FeedChange lastChange(CutRecord record) {
    SavedObject object = record.getObject();
    return FeedChange.newBuilder()
        .setId(object.getId())
        .setVersion(object.getVersion())
        .setStamp(record.getStamp())
        .setState(object.getState())
        .setEnvelope(object.getEnvelope())
        .build();
  }

  private final class Rows implements Part {
    private final String className;
    private final String cluster;
    private long lines;
    private long stateBytes;

    Rows(String className, String cluster) {
      this.className = className;
      this.cluster = cluster;
    }

    @Override
    public synchronized void appendRecords(List<CutRecord> records) {
      for (CutRecord record : records) {
        add(className, Change.inBase(record, cluster, beganMs));
        changeInGap(record).ifPresent(change -> add(className, change));
        stateBytes += record.getObject().getState().size();
      }
      lines += records.size();
      afterPage.run();
    }

    @Override
    public synchronized void appendAbsent(List<BackupRoutes.Absent> absent) {
      absent.forEach(each -> add(each.className(), Change.inBase(each, beganMs)));
      lines += absent.size();
    }

    @Override
    public synchronized long finish() {
      return lines;
    }

    @Override
    public synchronized long stateBytes() {
      return stateBytes;
    }

    @Override
    public void close() {}
  }

  private final class Runs {
    private final String className;
    private final List<Change> objects = new ArrayList<>();
    private final List<Change> lastStates = new ArrayList<>();
    private long bytes;
    private int count;

    Runs(String className) {
      this.className = className;
    }

    void store() throws IOException {
      bases.addRun(beganMs, className, count++, objects);
      if (!lastStates.isEmpty()) {
        new LastStates(archive, className).add(lastStates, gaps());
      }
      objects.clear();
      lastStates.clear();
      heldBytes -= bytes;
      bytes = 0;
    }
  }
}
