package io.tenure.cli.data;

import com.google.protobuf.ByteString;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.LostIds;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.SavedObject;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.disk.OwnerOnly;
import io.tenure.host.json.Json;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A backup on disk: a file of JSON Lines for each class and cluster, one of the ids that were lost,
 * a manifest, and the checksums of them all. The checksums are written last, so a folder without
 * them is incomplete.
 */
public final class BackupFolder implements CutSink {
  static final int FORMAT = 1;

  /** Release 0.3.0 must refuse a backup with losses, as it would restore them as deleted. */
  static final int FORMAT_WITH_LOSSES = 2;

  /** Release 0.3.1 must refuse a backup with envelopes, as it would drop their letters. */
  public static final int FORMAT_WITH_ENVELOPES = 3;

  private static final String MANIFEST = "backup.json";
  private static final String ABSENT = "absent.jsonl";
  private static final String SUMS = "SHA256SUMS";

  /** About what a line has besides its id and state. */
  private static final int LINE_BYTES = 48;

  /** The disk then works all along, and has no backlog for its other users to wait behind. */
  private static final int SYNC_BYTES = 2 << 20;

  private final Path folder;
  private final List<Path> created = new ArrayList<>();
  private final Map<String, String> sums = new TreeMap<>();
  private final Set<ObjectRef> unreached = ConcurrentHashMap.newKeySet();
  private volatile boolean hasEnvelopes;
  private volatile BiPredicate<String, BackupRoutes.Line> leftOut = (_, _) -> false;
  private volatile UnaryOperator<BackupRoutes.Line> settled = line -> line;

  /**
   * What a backup has.
   *
   * @param asked when the cut was asked for; null for a moment, or before release 0.4.1
   * @param version of the configuration at the cut
   * @param losses null if a release before 0.3.1 took part
   * @param feeds for each feed of a class with history, the serial of its last change in the cut
   * @param partial whether the group had other classes, which a restore must leave alone
   * @param moment null unless it was built from an archive, by release 0.4.1 or later
   * @param closed the classes that were closed; null if none was, or before release 0.5.1
   * @param seats how many the group had had; null before release 0.5.1
   */
  public record Manifest(
      int format,
      @Nullable String asked,
      String taken,
      long version,
      int era,
      List<String> clusters,
      Map<String, ClassEntry> classes,
      int pausedMs,
      List<ClassSize> parts,
      @Nullable Losses losses,
      @Nullable Map<Long, Long> feeds,
      boolean partial,
      BackupRoutes.@Nullable Origin origin,
      @Nullable OfMoment moment,
      @Nullable List<String> closed,
      @Nullable Integer seats) {
    public long objects() {
      return parts.stream().mapToLong(ClassSize::objects).sum();
    }
  }

  /**
   * What was lost before a backup.
   *
   * @param absent how many lines name an id that was lost, or that is among {@code ids} and was not
   */
  public record Losses(long absent, List<LostIds> ids) {}

  /**
   * What only a moment has to tell.
   *
   * @param classCount how many classes the group had then, with history or not
   * @param outdated the objects, as CLASS/ID, that lack changes from well before it
   * @param unreached those that lack letters, whose senders are erased; null before release 0.5.1
   */
  public record OfMoment(int classCount, List<String> outdated, @Nullable List<String> unreached) {}

  private record Format(int format) {}

  public BackupFolder(Path folder) {
    this.folder = folder;
  }

  /** The backup that has this file as one of that class's, if there is one. */
  static Optional<BackupFolder> around(Path file, String className) {
    Path sums = file.toAbsolutePath().resolveSibling(SUMS);
    return Files.exists(sums) && Files.exists(sums.resolveSibling(MANIFEST))
        ? Optional.of(new BackupFolder(sums.resolveSibling(".")))
            .filter(
                backup ->
                    backup.open().parts().stream()
                        .anyMatch(part -> file.endsWith(name(className, part.cluster()))))
        : Optional.empty();
  }

  /** Takes one file's lines, from several threads. */
  public final class Writer implements Part {
    private final String name;
    private final MessageDigest digest = sha256();
    private final FileChannel file;
    private long objects;
    private long bytes;
    private long unsynced;

    public Writer(String className, String cluster) throws IOException {
      this(name(className, cluster));
    }

    private Writer(String name) throws IOException {
      this.name = name;
      file = create(name);
    }

    @Override
    public void appendRecords(List<CutRecord> records) {
      append(records.stream().map(CutRecord::getObject).toList());
    }

    /** Base64 needs no escapes, and the JDK's is many times faster than a JSON writer's. */
    public void append(List<SavedObject> lines) {
      var text =
          new ByteArrayOutputStream(
              lines.stream().mapToInt(each -> each.getSerializedSize() * 4 / 3 + LINE_BYTES).sum());
      for (SavedObject line : lines) {
        text.writeBytes(ascii("{\"id\":"));
        text.writeBytes(Json.write(line.getId()));
        text.writeBytes(ascii(",\"version\":" + line.getVersion() + ",\"state\":\""));
        text.writeBytes(Base64.getEncoder().encode(line.getState().toByteArray()));
        if (!line.getEnvelope().isEmpty()) {
          hasEnvelopes = true;
          text.writeBytes(ascii("\",\"envelope\":\""));
          text.writeBytes(Base64.getEncoder().encode(line.getEnvelope().toByteArray()));
        }
        text.writeBytes(ascii("\"}\n"));
      }
      long stateBytes = lines.stream().mapToLong(line -> line.getState().size()).sum();
      append(text.toByteArray(), lines.size(), stateBytes);
    }

    @Override
    public void appendAbsent(List<BackupRoutes.Absent> lines) {
      var text = new ByteArrayOutputStream();
      for (BackupRoutes.Absent line : lines) {
        if (line.postsAfterMs() != null) {
          hasEnvelopes = true;
        }
        text.writeBytes(Json.write(line));
        text.write('\n');
      }
      append(text.toByteArray(), lines.size(), 0);
    }

    private void append(byte[] block, int lines, long stateBytes) {
      try {
        if (write(block, lines, stateBytes)) {
          file.force(false);
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    /** True if it is time for a sync. */
    private synchronized boolean write(byte[] block, int lines, long stateBytes)
        throws IOException {
      Channels.newOutputStream(file).write(block);
      digest.update(block);
      objects += lines;
      bytes += stateBytes;
      unsynced = unsynced < SYNC_BYTES ? unsynced + block.length : 0;
      return unsynced == 0 && block.length > 0;
    }

    @Override
    public synchronized long finish() throws IOException {
      file.force(true);
      sums.put(name, HexFormat.of().formatHex(digest.digest()));
      return objects;
    }

    @Override
    public synchronized long stateBytes() {
      return bytes;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  @Override
  public Writer writer(String className, String cluster) throws IOException {
    return new Writer(className, cluster);
  }

  /** The oldest format that can hold what has been written. */
  @Override
  public int format(boolean withLosses) {
    if (hasEnvelopes) {
      return FORMAT_WITH_ENVELOPES;
    }
    return withLosses ? FORMAT_WITH_LOSSES : FORMAT;
  }

  @Override
  public Writer absentWriter() throws IOException {
    return new Writer(ABSENT);
  }

  /** Deletes what this one has written. Its first file keeps other backups out, so goes last. */
  @Override
  public void discard() throws IOException {
    for (Path file : created.reversed()) {
      Files.delete(file);
    }
  }

  @Override
  public void seal(Manifest manifest) throws IOException {
    byte[] json = Json.TOLERANT.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest);
    sums.put(MANIFEST, sum(json));
    writeSynced(MANIFEST, json);
    var lines = new StringBuilder();
    sums.forEach((name, sum) -> lines.append(sum).append("  ").append(name).append('\n'));
    writeSynced(SUMS, lines.toString().getBytes(StandardCharsets.UTF_8));
    // The folder may be new, and those above it too.
    for (Path each = folder.toRealPath();
        each != null && Files.isWritable(each) && Files.isReadable(each);
        each = each.getParent()) {
      try (FileChannel entries = FileChannel.open(each)) {
        entries.force(true);
      }
    }
  }

  /** Reads the manifest, and checks it against its checksum. */
  public Manifest open() {
    try {
      if (!Files.exists(folder.resolve(SUMS))) {
        throw CommandFailure.badInput(
            folder + " is not a whole backup: it has no " + SUMS + ", which is written last");
      }
      for (String line : Files.readAllLines(folder.resolve(SUMS))) {
        String[] fields = line.split(" [ *]", 2);
        if (fields.length == 2) {
          sums.put(fields[1], fields[0]);
        }
      }
      byte[] json = Files.readAllBytes(folder.resolve(MANIFEST));
      requireSum(MANIFEST, sum(json));
      int format = Json.bind(Json.TOLERANT, json, Format.class).format();
      if (format < FORMAT || format > FORMAT_WITH_ENVELOPES) {
        throw CommandFailure.badInput(
            "%s has backup format %d, and this release reads up to %d"
                .formatted(folder, format, FORMAT_WITH_ENVELOPES));
      }
      return Json.bind(Json.TOLERANT, json, Manifest.class);
    } catch (IOException | JacksonException unreadable) {
      throw damaged(MANIFEST + " or " + SUMS, unreadable.toString());
    }
  }

  /** Tells this backup from any other. */
  String id() {
    return sum(sums.toString().getBytes(StandardCharsets.UTF_8)).substring(0, 16);
  }

  /** Checks every part. From now on it reads as if the transfers in it had been finished. */
  Settlement settle(Manifest manifest) {
    var settlement = new Settlement(manifest.classes().keySet());
    readAll(
        manifest,
        (className, line) -> {
          if (line.envelope() != null) {
            settlement.note(Requests.name(className, line.id()), bodyOf(line).envelope());
          }
        });
    settled = line -> line.envelope() == null ? line : settle(settlement, line);
    return settlement;
  }

  private static BackupRoutes.Line settle(Settlement settlement, BackupRoutes.Line line) {
    Settlement.Settled after = settlement.settle(line.version(), bodyOf(line));
    byte[] envelope = after.body().envelope().toByteArray();
    return new BackupRoutes.Line(
        line.id(),
        after.version(),
        after.body().state().toByteArray(),
        envelope.length == 0 ? null : envelope);
  }

  static Wrapped bodyOf(BackupRoutes.Line line) {
    byte[] envelope = line.envelope();
    return Wrapped.imported(
        envelope == null ? ByteString.EMPTY : ByteString.copyFrom(envelope),
        ByteString.copyFrom(line.state()));
  }

  /** Hands out every object with its class, on several threads. */
  void readAll(Manifest manifest, BiConsumer<String, BackupRoutes.Line> each) {
    var readers = new Workers(Runtime.getRuntime().availableProcessors());
    for (ClassSize part : manifest.parts()) {
      readers.run(() -> read(part, line -> each.accept(part.className(), line)));
    }
    readers.finish();
  }

  /** From now on it reads as if it lacked these objects, which are given with their class. */
  void leaveOut(BiPredicate<String, BackupRoutes.Line> objects) {
    leftOut = objects;
  }

  /** The receivers that had yet to book room for a letter from a line that has been left out. */
  Set<ObjectRef> unreached() {
    return unreached;
  }

  /** Hands out a part's objects, and fails at the end unless they were the ones that were saved. */
  public void read(ClassSize part, Consumer<BackupRoutes.Line> each) {
    read(
        name(part.className(), part.cluster()),
        part.objects(),
        BackupRoutes.Line.class,
        line -> {
          if (!leftOut.test(part.className(), line)) {
            each.accept(settled.apply(line));
          } else {
            unreached.addAll(SavedLines.unreachedBy(bodyOf(line).envelope()));
          }
        });
  }

  /** The same for the selected objects of several parts. */
  void read(List<ClassSize> parts, Selection selection, Consumer<BackupRoutes.Line> each) {
    for (ClassSize part : parts) {
      read(
          part,
          line -> {
            if (selection.has(part.className(), line.id())) {
              each.accept(line);
            }
          });
    }
  }

  GroupMarks.Ids ids(List<ClassSize> parts, Selection selection) {
    return each -> read(parts, selection, line -> each.accept(line.id()));
  }

  /** The same for the ids that had no object. Some come more than once. */
  public void readAbsent(Losses losses, Consumer<BackupRoutes.Absent> each) {
    read(ABSENT, losses.absent(), BackupRoutes.Absent.class, each);
  }

  private <T> void read(String name, long saved, Class<T> type, Consumer<T> each) {
    MessageDigest digest = sha256();
    long objects = 0;
    try (var file = new DigestInputStream(Files.newInputStream(folder.resolve(name)), digest);
        var lines = new BufferedReader(new InputStreamReader(file, StandardCharsets.UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        objects++;
        each.accept(Json.bind(Json.TOLERANT, line.getBytes(StandardCharsets.UTF_8), type));
      }
    } catch (NoSuchFileException missing) {
      throw damaged(name, "it is missing");
    } catch (IOException unreadable) {
      throw damaged(name, unreadable.toString());
    } catch (JacksonException malformed) {
      throw damaged(name, "line " + objects + ": " + Json.explain(malformed));
    } catch (Refusal bad) {
      throw damaged(name, "line " + objects + ": " + bad.reason());
    }
    requireSum(name, HexFormat.of().formatHex(digest.digest()));
    if (objects != saved) {
      throw damaged(name, "it has " + objects + " objects, not " + saved);
    }
  }

  private void requireSum(String name, String found) {
    if (!found.equals(sums.get(name))) {
      throw damaged(name, "it does not match its checksum in " + SUMS);
    }
  }

  private CommandFailure damaged(String name, String why) {
    return CommandFailure.badInput(
        "the backup %s is damaged, in %s: %s".formatted(folder, name, why));
  }

  private void writeSynced(String name, byte[] bytes) throws IOException {
    try (var file = create(name)) {
      Channels.newOutputStream(file).write(bytes);
      file.force(true);
    }
  }

  /** Never over another's file: two backups that start together both find the folder empty. */
  private FileChannel create(String name) throws IOException {
    try {
      FileChannel file =
          OwnerOnly.open(
              folder.resolve(name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      created.add(folder.resolve(name));
      return file;
    } catch (FileAlreadyExistsException taken) {
      throw CommandFailure.refused("another backup has begun in " + folder + "; name a new folder");
    }
  }

  /** Neither part can hold a comma or a slash once it is encoded. */
  private static String name(String className, String cluster) {
    return HostClient.encode(className) + "," + HostClient.encode(cluster) + ".jsonl";
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  public static String sum(byte[] bytes) {
    return HexFormat.of().formatHex(sha256().digest(bytes));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException required) {
      throw new IllegalStateException(required);
    }
  }
}
