package io.tenure.archive;

import com.google.protobuf.ByteString;
import io.tenure.archive.files.Change;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.ClassSize;
import io.tenure.core.backup.LostIds;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Deals a moment's objects into the files of a backup. */
final class MomentWriter implements Closeable {
  private record Part(String className, String cluster) {}

  private final BackupFolder folder;
  private final List<LostIds> lostIds;
  private final BackupFolder.Writer absent;
  private final Map<Part, BackupFolder.Writer> parts = new LinkedHashMap<>();

  MomentWriter(BackupFolder folder, List<LostIds> lostIds) throws IOException {
    this.folder = folder;
    this.lostIds = lostIds;
    absent = folder.absentWriter();
  }

  void add(String className, Change last) {
    if (last.deleted()) {
      addIfItMatters(className, last);
      return;
    }
    var object =
        SavedObject.newBuilder()
            .setId(last.id())
            .setVersion(last.version())
            .setState(ByteString.copyFrom(last.state()))
            .setEnvelope(ByteString.copyFrom(last.envelope()));
    parts
        .computeIfAbsent(new Part(className, last.cluster()), this::open)
        .append(List.of(object.build()));
  }

  private void addIfItMatters(String className, Change gone) {
    Absence absence =
        Absence.newBuilder()
            .setId(gone.id())
            .setLost(gone.kind().equals(Change.LOST))
            .setPostsAfterMs(gone.parsedEnvelope().getPostsAfterMs())
            .build();
    if (absence.getLost()
        || absence.getPostsAfterMs() > 0
        || lostIds.stream()
            .anyMatch(lost -> lost.className().equals(className) && lost.covers(gone.id()))) {
      absent.appendAbsent(List.of(BackupRoutes.Absent.of(className, absence)));
    }
  }

  private BackupFolder.Writer open(Part part) {
    try {
      return folder.new Writer(part.className(), part.cluster());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  List<ClassSize> finishParts() throws IOException {
    var sizes = new ArrayList<ClassSize>();
    for (var each : parts.entrySet()) {
      sizes.add(
          new ClassSize(
              each.getKey().className(),
              each.getKey().cluster(),
              each.getValue().finish(),
              each.getValue().stateBytes()));
    }
    return sizes;
  }

  long finishAbsent() throws IOException {
    return absent.finish();
  }

  @Override
  public void close() throws IOException {
    absent.close();
    for (BackupFolder.Writer writer : parts.values()) {
      writer.close();
    }
  }
}
