package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.host.api.BackupRoutes.Line;
import io.tenure.host.api.BackupRoutes.Origin;
import io.tenure.host.api.PurgeRoutes.ErasureList;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin by which a restore learns what has been erased since its backup. */
final class ErasureOptions {
  private static final String UNSURE =
      " has been erased, and nothing shows whether this backup has that object or one made afterwards";
  private static final String WAY_OUT =
      ". Give --revive-erased to restore such objects, and then erase again any that should stay erased";

  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      defaultValue = "${env:TENURE_ARCHIVE}",
      description =
          "Leave out the objects that this archive lists as erased. Repeatable. Default: TENURE_ARCHIVE.")
  @Nullable List<String> places;

  @Option(
      names = "--revive-erased",
      description =
          "Go on though erased objects may come back. Those that a named archive shows to be erased are still left out.")
  boolean revive;

  private final Set<ObjectRef> erasedByStrangers = ConcurrentHashMap.newKeySet();

  private boolean lacksAList;
  private boolean namesStrangers;

  /** Whether an archive of neither the backup's group nor this one has been read. */
  boolean nameStrangers() {
    return namesStrangers;
  }

  boolean nameAny() {
    return places != null;
  }

  /** Of the objects judged so far, those that only the archives of third groups leave out. */
  Stream<ObjectRef> erasedByStrangers() {
    return erasedByStrangers.stream();
  }

  /** Refuses unless every list that either group is known or likely to have is named. */
  BiPredicate<String, Line> erasedSince(BackupFolder.Manifest backup, @Nullable Origin target) {
    List<Erased> lists =
        places == null ? List.of() : places.stream().map(ErasureOptions::read).toList();
    try {
      requireAll(target, lists);
      requireAll(backup.origin(), lists);
      requireOwn(backup, target, lists);
    } catch (CommandFailure lacking) {
      if (!revive) {
        throw lacking;
      }
      lacksAList = true;
    }
    if (lists.isEmpty()) {
      return (_, _) -> false;
    }
    long takenMs = Instant.parse(backup.taken()).toEpochMilli();
    long askedMs = backup.asked() == null ? takenMs : Instant.parse(backup.asked()).toEpochMilli();
    List<Erased> own =
        lists.stream()
            .filter(
                list ->
                    backup.origin() == null || isOf(backup.origin(), list) || isOf(target, list))
            .toList();
    namesStrangers = own.size() < lists.size();
    return (className, line) -> {
      long mark = Erased.markIn(line.envelope());
      // Only its own group marks an object that is made anew while the cut is under way.
      Function<Erased, Erased.Fate> fate =
          list ->
              list.fateOf(
                  className,
                  line.id(),
                  mark,
                  isOf(backup.origin(), list) ? askedMs : takenMs,
                  takenMs);
      List<Erased.Fate> fates = lists.stream().map(fate).toList();
      boolean erased = fates.contains(Erased.Fate.ERASED);
      if (!erased && !revive && fates.contains(Erased.Fate.UNSURE)) {
        throw CommandFailure.refused(
            className + "/" + Output.oneLine(line.id()) + UNSURE + WAY_OUT);
      }
      if (erased && own.stream().map(fate).noneMatch(Erased.Fate.ERASED::equals)) {
        erasedByStrangers.add(Requests.name(className, line.id()));
      }
      return erased;
    };
  }

  /**
   * Another group's backup may have the next object of a name that was erased here before it. But
   * where the option stands in for a list, it revives only objects that are asked for by name.
   */
  long revivesThroughMs(
      BackupFolder.Manifest backup, @Nullable Origin target, Selection selection) {
    boolean byName = !selection.isAll() && selection.classes().isEmpty();
    return revive && (byName || !lacksAList) && mayBeElsewhere(backup, target)
        ? Instant.parse(backup.taken()).toEpochMilli()
        : 0;
  }

  /**
   * Refuses if there are {@link Namesakes} from before the backup, or with the option, says that
   * they are restored. Adds those that would be left out to the harms.
   */
  void judge(
      Supplier<Namesakes.Found> namesakes,
      boolean revived,
      Consumer<String> progress,
      Harms harms) {
    Namesakes.Found found;
    try {
      found = namesakes.get();
    } catch (CommandFailure unread) {
      requireRevival(unread.getMessage());
      harms.add(
          "Objects whose names this group has erased may be left out, as it "
              + unread.getMessage());
      return;
    }
    harms.add(
        "These objects would be left out, as this group has erased their names since the backup. If they only share those names, restore a later backup",
        found.since());
    if (found.before().isEmpty()) {
      return;
    }
    String doubt =
        "this group has erased these names, and nothing shows whether the backup has those objects or ones made afterwards: "
            + Output.oneLine(String.join(", ", found.before()));
    requireRevival(doubt);
    if (revived) {
      progress.accept(
          "Warning: "
              + doubt
              + ". Such objects are restored, so erase again any that should stay erased");
    } else {
      harms.add(
          "Here --revive-erased only stands in for an archive, and "
              + doubt
              + ". Such objects would be left out. To have some, restore them afterwards with --ids");
    }
  }

  /**
   * Before 0.5.0, an erasure could succeed while only its own cluster knew of it. Only a backup of
   * that time can have such an object, and only a loss can have taken its tombstone.
   */
  void requireNoneForgotten(
      BackupFolder.Manifest backup, @Nullable Origin target, List<String> classesWithLosses) {
    Origin origin = backup.origin();
    boolean durable = origin != null && origin.durableErasures() != null;
    if (!durable && !isElsewhere(backup, target) && !classesWithLosses.isEmpty()) {
      requireRevival(
          "the backup is from before the whole group ran 0.5.0, so erasures in %s since then may have been lost with their cluster or shard"
              .formatted(String.join(", ", classesWithLosses)));
    }
  }

  private void requireRevival(@Nullable String doubt) {
    if (!revive) {
      throw CommandFailure.refused(doubt + WAY_OUT);
    }
  }

  private static boolean isOf(@Nullable Origin group, Erased list) {
    return group != null
        && (group.group().equals(list.group())
            || group.erasures().stream().anyMatch(each -> each.archive() == list.archive()));
  }

  private static void requireAll(@Nullable Origin group, List<Erased> lists) {
    if (group == null) {
      return;
    }
    for (ErasureList needed : group.erasures()) {
      if (lists.stream().noneMatch(list -> list.archive() == needed.archive())) {
        throw lacking(
            "group %s has erased objects, which the archive at %s lists"
                .formatted(group.group(), needed.place()));
      }
    }
  }

  /** Only its archive can say what the backup's group went on to erase. */
  private static void requireOwn(
      BackupFolder.Manifest backup, @Nullable Origin target, List<Erased> lists) {
    Origin origin = backup.origin();
    if (origin == null && lists.isEmpty()) {
      throw lacking(
          "the backup is too old to name its group, and only that one's archive lists what it has erased since");
    }
    if (origin != null
        && isElsewhere(backup, target)
        && lists.stream().noneMatch(list -> list.group().equals(origin.group()))) {
      throw lacking(
          "the backup is of another group, %s, and only that one's archive lists what it has erased since"
              .formatted(origin.group()));
    }
  }

  static boolean isElsewhere(BackupFolder.Manifest backup, @Nullable Origin target) {
    Origin origin = backup.origin();
    return origin != null && (target == null || !target.group().equals(origin.group()));
  }

  /** A backup from before 0.4.0 does not name its group. */
  static boolean mayBeElsewhere(BackupFolder.Manifest backup, @Nullable Origin target) {
    return backup.origin() == null || isElsewhere(backup, target);
  }

  private static CommandFailure lacking(String why) {
    return CommandFailure.refused(
        why
            + ". Name it with --archive. If there is none, give --revive-erased, and erase again any that were erased");
  }

  static Erased read(String place) {
    try {
      return ServiceLoader.load(Erased.Reader.class)
          .findFirst()
          .orElseThrow(() -> CommandFailure.refused("--archive needs archive.jar; use bin/tenure"))
          .at(place);
    } catch (IOException unread) {
      throw unread(place, unread);
    }
  }

  static CommandFailure unread(String place, IOException why) {
    return CommandFailure.refused(
        "cannot read what %s lists as erased; mend that, and run this again: %s"
            .formatted(place, why));
  }
}
