package io.tenure.core.port;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A host's data folder. Writes to one file finish in the order asked, and wait for no other file. A
 * write that finds the disk full waits for room. One that fails otherwise stops the process, since
 * nothing can be assumed of a disk after that. Names are letters, digits, dots, dashes and
 * underscores.
 */
public interface Disk {
  /** A small file's contents, or null if it is absent or fails its checksum. */
  @Nullable ByteString load(String name);

  /** Replaces a small file: a crash leaves the old contents or the new. */
  void save(String name, ByteString contents, Runnable synced);

  /** Opens a large file, creating it empty if it is absent. */
  File open(String name);

  /** The names of all files, sorted. */
  List<String> list();

  /** A crash may bring the file back, until a later {@link #syncDeletions} is done. */
  void delete(String name);

  /** Calls back once no crash can undo a deletion that was asked for before. */
  void syncDeletions(Runnable synced);

  /** What is left of the file system, or of the quota if that is less. */
  long freeBytes();

  /** What is left of the file system. */
  long freeBytesPastQuota();

  long capacityBytes();

  /**
   * Names the lock that this process has on the disk. Whoever had the same one before has ended. It
   * differs in any copy, and after the machine has been started again. Never zero.
   */
  long lock();

  /**
   * Names the machine, the volume and the folder. It is the same after a reboot, and differs where
   * an image of the disk is started on other hardware. Zero if that cannot be told.
   */
  long place();

  /** The same for every process that has the same {@link #lock}. */
  BootMemory bootMemory();

  /**
   * The wall times at which this folder, and the files that a copying program has left in it, were
   * made. A new one appears when an earlier copy is put back, though not if the file system or the
   * device is rolled back whole. Their order means nothing. Never empty, and all are positive.
   */
  SortedSet<Long> copiedAtMillis();

  /** Whether reads have lately had to wait for the device, so that they are worth fetching. */
  boolean readsAreCold();

  /**
   * Tries the reads on other threads, and calls back later. The buffers are the disk's until then.
   * One that fails, or whose file has changed meanwhile, may leave anything in its buffer.
   */
  void readElsewhere(List<Read> reads, Runnable done);

  /**
   * Makes two writes to different files, side by side. A crash before {@code synced} runs may keep
   * any part of each.
   */
  default void writeBoth(Write first, Write second, Runnable synced) {
    var left = new int[] {2};
    Runnable one =
        () -> {
          if (--left[0] == 0) {
            synced.run();
          }
        };
    first.start(one);
    second.start(one);
  }

  /**
   * Makes two writes to different files, the second only once the first has synced. A real disk
   * needs no turn of the caller's thread between them. The second file takes no other meanwhile.
   */
  default void writeInOrder(Write first, Runnable firstSynced, Write second, Runnable synced) {
    first.start(
        () -> {
          second.start(synced);
          firstSynced.run();
        });
  }

  /** The arguments of {@link File#read}. */
  record Read(File file, long offset, ByteBuffer into) {}

  /** The arguments of {@link File#write}. */
  record Write(File file, long offset, ByteBuffer data, Runnable finish) {
    public Write(File file, long offset, ByteBuffer data) {
      this(file, offset, data, () -> {});
    }

    public void start(Runnable synced) {
      file.write(offset, data, finish, synced);
    }
  }

  /** A large file. */
  interface File {
    long size();

    /** Fills the buffer, or as much of it as the file has. Sees every write that has synced. */
    void read(long offset, ByteBuffer into);

    /** Whether these bytes are known to need no {@link #fetch}. */
    default boolean isCached(long offset, int bytes) {
      return false;
    }

    /**
     * Calls back, later, once a {@link #read} of these bytes is unlikely to wait for the device.
     */
    void fetch(long offset, int bytes, Runnable fetched);

    /** The buffer is the disk's until {@code synced} runs. A crash before may keep any part. */
    void write(long offset, ByteBuffer data, Runnable synced);

    /** The same for a buffer that {@code finish} completes first, on any thread. */
    default void write(long offset, ByteBuffer data, Runnable finish, Runnable synced) {
      finish.run();
      write(offset, data, synced);
    }
  }
}
