package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.store.LastPage;
import io.tenure.core.store.MarkFiles;
import io.tenure.core.store.Parity;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.VoterCheckpoint;
import io.tenure.core.wire.VoterDelta;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's state on disk: a checkpoint, and a log of changes since. The log is overwritten from
 * its start after each checkpoint; the checkpoint's salt keeps older records from being read.
 *
 * <p>Each record is written together with a {@linkplain MarkFiles mark}, which has a copy of it
 * from the start of its page. So the mark is true whether or not the log's write lands, and need
 * not wait for it, which on slow disks would cost a leader its quorum. A bad record that neither
 * that nor its {@link Parity} can mend ends the log, which is known to be short if it then ends
 * below the mark. A bad checkpoint with no copy is an empty disk. The caller has one write open at
 * a time.
 */
final class RaftFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftFiles.class);
  private static final String CHECKPOINT = "controller.raft";

  /** A sole voter has no other to take the state from. */
  private static final String COPY = CHECKPOINT + ".copy";

  private static final String LOG = "controller.log";
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int MAX_LOG_BYTES = 64 << 20;

  private final Ports ports;
  private final long disk;
  private final MarkFiles marks;
  private final LastPage lastPage = new LastPage();
  private long salt;
  private int logEnd;
  private boolean checkpointed;
  private boolean endedInBadRecord;

  RaftFiles(Ports ports, long disk) {
    this.disk = disk;
    this.ports = ports;
    marks = new MarkFiles(ports.disk(), "controller.mark-");
  }

  VoterCheckpoint load() {
    ByteString first = ports.disk().load(CHECKPOINT);
    ByteString bytes = first != null ? first : ports.disk().load(COPY);
    if (bytes == null) {
      return VoterCheckpoint.getDefaultInstance();
    }
    VoterCheckpoint checkpoint = Formats.parse(VoterCheckpoint.parser(), bytes);
    Formats.requireKnown(CHECKPOINT, checkpoint.getFormat());
    if (checkpoint.getDisk() != disk) {
      return VoterCheckpoint.getDefaultInstance();
    }
    salt = checkpoint.getSalt();
    var state = checkpoint.toBuilder();
    if (first == null) {
      // An earlier release may have gone on without keeping the copy up to date.
      LOGGER.warn("{} finds {} damaged, and reads its copy", ports.self(), CHECKPOINT);
      state.setTruncated(true);
    }
    var entries = new ArrayList<ControlEntry>(checkpoint.getEntriesList());
    Disk.File file = ports.disk().open(LOG);
    MarkFiles.Mark mark = marks.recover(salt);
    int markedEnd = mark == null ? 0 : (int) mark.end();
    ByteString copy = mark == null ? ByteString.EMPTY : mark.note().getBody();
    ByteBuffer log = ByteBuffer.allocate(Math.max(markedEnd, Math.toIntExact(file.size())));
    file.read(0, log);
    // The file can stay as it is, since the next write is a checkpoint.
    boolean restored = new Parity.Patch(markedEnd - copy.size(), copy).applyTo(log);
    if (!Parity.mend(log, (int) salt).isEmpty() || restored) {
      LOGGER.warn("The last write to {} was torn or damaged, and is mended", LOG);
      ports.probe().count("controller_log_mended");
    }
    int at = 0;
    for (ByteString body = recordAt(log, at); body != null; body = recordAt(log, at)) {
      VoterDelta delta = Formats.parse(VoterDelta.parser(), body);
      if (delta.hasBallot()) {
        state.setBallot(delta.getBallot());
      }
      entries.subList(delta.getKept(), entries.size()).clear();
      entries.addAll(delta.getEntriesList());
      at += HEADER_BYTES + body.size();
    }
    // A crash tears only the last record, so one beyond the gap shows that synced data is lost.
    if (at < markedEnd
        || IntStream.range(at, log.capacity()).anyMatch(later -> recordAt(log, later) != null)) {
      LOGGER.warn("{} finds {} damaged at byte {}, and drops the rest", ports.self(), LOG, at);
      ports.probe().count("controller_log_damaged");
      state.setTruncated(true);
    }
    if (mark != null && at < markedEnd) {
      ControlMark reached = Formats.parse(ControlMark.parser(), mark.note().getHead());
      state.setOnceReached(Marks.later(reached, state.getOnceReached()));
    }
    endedInBadRecord =
        at + HEADER_BYTES <= log.capacity() && (hasSalt(log, at) || bodyAt(log, at) != null);
    return state.clearEntries().addAllEntries(entries).build();
  }

  /** Whether {@link #load} met a last record that is either torn or damaged. */
  boolean endedInBadRecord() {
    return endedInBadRecord;
  }

  /** A record is half of the salt, a length, a checksum and the body. */
  private @Nullable ByteString recordAt(ByteBuffer log, int at) {
    return at + HEADER_BYTES <= log.capacity() && hasSalt(log, at) ? bodyAt(log, at) : null;
  }

  private boolean hasSalt(ByteBuffer log, int at) {
    return log.getInt(at) == (int) salt;
  }

  private @Nullable ByteString bodyAt(ByteBuffer log, int at) {
    int room = log.capacity() - at - HEADER_BYTES;
    int length = log.getInt(at + Integer.BYTES);
    if (length < 0 || length > room) {
      return null;
    }
    ByteString body = ByteString.copyFrom(log.slice(at + HEADER_BYTES, length));
    return log.getInt(at + 2 * Integer.BYTES) == checksum(at, body) ? body : null;
  }

  /** Never after a restart: records beyond a damaged one must not come back to life. */
  boolean mayAppend() {
    return checkpointed && logEnd < MAX_LOG_BYTES;
  }

  void checkpoint(VoterCheckpoint.Builder state, boolean sole, Runnable synced) {
    salt = ports.random().nextLong();
    logEnd = 0;
    checkpointed = true;
    ByteString bytes =
        state.setFormat(Formats.VERSION).setDisk(disk).setSalt(salt).build().toByteString();
    if (sole) {
      ports.disk().save(CHECKPOINT, bytes, () -> ports.disk().save(COPY, bytes, synced));
    } else {
      ports.disk().delete(COPY);
      ports.disk().save(CHECKPOINT, bytes, synced);
    }
  }

  /**
   * @param last where the voter's entries then end
   */
  void append(VoterDelta delta, ControlMark last, Runnable synced) {
    ByteString body = delta.toByteString();
    int offset = logEnd;
    logEnd += HEADER_BYTES + body.size();
    var parity = new Parity(offset);
    ByteBuffer record = ByteBuffer.allocate(Parity.end(offset, logEnd) - offset);
    body.copyTo(record.putInt((int) salt).putInt(body.size()).putInt(checksum(offset, body)));
    parity.add(record, 0, record.position());
    ByteString before = offset == 0 ? ByteString.EMPTY : lastPage.bytes();
    ByteString copy = before.concat(ByteString.copyFrom(record.array(), 0, record.position()));
    lastPage.add(offset, record, record.position());
    parity.writeTo(record, offset, (int) salt);
    var note = ShardEntry.newBuilder().setHead(last.toByteString()).setBody(copy);
    var write = new Disk.Write(ports.disk().open(LOG), offset, record.clear());
    ports
        .disk()
        .writeBoth(write, marks.next(new MarkFiles.Mark(salt, logEnd, note.build())), synced);
  }

  private int checksum(long offset, ByteString body) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(salt).putLong(offset).flip());
    crc.update(body.asReadOnlyByteBuffer());
    return (int) crc.getValue();
  }
}
