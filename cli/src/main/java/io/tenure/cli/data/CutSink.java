package io.tenure.cli.data;

import io.tenure.core.wire.CutRecord;
import io.tenure.host.api.BackupRoutes;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** What one cut is read into: a backup's folder, or an archive's base. */
public interface CutSink {
  /** Takes lines from several threads. */
  interface Part extends Closeable {
    void appendRecords(List<CutRecord> records);

    void appendAbsent(List<BackupRoutes.Absent> lines);

    /** Gives the number of lines. */
    long finish() throws IOException;

    long stateBytes();
  }

  Part writer(String className, String cluster) throws IOException;

  Part absentWriter() throws IOException;

  /** A backup format that can hold what has been written. */
  int format(boolean withLosses);

  /** Makes it whole, once every part is finished. */
  void seal(BackupFolder.Manifest manifest) throws IOException;

  /** Deletes what has been written. */
  void discard() throws IOException;
}
