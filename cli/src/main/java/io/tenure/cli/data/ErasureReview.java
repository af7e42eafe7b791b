package io.tenure.cli.data;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.core.backup.Marks;
import io.tenure.host.api.BackupRoutes.Standing;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds what erasures keep out of a restore, and the harm that this does. The command leaves out
 * what an archive lists, and the hosts what their own marks show. Both are judged alike.
 */
final class ErasureReview {
  static final String LACK_LETTERS =
      "These objects would lack letters that were still waiting in objects which have been erased since";

  private final HostClient named;
  private final BackupFolder folder;
  private final BackupFolder.Manifest manifest;
  private final Selection selection;
  private final ErasureOptions options;
  private final Consumer<String> progress;
  private final SortedSet<String> leftOut = new ConcurrentSkipListSet<>();

  ErasureReview(
      HostClient named,
      BackupFolder folder,
      BackupFolder.Manifest manifest,
      Selection selection,
      ErasureOptions options,
      Consumer<String> progress) {
    this.named = named;
    this.folder = folder;
    this.manifest = manifest;
    this.selection = selection;
    this.options = options;
    this.progress = progress;
  }

  /** From now on the folder reads without the objects that the archives list by now. */
  void leaveOutListed(Standing standing) {
    var erased = options.erasedSince(manifest, standing.origin());
    folder.leaveOut(
        (className, line) -> {
          boolean isErased = erased.test(className, line);
          if (isErased && selection.has(className, line.id())) {
            leftOut.add(className + "/" + line.id());
          }
          return isErased;
        });
  }

  /** The selected objects, as CLASS/ID, that readings of the folder have left out. */
  SortedSet<String> leftOut() {
    return leftOut;
  }

  /** Whether an erasure from now on could do a harm. */
  boolean mayYetHarm(SavedLines lines, Standing standing) {
    return !lines.senders().isEmpty()
        || ErasureOptions.mayBeElsewhere(manifest, standing.origin())
        || options.nameStrangers();
  }

  /** For what the archives list. The folder must have been read since {@link #leaveOutListed}. */
  void judgeListed(Harms harms) {
    harms.addObjects(LACK_LETTERS, selection.among(folder.unreached().stream()));
    harms.addObjects(
        "These objects would be left out, since a third group has erased their names. Unless they came from that group, do not name its archive, by --archive or TENURE_ARCHIVE",
        selection.among(options.erasedByStrangers()));
  }

  /** For what the group's own marks show. */
  void judgeMarked(SavedLines lines, Standing standing, Set<String> liveClasses, Harms harms) {
    harms.addObjects(LACK_LETTERS, selection.among(unreached(lines, standing, liveClasses, harms)));
    if (ErasureOptions.mayBeElsewhere(manifest, standing.origin())) {
      var namesakes = new Namesakes(folder, manifest, selection, marks(standing));
      options.judge(
          () -> namesakes.find(liveClasses), revivesThroughMs(standing) > 0, progress, harms);
    }
  }

  /** The receivers of the senders that the hosts would leave out. */
  private Stream<ObjectRef> unreached(
      SavedLines lines, Standing standing, Set<String> liveClasses, Harms harms) {
    var receivers = new ArrayList<ObjectRef>();
    try {
      lines.senders().keySet().stream()
          .filter(sender -> liveClasses.contains(sender.getClassName()))
          .collect(groupingBy(ObjectRef::getClassName, mapping(ObjectRef::getId, toSet())))
          .forEach(
              (className, ids) ->
                  marks(standing)
                      .of(className, ids)
                      .forEach(
                          (id, erasedMs) -> {
                            var sender =
                                Objects.requireNonNull(
                                    lines.senders().get(Requests.name(className, id)));
                            if (Marks.keepsOut(
                                erasedMs, id, sender.mark(), revivesThroughMs(standing))) {
                              receivers.addAll(sender.receivers());
                            }
                          }));
    } catch (CommandFailure unread) {
      // A restore is also the way to replace records that cannot be read.
      harms.add(
          "Letters that wait in the backup are dropped if their senders have been erased since, which cannot be read: "
              + unread.getMessage());
    }
    return receivers.stream();
  }

  /**
   * Before 0.5.1 a host overlooks the mark of an id that is between two clusters. Nothing moves in
   * a group that is closed, so the restore is safe if there is none such by then.
   */
  void requireNoneTravelling(Standing standing, Set<String> liveClasses) {
    var travelling = new TreeSet<String>();
    for (String className : liveClasses.stream().filter(selection::touches).toList()) {
      List<String> unsettled =
          Census.unsettled(named, className).stream()
              .filter(id -> selection.has(className, id))
              .toList();
      marks(standing)
          .inRecords(className, unsettled)
          .keySet()
          .forEach(id -> travelling.add(className + "/" + id));
    }
    if (!travelling.isEmpty()) {
      throw CommandFailure.refused(
          "these ids have been erased and are between two clusters, so hosts before 0.5.1 could bring their objects back: %s. Run this again in a minute, or finish the upgrade"
              .formatted(Output.oneLine(String.join(", ", travelling))));
    }
  }

  /** Another group counts eras of its own. */
  GroupMarks marks(Standing standing) {
    int sinceEra = ErasureOptions.mayBeElsewhere(manifest, standing.origin()) ? 0 : manifest.era();
    return new GroupMarks(named, standing, sinceEra);
  }

  long revivesThroughMs(Standing standing) {
    return options.revivesThroughMs(manifest, standing.origin(), selection);
  }
}
