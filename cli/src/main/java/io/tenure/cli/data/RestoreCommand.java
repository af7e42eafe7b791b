package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.OldHost;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.backup.Restores;
import io.tenure.core.port.Release;
import io.tenure.core.record.ConfigView;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure restore}. */
@Command(
    name = "restore",
    description = "Makes the group's objects those of a backup. Ends every game server's session.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand implements Subcommand, Runnable {
  private static final String PART_WARNING =
      "Restoring only part of a backup can duplicate or lose the items that its objects have traded with others since";
  private static final String LOSSES_WARNING =
      "This backup is from before release 0.3.1, and does not say what was LOST. An object that was lost then may be restored as deleted";
  private static final String ERASURES_WARNING =
      "The backup is of another group. If that has erased objects since, they come back unless --archive names its archive";
  private static final int NAMES_SHOWN = 5;
  private static final String WITHOUT = "-without-";

  @Mixin HostOption host;
  @Mixin Output out;
  @Mixin ErasureOptions erasures;

  @Parameters(paramLabel = "DIR", description = "A folder that `tenure backup` made.")
  Path dir;

  @Option(
      names = "--overwrite",
      description = "Go on although the group has objects. All that was saved since is undone.")
  boolean overwrite;

  @Option(names = "--dry-run", description = "Say what would change, and change nothing.")
  boolean dryRun;

  @Option(
      names = "--home",
      paramLabel = "CLUSTER",
      description = "Where to put the objects of clusters that this group has never had.")
  @Nullable String home;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      split = ",",
      description = "Restore only these classes.")
  @Nullable List<String> classes;

  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description = "Restore only these objects: a CLASS/ID on each line.")
  @Nullable Path ids;

  @Option(
      names = "--force",
      description =
          "Go on with --class or --ids, although that can duplicate items, with the harm that a refusal has named, or with a backup that does not say what was lost.")
  boolean force;

  @Option(
      names = "--rules",
      description = "Give the classes their saved rules too, in place of the present ones.")
  boolean rules;

  @Option(
      names = "--force-rules",
      description = "Apply saved rules even if they lower replicas or stop saves that work now.")
  boolean forceRules;

  private final Set<String> leftOut = new ConcurrentSkipListSet<>();
  private HostClient named;
  private BackupFolder folder;
  private BackupFolder.Manifest manifest;
  private Selection selection;
  private SavedLosses losses;

  private record Preview(
      String taken, List<String> newClasses, List<String> otherRules, List<Differences> classes) {}

  private record Report(String taken, long objects) {}

  @Override
  public void run() {
    named = host.client();
    folder = new BackupFolder(dir);
    manifest = folder.open();
    var harms = new Harms();
    selection = select(harms);
    findHarms(harms);
    harms.requireAccepted(force || dryRun, out::progress);
    // Every write-off begins an era, so nothing was lost before the first.
    boolean forgetsLosses = manifest.losses() == null && manifest.era() > 0;
    if (forgetsLosses && !force && !dryRun) {
      throw CommandFailure.refused(
          LOSSES_WARNING + ". Use a later backup, or --force if you have none");
    }
    long selected = checkAndCount();
    OldHost.refuse(named);

    BackupRoutes.Standing standing = standing();
    if (standing.withLostMarks() == null) {
      throw CommandFailure.refused(Release.CURRENT.refusalOf("some hosts of the group"));
    }
    leaveOutErased(standing);
    erasures.requireNoneForgotten(
        manifest,
        standing.origin(),
        standing.withLostMarks().stream().filter(selection::touches).toList());
    long objects = erasures.nameAny() ? checkAndCount() : selected;
    var ofErasures = new Harms();
    ofErasures.addObjects(
        "These objects would lack letters that were still waiting in objects which have been erased since",
        selected(folder.unreached().stream()));
    ofErasures.addObjects(
        "These objects would be left out, since a third group has erased their names. Unless they came from that group, do not name its archive, by --archive or TENURE_ARCHIVE",
        selected(erasures.erasedByStrangers()));
    ofErasures.requireAccepted(force || dryRun, out::progress);
    if (erasures.nameAny()) {
      out.progress((selected - objects) + " objects have been erased since, and are left out");
    } else if (ErasureOptions.isElsewhere(manifest, standing.origin())) {
      out.progress(ERASURES_WARNING);
    }
    Map<String, String> homes = homes(standing.homes());
    // A minted id must not be put in two homes under one name.
    String name = folder.id() + (homes.containsValue(home) ? "-" + home : "") + selection.suffix();
    // A retired cluster may still run, but takes no part.
    homes.replaceAll((_, to) -> Objects.requireNonNull(standing.homes().get(to)));
    var saved =
        new SavedClasses(
            named, manifest.classes(), selection, standing.homes().keySet(), out::progress);
    List<String> otherRules = saved.withOtherRules();
    if (!otherRules.isEmpty()) {
      out.progress(
          "The saved rules of %s differ from the present ones, which %s"
              .formatted(otherRules, rules ? "they replace" : "stay unless you give --rules"));
    }
    if (forgetsLosses) {
      out.progress(LOSSES_WARNING);
    }
    if (!rules) {
      saved.keepPresentRules();
    }
    if (dryRun) {
      saved.apply(forceRules, true);
      judgeNamesakes(standing, saved.live());
      preview(saved.live(), otherRules, standing);
      return;
    }
    long restored = restore(name, standing, saved, homes, objects);
    out.print(
        new Report(manifest.taken(), restored),
        () ->
            "%d objects restored, as of %s. The group is open"
                .formatted(restored, manifest.taken()));
  }

  private void leaveOutErased(BackupRoutes.Standing standing) {
    var erased = erasures.erasedSince(manifest, standing.origin());
    folder.leaveOut(
        (className, line) -> {
          boolean isErased = erased.test(className, line);
          if (isErased && selection.has(className, line.id())) {
            leftOut.add(className + "/" + line.id());
          }
          return isErased;
        });
  }

  /** A run keeps what earlier ones of its name have put, so the name says what they leave out. */
  private String withErasures(String name) {
    var digest = UUID.nameUUIDFromBytes(leftOut.toString().getBytes(StandardCharsets.UTF_8));
    return leftOut.isEmpty()
        ? name
        : name + WITHOUT + "%016x".formatted(digest.getMostSignificantBits());
  }

  /** Whether the unfinished restore has that name, but for what it leaves out. */
  private static boolean isUnfinished(String name, BackupRoutes.Standing standing) {
    String unfinished = standing.backup();
    return unfinished != null
        && unfinished.matches(Pattern.quote(name) + "(" + WITHOUT + "\\p{XDigit}{16})?");
  }

  /** For the same reason, the name says what they may revive. */
  private String withRevivals(String name, BackupRoutes.Standing standing) {
    // Release 0.4.0 added nothing for the option, and what it began must be able to end.
    if (!erasures.revive || (withErasures(name).equals(standing.backup()) && !canReplace())) {
      return name;
    }
    return name
        + (revivesThroughMs(standing) > 0 ? "-reviving-namesakes" : "-reviving")
        + (erasures.nameAny() ? "" : "-no-archive");
  }

  private boolean canReplace() {
    return overwrite && selection.isAll();
  }

  private Selection select(Harms harms) {
    Set<String> saved = manifest.classes().keySet();
    BackupFolder.OfMoment moment = moment();
    if (classes != null || ids != null) {
      return Selection.of(classes, ids, saved);
    }
    if (moment == null) {
      return Selection.of(null, null, saved);
    }
    OldHost.refuse(named);
    Map<String, ClassEntry> live = named.get("/v1/classes", ClassRoutes.Listing.class).classes();
    var restored = new TreeSet<>(saved);
    List<String> later = madeSince(moment, live.keySet());
    live.forEach(
        (name, entry) -> {
          if (later.contains(name) && entry.named(name).history()) {
            restored.add(name);
          }
        });
    List<String> leftAlone =
        live.keySet().stream().filter(each -> !restored.contains(each)).toList();
    harms.add("The moment has no history of these classes, which are left as they are", leftAlone);
    boolean whole = leftAlone.isEmpty() && !manifest.partial();
    return Selection.of(whole ? null : List.copyOf(restored), null, restored);
  }

  /** Null for a backup. A moment of release 0.4.0 shows by having no place in any feed. */
  private BackupFolder.@Nullable OfMoment moment() {
    boolean isUnmarked =
        manifest.moment() == null
            && (manifest.partial()
                || (manifest.feeds() == null
                    && manifest.classes().entrySet().stream()
                        .anyMatch(each -> each.getValue().named(each.getKey()).history())));
    return isUnmarked ? new BackupFolder.OfMoment(Integer.MAX_VALUE, List.of()) : manifest.moment();
  }

  /** The classes that are known to have been made after the moment. None is ever removed. */
  private List<String> madeSince(BackupFolder.OfMoment moment, Set<String> live) {
    if (!manifest.partial()) {
      return live.stream().filter(each -> !manifest.classes().containsKey(each)).toList();
    }
    BackupRoutes.Standing standing = standing();
    List<String> inOrder = standing.classes();
    return inOrder == null || ErasureOptions.isElsewhere(manifest, standing.origin())
        ? List.of()
        : inOrder.stream().skip(moment.classCount()).toList();
  }

  private void findHarms(Harms harms) {
    if (!selection.isAll()) {
      harms.add(PART_WARNING);
    }
    if (manifest.format() >= BackupFolder.FORMAT_WITH_ENVELOPES) {
      harms.addObjects(
          "These objects would be LOST, as they are in atomic writes whose decisions the backup lacks. Another backup or moment may have them whole",
          selected(folder.settle(manifest).inDoubt().stream()));
    }
    BackupFolder.OfMoment moment = manifest.moment();
    if (moment != null) {
      harms.addObjects(
          "These objects would be older than the moment, or missing, as the archive lacks a change that theirs follow. A moment after the next base has them",
          selected(
              moment.outdated().stream()
                  .map(each -> each.split("/", 2))
                  .map(each -> Requests.name(each[0], each[1]))));
    }
  }

  private List<ObjectRef> selected(Stream<ObjectRef> objects) {
    return objects.filter(each -> selection.has(each.getClassName(), each.getId())).toList();
  }

  /** Checks every file, and returns how many of its objects are selected. */
  private long checkAndCount() {
    var objects = new LongAdder();
    Set<String> unsaved = new ConcurrentSkipListSet<>();
    selection
        .ids()
        .forEach((className, listed) -> listed.forEach(id -> unsaved.add(className + "/" + id)));
    folder.readAll(
        manifest,
        (className, line) -> {
          if (selection.has(className, line.id())) {
            objects.increment();
            unsaved.remove(className + "/" + line.id());
          }
        });
    losses = new SavedLosses(folder, manifest.losses(), selection, unsaved);
    if (!unsaved.isEmpty()) {
      out.progress(
          "%d listed objects are not in the backup, so restoring deletes them: %s"
              .formatted(unsaved.size(), unsaved.stream().limit(NAMES_SHOWN).toList()));
    }
    return objects.sum();
  }

  /** Gives how many of the objects the group now has. */
  private long restore(
      String plainName,
      BackupRoutes.Standing standing,
      SavedClasses saved,
      Map<String, String> homes,
      long objects) {
    String unfinished = standing.backup();
    String choice = withRevivals(plainName, standing);
    String name = withErasures(choice);
    // If other objects are left out by now, it is all put again in a new era.
    boolean resumes = isUnfinished(choice, standing);
    // The group is looked at once more while it is closed, under a name that cannot rewrite it.
    String look = plainName + ConfigView.ONLY_LOOKS;
    boolean begun = resumes || (erasures.revive && isUnfinished(plainName, standing));
    boolean ours = begun || look.equals(unfinished);
    if (unfinished != null && !ours && !canReplace()) {
      throw CommandFailure.refused(
          "the restore of backup %s is unfinished; run that again, with --revive-erased and --archive as before, or replace it with a whole backup and --overwrite"
              .formatted(unfinished));
    }
    boolean mustBeEmpty = !overwrite && !begun;
    if (mustBeEmpty && !ours) {
      occupiedClass().ifPresent(RestoreCommand::refuseToOverwrite);
    }
    var steps =
        new Restoration(
            named, folder, parts(), homes, losses, selection, standing.era(), out::progress);
    String first = mustBeEmpty ? look : name;
    // Only an open group can be spared the closing.
    boolean looksAhead = unfinished == null;
    if (looksAhead) {
      steps.findHomesOfLosses(saved.live());
    }
    if (ErasureOptions.mayBeElsewhere(manifest, standing.origin())) {
      steps.asForeign(revivesThroughMs(standing));
    }
    steps.check(first, manifest.era(), unfinished);
    if (!resumes) {
      judgeNamesakes(standing, saved.live());
    }
    if (looksAhead) {
      String group = Objects.requireNonNull(standing.origin()).group();
      new HeapCheck(named, folder, selection, homes, group, out::progress)
          .require(parts(), saved.live());
    }
    saved.apply(forceRules, false);
    Optional<String> occupied = Optional.empty();
    try {
      steps.close(first, manifest.era(), unfinished, mustBeEmpty);
      out.progress("The group is closed to game servers");
      Restores.Plan plan = steps.plan(first);
      if (mustBeEmpty) {
        occupied = occupiedClass();
      }
      if (occupied.isEmpty()) {
        if (mustBeEmpty) {
          steps.close(name, manifest.era(), look, false);
          plan = steps.plan(name);
        }
        if (!plan.loaded()) {
          // Objects could be erased until the group was closed.
          leaveOutErased(standing());
          steps.rewrite(plan, objects);
        }
      }
      steps.open(plan);
    } catch (CommandFailure failure) {
      throw CommandFailure.refused(failure.getMessage() + "\n" + aftermath(Set.of(name, look)));
    }
    occupied.ifPresent(RestoreCommand::refuseToOverwrite);
    if (steps.erased() > 0) {
      out.progress(steps.erased() + " objects were left out, as this group has erased their ids");
    }
    return objects - steps.erased();
  }

  private void judgeNamesakes(BackupRoutes.Standing standing, Set<String> live) {
    if (!ErasureOptions.mayBeElsewhere(manifest, standing.origin())) {
      return;
    }
    var namesakes = new Namesakes(named, folder, manifest, selection, lostMarks(standing));
    boolean revived = revivesThroughMs(standing) > 0;
    erasures
        .judge(() -> namesakes.find(parts(), live), revived, out::progress)
        .requireAccepted(force || dryRun, out::progress);
  }

  /** Another group counts eras of its own. */
  private LostMarks lostMarks(BackupRoutes.Standing standing) {
    return new LostMarks(
        named,
        folder,
        selection,
        Objects.requireNonNullElse(standing.withLostMarks(), List.of()),
        ErasureOptions.mayBeElsewhere(manifest, standing.origin()) ? 0 : manifest.era());
  }

  private long revivesThroughMs(BackupRoutes.Standing standing) {
    return erasures.revivesThroughMs(manifest, standing.origin(), selection);
  }

  private BackupRoutes.Standing standing() {
    return Backoff.retrying(() -> named.get("/v1/restore", BackupRoutes.Standing.class));
  }

  /** What a run that has failed leaves. Another may have finished, and must not be undone. */
  private String aftermath(Set<String> ownNames) {
    String unfinished;
    try {
      unfinished = standing().backup();
    } catch (CommandFailure unheard) {
      return "Whether the group is closed is not known. Ask another host for `tenure config history`, and run this command again only if no restore has opened the group since";
    }
    if (unfinished == null) {
      return "The group is open. `tenure config history` shows whether a restore has been finished; another would undo all that has been saved since";
    }
    return ownNames.contains(unfinished)
        ? "The group stays closed to game servers until this command is run again"
        : "The group is closed for the restore of backup %s, and not for this one"
            .formatted(unfinished);
  }

  /** For each cluster with objects in the backup, the name to put them under. */
  private Map<String, String> homes(Map<String, String> known) {
    if (home != null && !known.containsKey(home)) {
      throw CommandFailure.badInput("--home must be one of " + new TreeSet<>(known.values()));
    }
    var homes = new HashMap<String, String>();
    for (ClassSize part : parts()) {
      String to = known.containsKey(part.cluster()) ? part.cluster() : home;
      if (to == null) {
        throw CommandFailure.refused(
            "the backup has objects in cluster %s, which this group has never had; add it, or name another with --home"
                .formatted(part.cluster()));
      }
      homes.put(part.cluster(), to);
    }
    return homes;
  }

  private List<ClassSize> parts() {
    return manifest.parts().stream()
        .filter(part -> part.objects() > 0 && selection.touches(part.className()))
        .toList();
  }

  private void preview(Set<String> live, List<String> otherRules, BackupRoutes.Standing standing) {
    var touched = new TreeSet<>(live);
    touched.addAll(manifest.classes().keySet());
    touched.removeIf(each -> !selection.touches(each));
    List<String> missing = touched.stream().filter(each -> !live.contains(each)).toList();
    List<Differences> all =
        touched.stream()
            .map(
                each ->
                    Differences.of(
                        named,
                        folder,
                        parts(),
                        selection,
                        each,
                        live.contains(each),
                        lostMarks(standing).of(each, parts()),
                        revivesThroughMs(standing)))
            .toList();
    out.print(
        new Preview(manifest.taken(), missing, otherRules, all),
        () ->
            "The backup of %s is whole.\n%s%sEvery session would end. This was a dry run: nothing changed"
                .formatted(
                    manifest.taken(),
                    Differences.table(all),
                    missing.isEmpty() ? "" : "These classes would be added: " + missing + "\n"));
  }

  /** One of the classes to restore that has an object. */
  private Optional<String> occupiedClass() {
    return named.get("/v1/classes", ClassRoutes.Listing.class).classes().keySet().stream()
        .filter(className -> selection.touches(className) && !Census.isEmpty(named, className))
        .findFirst();
  }

  private static void refuseToOverwrite(String className) {
    throw CommandFailure.refused(
        "the group has %s objects. --dry-run says what would change, and --overwrite does it"
            .formatted(className));
  }
}
