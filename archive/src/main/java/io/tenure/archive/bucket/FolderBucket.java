package io.tenure.archive.bucket;

import static java.util.Objects.requireNonNull;

import io.tenure.host.disk.OwnerOnly;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A file gets its name by a hard link, which unlike a rename fails if the name is taken. */
final class FolderBucket implements Bucket {
  /** A host on the same disk then never syncs behind the gigabytes of a merged file. */
  private static final int SYNC_BYTES = 4 << 20;

  private final Path root;

  /** A folder's name may not be durable though it exists, if its maker was killed. */
  private final Set<Path> durableFolders = ConcurrentHashMap.newKeySet();

  FolderBucket(Path root) {
    this.root = root;
  }

  @Override
  public List<Item> list(String prefix) throws IOException {
    var items = new ArrayList<Item>();
    Files.walkFileTree(
        root.resolve(prefix),
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            items.add(
                new Item(
                    root.relativize(file).toString(),
                    attributes.size(),
                    attributes.lastModifiedTime().toMillis()));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return items;
  }

  @Override
  public boolean create(String name, Spool contents) throws IOException {
    Path file = root.resolve(name);
    Path partial = folder(root.resolve(PARTIAL)).resolve(UUID.randomUUID().toString());
    FileChannel in = contents.file();
    try (var out =
        OwnerOnly.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      do {
        in.transferTo(out.position(), SYNC_BYTES, out);
        out.force(true);
      } while (out.position() < in.size());
      Path parent = folder(requireNonNull(file.getParent()));
      try {
        Files.createLink(file, partial);
        return true;
      } catch (FileAlreadyExistsException taken) {
        return false;
      } finally {
        sync(parent); // Whoever took the name may have been killed before doing so.
      }
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  @Override
  public void read(String name, long offset, ByteBuffer into) throws IOException {
    try (var file = FileChannel.open(root.resolve(name))) {
      file.position(offset);
      while (into.hasRemaining()) {
        if (file.read(into) < 0) {
          throw new EOFException(name + " is cut short");
        }
      }
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    syncTree(root);
  }

  private static void syncTree(Path folder) throws IOException {
    try (var children = Files.newDirectoryStream(folder, Files::isDirectory)) {
      for (Path child : children) {
        if (Files.isWritable(child)) { // Unlike lost+found.
          syncTree(child);
        }
      }
    }
    sync(folder);
  }

  private Path folder(Path path) throws IOException {
    Path parent = path.getParent();
    // No archiver has made a name in a folder that it cannot write to.
    boolean isDone =
        parent == null
            || (Files.isDirectory(path)
                && (durableFolders.contains(path) || !Files.isWritable(parent)));
    if (!isDone) {
      folder(requireNonNull(parent));
      Files.createDirectories(path);
      sync(parent);
      durableFolders.add(path);
    }
    return path;
  }

  private static void sync(Path folder) throws IOException {
    try (var entries = FileChannel.open(folder)) {
      entries.force(true);
    }
  }
}
