package io.tenure.core.shard.terms;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.CommitReceipts;
import io.tenure.core.wire.ReceiptFile;
import java.time.Duration;

/**
 * The receipts that a voter has heard. They reach its disk a little later, so as to outlast a
 * restart of every voter. Nothing waits for that, and a lost file only loses evidence.
 */
final class HeardReceipts {
  private static final String FILE = "controller.receipts";
  private static final long SAVE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Ports ports;
  private final ReceiptBook book = new ReceiptBook();
  private Runnable listener = () -> {};
  private boolean unsaved;

  /** Until the sync, so that saves do not pile up before a full disk. */
  private boolean saving;

  HeardReceipts(Ports ports) {
    this.ports = ports;
    ByteString stored = ports.disk().load(FILE);
    if (stored != null) {
      ReceiptFile file = Formats.parse(ReceiptFile.parser(), stored);
      Formats.requireKnown(FILE, file.getFormat());
      book.add(file.getContents());
    }
  }

  void onAdd(Runnable listener) {
    this.listener = listener;
  }

  void add(CommitReceipts more) {
    book.add(more);
    unsaved = true;
    saveSoon();
    listener.run();
  }

  long committed(long shard, long term) {
    return book.committed(shard, term);
  }

  CommitReceipts snapshot() {
    return book.snapshot();
  }

  private void saveSoon() {
    if (unsaved && !saving) {
      saving = true;
      ports.scheduler().after(SAVE_DELAY_NANOS, this::save);
    }
  }

  private void save() {
    unsaved = false;
    var file = ReceiptFile.newBuilder().setFormat(Formats.VERSION).setContents(book.snapshot());
    ports.disk().save(FILE, file.build().toByteString(), this::saved);
  }

  private void saved() {
    saving = false;
    saveSoon();
  }
}
