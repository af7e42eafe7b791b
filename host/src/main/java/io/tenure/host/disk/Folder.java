package io.tenure.host.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data folder that this process alone uses, in a format that it knows. */
final class Folder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Folder.class);
  private static final String FORMAT = "tenure-data 1";
  private static final String DRAFT_SUFFIX = "~";
  private static final String CANARY = "CANARY";
  private static final int SYNCING_THREADS = 16;

  /** From a small file's write to its rename, by times that may be whole seconds. */
  private static final long RENAME_MILLIS = 2_000;

  private final Path root;
  private final FileChannel lock;

  private Folder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  static Folder take(Path path) throws IOException {
    Path root = path.toAbsolutePath();
    Folder folder;
    try {
      createDurably(root);
      folder = new Folder(root, FileChannel.open(root.resolve("LOCK"), CREATE, WRITE));
    } catch (FileSystemException refused) {
      throw new IOException(
          "Cannot write to the data folder "
              + root
              + ". Name a folder that this user may write to.",
          refused);
    }
    try {
      folder.lock();
      folder.checkFormat();
      return folder;
    } catch (IOException refused) {
      folder.close();
      throw refused;
    }
  }

  /** Apart from the marker and the lock, so that whatever else is put in the folder is harmless. */
  Path files() {
    return root.resolve("files");
  }

  /** For {@link BadPages}. */
  Path failedRead(String name) {
    return root.resolve("UNREADABLE-" + name);
  }

  long lockId() throws IOException {
    return Place.fingerprint(Boot.nameOf(root.resolve("LOCK")));
  }

  /**
   * No program can choose when a file was born. A copy of all the files makes or writes the canary,
   * which a host never does twice. One that replaces only what differs must keep the files' times
   * to know that, so it leaves files that are {@linkplain #isRedated redated}.
   */
  SortedSet<Long> copiedAtMillis() throws IOException {
    if (hasBirthTimes()) {
      return copiedAtMillis(BasicFileAttributes::creationTime);
    }
    LOG.warn(
        "The file system of {} keeps no birth times, so a chown or chmod of its files will look like"
            + " a copy that was put back. XFS v5 has them, as has ext4 with inodes of 256 bytes",
        root);
    return copiedAtMillisWithoutBirths();
  }

  /** Where there are none, Java gives the time of the last write in their place. */
  private boolean hasBirthTimes() throws IOException {
    FileTime written = Files.getLastModifiedTime(files());
    Files.setLastModifiedTime(files(), FileTime.from(written.toInstant().plus(Duration.ofDays(1))));
    BasicFileAttributes redated = attributes(files());
    Files.setLastModifiedTime(files(), written);
    return !redated.creationTime().equals(redated.lastModifiedTime());
  }

  /** Nor can a program choose when an inode last changed, which is then long after its write. */
  SortedSet<Long> copiedAtMillisWithoutBirths() throws IOException {
    Path canary = canary();
    var times = new ArrayList<>(List.of(Files.getLastModifiedTime(canary)));
    for (Path path : Stream.concat(Stream.of(canary), contents().stream()).toList()) {
      FileTime changed = changed(path);
      if (changed.toMillis() - Files.getLastModifiedTime(path).toMillis() > RENAME_MILLIS) {
        times.add(changed);
      }
    }
    return millis(times);
  }

  /** A test cannot set the kernel's clock back, so it moves the births ahead instead. */
  SortedSet<Long> copiedAtMillis(Function<BasicFileAttributes, FileTime> birth) throws IOException {
    BasicFileAttributes made = attributes(canary());
    var times = new ArrayList<>(List.of(birth.apply(made), made.lastModifiedTime()));
    for (Path path : contents()) {
      BasicFileAttributes file = attributes(path);
      if (isRedated(birth.apply(file), file.lastModifiedTime(), changed(path))) {
        times.add(birth.apply(file));
      }
    }
    return millis(times);
  }

  private Path canary() throws IOException {
    Path canary = files().resolve(CANARY);
    try {
      if (!Files.exists(canary)) {
        replace(canary, new byte[0]);
      }
      return canary;
    } catch (IOException failed) {
      if (!NoRoom.caused(failed)) {
        throw failed;
      }
      // A full disk must not keep a host from starting.
      return root.resolve("FORMAT");
    }
  }

  private static FileTime changed(Path file) throws IOException {
    return (FileTime) Files.getAttribute(file, "unix:ctime");
  }

  private static SortedSet<Long> millis(List<FileTime> times) {
    return times.stream()
        .map(time -> Math.max(1, time.toMillis()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Whether a program has dated the last write outside the file's life. A write under a clock that
   * was set back gives its time to the inode's last change too, which no program can choose.
   */
  private static boolean isRedated(FileTime born, FileTime written, FileTime changed) {
    return Integer.signum(written.compareTo(born)) * Integer.signum(written.compareTo(changed)) > 0;
  }

  private static BasicFileAttributes attributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  Path reserve() {
    return root.resolve("RESERVE");
  }

  /**
   * Each file's size. A killed process leaves writes that can be read but are not yet on the disk,
   * so everything is synced before it is relied on.
   */
  Map<String, Long> recover() throws IOException {
    var sizes = new TreeMap<String, Long>();
    for (Path file : contents()) {
      String name = file.getFileName().toString();
      if (name.endsWith(DRAFT_SUFFIX)) {
        Files.delete(file);
      } else {
        sizes.put(name, Files.size(file));
      }
    }
    syncSideBySide(contents());
    sync(files());
    sync(root);
    return sizes;
  }

  /** A crash leaves the old contents or the new. */
  static void replace(Path file, byte[] contents) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + DRAFT_SUFFIX);
    // Synced where it was written: a descriptor opened later may never hear of a failed write-back.
    try (var out = OwnerOnly.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
      Channels.newOutputStream(out).write(contents);
      out.force(true);
    }
    Files.move(draft, file, ATOMIC_MOVE);
    syncName(file);
  }

  /** A new name is durable only once its directory is synced. */
  static void syncName(Path path) throws IOException {
    sync(path.resolveSibling("."));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void lock() throws IOException {
    String inUse =
        "The data folder "
            + root
            + " is in use by another host. Stop that one, or name another folder.";
    try {
      if (lock.tryLock() == null) {
        throw new IOException(inUse);
      }
    } catch (OverlappingFileLockException inThisProcess) {
      throw new IOException(inUse, inThisProcess);
    }
  }

  private void checkFormat() throws IOException {
    Path marker = root.resolve("FORMAT");
    if (Files.exists(marker)) {
      String found;
      try (InputStream in = Files.newInputStream(marker)) {
        found = new String(in.readNBytes(64), UTF_8).replaceAll("[^ -~]", "").strip();
      } catch (IOException unreadable) {
        throw new IOException(
            "Cannot read %s (%s). Write it anew, with the line that the cluster's other hosts have in theirs."
                .formatted(marker, unreadable),
            unreadable);
      }
      if (!found.equals(FORMAT)) {
        throw new IOException(
            "The data folder %s has the format \"%s\", and this build reads only \"%s\". Run the build that wrote it, or name an empty folder."
                .formatted(root, found, FORMAT));
      }
    } else if (Files.exists(files()) && !contents().isEmpty()) {
      throw new IOException(
          "The data folder "
              + root
              + " has files but no FORMAT. Restore that file, or name an empty folder.");
    } else {
      replace(marker, (FORMAT + "\n").getBytes(UTF_8));
    }
    createDurably(files());
    OwnerOnly.restrict(files());
  }

  private List<Path> contents() throws IOException {
    try (Stream<Path> listed = Files.list(files())) {
      return listed.filter(file -> !file.endsWith(CANARY)).toList();
    }
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  /** A large log has hundreds of files, whose flushes the device can then share. */
  private static void syncSideBySide(List<Path> files) throws IOException {
    try (var threads = Executors.newFixedThreadPool(SYNCING_THREADS)) {
      var syncs = new ArrayList<Future<Path>>();
      for (Path file : files) {
        syncs.add(
            threads.submit(
                () -> {
                  sync(file);
                  return file;
                }));
      }
      for (Future<Path> sync : syncs) {
        sync.get();
      }
    } catch (ExecutionException | InterruptedException failed) {
      throw failed.getCause() instanceof IOException cause ? cause : new IOException(failed);
    }
  }

  private static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
