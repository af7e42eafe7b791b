package io.tenure.host.disk;

import com.google.protobuf.ByteString;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A data folder, as one of the core's threads uses it. Names and sizes are kept in memory, so that
 * only reads touch the file system on that thread: creating, writing and deleting can all wait for
 * its journal.
 */
public final class FolderDisk implements Disk, AutoCloseable {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]*");

  /** The space is asked for before every acknowledgement, and reading it takes system calls. */
  private static final long READING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Several times the reads of the store's scrub, which is all that an idle host makes. */
  private static final int BUSY_READS = 1_000;

  private static final String FOLDER_LANE = "/folder";

  private record Reading(long atNanos, long usableBytes, long totalBytes) {}

  private final Folder folder;
  private final FileStore fileSystem;
  private final long lock;
  private final long place;
  private final BootMemory bootMemory;
  private final SortedSet<Long> copiedAtMillis;
  private final long quotaBytes;
  private final Lanes lanes;
  private final ColdReads coldReads;
  private final Room room;
  private final Map<String, Long> sizes;
  private final Map<String, LargeFile> opened = new HashMap<>();
  private final AtomicLong usedBytes;
  private final boolean ownsFolder;
  private @Nullable Reading reading;

  /** All that were asked for so far. Each waits behind the writes to its own file. */
  private CompletableFuture<?> unlinks = CompletableFuture.allOf();

  private FolderDisk(Folder folder, OptionalLong quotaBytes, Executor core) throws IOException {
    this.folder = folder;
    ownsFolder = true;
    sizes = new ConcurrentSkipListMap<>();
    usedBytes = new AtomicLong();
    this.lock = folder.lockId();
    place = Place.HERE.of(folder.files());
    bootMemory = BootFile.open(BootFile.usualFolder(), lock);
    this.fileSystem = Files.getFileStore(folder.files());
    this.quotaBytes = quotaBytes.orElse(Long.MAX_VALUE);
    this.lanes = new Lanes(core);
    this.coldReads = new ColdReads(lanes::reply);
    this.room =
        new Room(
            folder.reserve(),
            fileSystem::getUsableSpace,
            Math.min(this.quotaBytes, fileSystem.getTotalSpace()));
    folder.recover().forEach(this::resize);
    copiedAtMillis = folder.copiedAtMillis();
    forgetPassedFaults();
  }

  private FolderDisk(FolderDisk first, Executor thread) {
    folder = first.folder;
    ownsFolder = false;
    sizes = first.sizes;
    usedBytes = first.usedBytes;
    lock = first.lock;
    place = first.place;
    bootMemory = first.bootMemory;
    fileSystem = first.fileSystem;
    quotaBytes = first.quotaBytes;
    room = first.room;
    copiedAtMillis = first.copiedAtMillis;
    lanes = new Lanes(thread);
    coldReads = new ColdReads(lanes::reply);
  }

  /** The same folder for another thread, which keeps to its own files. Close it before this one. */
  public FolderDisk forThread(Executor thread) {
    return new FolderDisk(this, thread);
  }

  /**
   * Takes a folder, creating it if it is absent.
   *
   * @param core runs callbacks; a failed write is thrown there, and must stop the process
   * @throws IOException with a message for the operator, if the folder cannot be used
   */
  public static FolderDisk open(Path path, OptionalLong quotaBytes, Executor core)
      throws IOException {
    Folder folder = Folder.take(path);
    try {
      return new FolderDisk(folder, quotaBytes, core);
    } catch (IOException unreadable) {
      folder.close();
      throw unreadable;
    }
  }

  @Override
  public @Nullable ByteString load(String name) {
    return sizes.containsKey(name) ? SmallFile.load(path(name), folder.failedRead(name)) : null;
  }

  @Override
  public void save(String name, ByteString contents, Runnable synced) {
    Path path = path(name);
    resize(name, SmallFile.sizeOf(contents));
    lanes.run(name, () -> room.patiently(() -> SmallFile.save(path, contents)), synced);
  }

  @Override
  public Disk.File open(String name) {
    LargeFile file = opened.get(name);
    if (file == null) {
      Path path = path(name);
      Long size = sizes.get(name);
      file =
          new LargeFile(
              path, folder.failedRead(name), lanes, coldReads, room, grown -> resize(name, grown));
      if (size == null) {
        file.create();
      } else {
        file.reopen(size);
      }
      opened.put(name, file);
    }
    return file;
  }

  @Override
  public List<String> list() {
    return List.copyOf(sizes.keySet());
  }

  @Override
  public void delete(String name) {
    Long size = sizes.remove(name);
    if (size == null) {
      return;
    }
    usedBytes.addAndGet(-size);
    LargeFile file = opened.remove(name);
    if (file != null) {
      file.close();
    }
    Path path = path(name);
    var unlinked = new CompletableFuture<@Nullable Void>();
    unlinks = CompletableFuture.allOf(unlinks, unlinked);
    lanes.run(name, () -> Files.deleteIfExists(path), () -> unlinked.complete(null));
  }

  @Override
  public void syncDeletions(Runnable synced) {
    var _ = unlinks.thenRun(() -> lanes.run(FOLDER_LANE, () -> Folder.syncName(path("_")), synced));
  }

  @Override
  public long lock() {
    return lock;
  }

  @Override
  public long place() {
    return place;
  }

  @Override
  public BootMemory bootMemory() {
    return bootMemory;
  }

  @Override
  public SortedSet<Long> copiedAtMillis() {
    return copiedAtMillis;
  }

  @Override
  public long freeBytes() {
    return Math.clamp(quotaBytes - usedBytes.get(), 0, freeBytesPastQuota());
  }

  @Override
  public long freeBytesPastQuota() {
    return space().usableBytes();
  }

  @Override
  public long capacityBytes() {
    return Math.min(quotaBytes, space().totalBytes());
  }

  @Override
  public boolean readsAreCold() {
    return coldReads.areWorthFetching();
  }

  @Override
  public void readElsewhere(List<Read> reads, Runnable done) {
    coldReads.shareOut(
        reads, read -> ((LargeFile) read.file()).tryRead(read.offset(), read.into()), done);
  }

  @Override
  public void writeInOrder(Write first, Runnable firstSynced, Write second, Runnable synced) {
    Runnable next = ((LargeFile) second.file()).writeLater(second, synced);
    ((LargeFile) first.file()).write(first, firstSynced, next);
  }

  /**
   * Call each second. The files are mapped while they are read often and take no more than {@code
   * memoryBytes}. Mapped pages count as the process's own, which an idle host should not have; and
   * a mapped page that is not in memory is read with many of its neighbours.
   */
  public void remap(long memoryBytes) {
    long reads = opened.values().stream().mapToLong(LargeFile::takeReads).sum();
    boolean wanted = reads >= BUSY_READS && usedBytes.get() <= memoryBytes;
    opened.values().forEach(wanted ? LargeFile::map : LargeFile::unmap);
  }

  /** Finishes the writes under way, then lets go of the folder. The core must have stopped. */
  @Override
  public void close() throws IOException {
    opened.values().forEach(LargeFile::close);
    opened.clear();
    room.close();
    lanes.close();
    coldReads.close();
    if (ownsFolder) {
      folder.close();
    }
  }

  private void forgetPassedFaults() throws IOException {
    String prefix = folder.failedRead("").getFileName().toString();
    try (var notes = Files.newDirectoryStream(folder.files().getParent(), prefix + "?*")) {
      for (Path note : notes) {
        String name = note.getFileName().toString().substring(prefix.length());
        BadPages.forgetIfSound(folder.files().resolve(name), note);
      }
    }
  }

  private Reading space() {
    long now = System.nanoTime();
    if (reading == null || now - reading.atNanos() > READING_NANOS) {
      try {
        reading = new Reading(now, fileSystem.getUsableSpace(), fileSystem.getTotalSpace());
      } catch (IOException failed) {
        throw new UncheckedIOException("Cannot read the free space of " + folder.files(), failed);
      }
      if (room.timeToReserve(reading.usableBytes())) {
        lanes.run(folder.reserve().toString(), room::reserve);
      }
    }
    return reading;
  }

  private void resize(String name, long size) {
    Long before = sizes.put(name, size);
    usedBytes.addAndGet(size - (before == null ? 0 : before));
  }

  private Path path(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("Not a file name: " + name);
    }
    return folder.files().resolve(name);
  }
}
