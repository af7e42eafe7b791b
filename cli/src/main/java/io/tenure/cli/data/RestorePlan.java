package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.OldHost;
import io.tenure.core.port.Release;
import io.tenure.core.record.Epochs;
import io.tenure.host.api.BackupRoutes.Standing;
import io.tenure.host.api.config.ClassRoutes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What a restore would do, with every refusal and harm that can be known before it. Making one
 * changes nothing. A dry run prints it and a real run follows it, so the two cannot disagree
 * (journal/one-plan-for-a-command.md).
 */
final class RestorePlan {
  private static final String ERASURES_WARNING =
      "The backup is of another group. If that has erased objects since, they come back unless --archive names its archive";
  private static final int NAMES_SHOWN = 5;
  private static final int LAST_ERA = Epochs.eraOf(Epochs.generationOf(Long.MAX_VALUE));

  final BackupFolder.Manifest manifest;
  final Standing standing;
  final RestoreName name;
  final SavedClasses classes;
  final Restoration steps;

  /** All that {@code --force} must accept. */
  final Harms harms;

  private final HostClient named;
  private final BackupFolder folder;
  private final RestoreOptions options;
  private final ErasureOptions erasures;
  private final Consumer<String> progress;
  private final Selection selection;
  private final ErasureReview review;
  private SavedLines lines;

  /** A refusal also tells of the harms found so far, so that no option is given in ignorance. */
  static RestorePlan make(
      HostClient named,
      BackupFolder folder,
      RestoreOptions options,
      ErasureOptions erasures,
      Consumer<String> progress) {
    var harms = new Harms();
    try {
      return new RestorePlan(named, folder, options, erasures, harms, progress);
    } catch (CommandFailure refusal) {
      if (!options.force) {
        harms.foretell(progress);
      }
      throw refusal;
    }
  }

  private RestorePlan(
      HostClient named,
      BackupFolder folder,
      RestoreOptions options,
      ErasureOptions erasures,
      Harms harms,
      Consumer<String> progress) {
    this.harms = harms;
    this.named = named;
    this.folder = folder;
    this.options = options;
    this.erasures = erasures;
    this.progress = progress;
    manifest = folder.open();
    OldHost.refuse(named);
    standing = Restoration.standing(named);
    selection = new RestoreScope(named, folder, manifest, standing).select(options, harms);
    review = new ErasureReview(named, folder, manifest, selection, erasures, progress);
    lines = readLines();
    var losses = new SavedLosses(folder, manifest.losses(), selection, lines.unsaved());
    Map<String, String> homes = homes();
    name = name(homes);
    // A retired cluster may still run, but takes no part.
    homes.replaceAll((_, to) -> Objects.requireNonNull(standing.homes().get(to)));
    classes = compareClasses();
    steps =
        new Restoration(named, folder, parts(), homes, losses, selection, standing.era(), progress);
    requireFit(homes);
  }

  private SavedLines readLines() {
    List<String> withLosses = standing.withLostMarks();
    if (withLosses == null) {
      throw CommandFailure.refused(Release.CURRENT.refusalOf("some hosts of the group"));
    }
    review.leaveOutListed(standing);
    erasures.requireNoneForgotten(
        manifest, standing.origin(), withLosses.stream().filter(selection::touches).toList());
    SavedLines read = SavedLines.read(folder, manifest, selection);
    if (!read.unsaved().isEmpty()) {
      progress.accept(
          "%d listed objects are not in the backup, so restoring deletes them: %s"
              .formatted(
                  read.unsaved().size(), read.unsaved().stream().limit(NAMES_SHOWN).toList()));
    }
    if (erasures.nameAny()) {
      progress.accept(
          review.leftOut().size() + " objects have been erased since, and are left out");
    } else if (ErasureOptions.isElsewhere(manifest, standing.origin())) {
      progress.accept(ERASURES_WARNING);
    }
    return read;
  }

  /** For each cluster with objects in the backup, the name to put them under. */
  private Map<String, String> homes() {
    Map<String, String> known = standing.homes();
    if (options.home != null && !known.containsKey(options.home)) {
      throw CommandFailure.badInput("--home must be one of " + new TreeSet<>(known.values()));
    }
    var homes = new HashMap<String, String>();
    for (ClassSize part : parts()) {
      String to = known.containsKey(part.cluster()) ? part.cluster() : options.home;
      if (to == null) {
        throw CommandFailure.refused(
            "the backup has objects in cluster %s, which this group has never had; add it, or name another with --home"
                .formatted(part.cluster()));
      }
      homes.put(part.cluster(), to);
    }
    return homes;
  }

  private RestoreName name(Map<String, String> homes) {
    // A minted id must not be put in two homes under one name.
    String home = homes.containsValue(options.home) ? "-" + options.home : "";
    var plain = RestoreName.of(folder.id() + home + selection.suffix(), review.leftOut());
    // Release 0.4.0 added nothing for the option, and what it began must be able to end.
    return !erasures.revive || (plain.whole().equals(standing.backup()) && !canReplace())
        ? plain
        : plain.reviving(review.revivesThroughMs(standing) > 0, erasures.nameAny());
  }

  private SavedClasses compareClasses() {
    var saved =
        new SavedClasses(named, manifest.classes(), selection, standing.homes().keySet(), progress);
    if (!saved.withOtherRules().isEmpty()) {
      progress.accept(
          "The saved rules of %s differ from the present ones, which %s"
              .formatted(
                  saved.withOtherRules(),
                  options.rules ? "they replace" : "stay unless you give --rules"));
    }
    if (!options.rules) {
      saved.keepPresentRules();
    }
    saved.noteClosed(
        Objects.requireNonNullElse(manifest.closed(), List.of()),
        ErasureOptions.isElsewhere(manifest, standing.origin()));
    return saved;
  }

  /** Whatever would be refused once the group is closed would leave it so. */
  private void requireFit(Map<String, String> homes) {
    String unfinished = standing.backup();
    if (unfinished != null && !isBegun() && !isLooking() && !canReplace()) {
      throw CommandFailure.refused(
          "the restore of backup %s is unfinished; run that again, with --revive-erased and --archive as before, or replace it with a whole backup and --overwrite"
              .formatted(unfinished));
    }
    if ((lines.hasDueTimes() || !classes.toClose().isEmpty()) && !standing.runs(Release.V0_5)) {
      throw CommandFailure.refused(
          "the backup has due times or closed classes, which need release 0.5.0 on every host; finish the upgrade first");
    }
    boolean foreign = ErasureOptions.mayBeElsewhere(manifest, standing.origin());
    if (foreign) {
      steps.asForeign(review.revivesThroughMs(standing));
    }
    // Only an open group can be spared the closing.
    if (unfinished == null) {
      requireEras();
      steps.findHomesOfLosses(classes.live());
      if (foreign) {
        steps.findHomesOfNames(name.whole(), manifest.era(), classes.live());
      }
    }
    steps.check(looksFirst() ? name.look() : name.whole(), manifest.era(), unfinished);
    steps.requireEntrances(classes.live());
    classes.requireFit(options.forceRules, steps.homesByClass());
    if (!isLooking()) {
      review.judgeListed(harms);
      // No game has erased anything since the run that began to rewrite was judged.
      if (!name.resumes(unfinished)) {
        review.judgeMarked(lines, standing, classes.live(), harms);
        judgeSetAside();
      }
    }
    if (unfinished == null) {
      String group = Objects.requireNonNull(standing.origin()).group();
      new HeapCheck(named, folder, selection, homes, group, progress)
          .require(parts(), classes.live());
    }
  }

  /** A minted id starts afresh, without the pointers under which such states are kept. */
  private void judgeSetAside() {
    if (!Boolean.TRUE.equals(standing.maySetAside())) {
      return;
    }
    var dropped = new ArrayList<String>();
    try {
      for (String className : classes.live().stream().filter(selection::touches).toList()) {
        Census.mintsSetAside(named, className).stream()
            .filter(id -> selection.has(className, id))
            .forEach(id -> dropped.add(className + "/" + id));
      }
    } catch (CommandFailure unread) {
      // A restore is also the way to replace records that cannot be read.
      harms.add(
          "Any state that a rebuild has set aside for a minted id is dropped, and they cannot be listed: "
              + unread.getMessage());
    }
    harms.add(
        "These objects would lose the states that a rebuild has set aside, which `tenure object rivals CLASS --state --json` exports",
        dropped);
  }

  private void requireEras() {
    if (Math.max(standing.era(), manifest.era()) + (looksFirst() ? 2 : 1) > LAST_ERA) {
      throw CommandFailure.refused(
          "this restore would take more than the %d eras that there are; export the objects, or import the backup's files, into a new group"
              .formatted(LAST_ERA));
    }
  }

  /**
   * Whether the group is first closed under {@link RestoreName#look}, as it may change until then
   * in a way that refuses the restore. One that is half rewritten must never be opened.
   */
  boolean looksFirst() {
    return !standing.isRewriting()
        && (mustBeEmpty()
            || isLooking()
            || !standing.runs(Release.V0_5_1)
            || (!options.force && review.mayYetHarm(lines, standing)));
  }

  /** Refuses by what the group has now that it is closed under {@link RestoreName#look}. */
  void judgeAgain() {
    requireEmptyUnlessOverwritten();
    Standing closed = Restoration.standing(named);
    review.leaveOutListed(closed);
    if (erasures.nameAny()) {
      lines = SavedLines.read(folder, manifest, selection);
    }
    var late = new Harms();
    review.judgeListed(late);
    review.judgeMarked(lines, closed, classes.live(), late);
    late.without(harms).requireAccepted(options.force, progress);
    if (!closed.runs(Release.V0_5_1)) {
      review.requireNoneTravelling(closed, classes.live());
    }
  }

  /** For a restore that does not look first. What has been erased until now does it no harm. */
  void leaveOutLateErasures() {
    review.leaveOutListed(Restoration.standing(named));
  }

  void requireEmptyUnlessOverwritten() {
    if (!mustBeEmpty()) {
      return;
    }
    for (String className :
        named.get("/v1/classes", ClassRoutes.Listing.class).classes().keySet()) {
      if (selection.touches(className) && !Census.isEmpty(named, className)) {
        throw CommandFailure.refused(
            "the group has %s objects. --dry-run says what would change, and --overwrite does it"
                .formatted(className));
      }
    }
  }

  /** Whether an earlier run stopped while it only looked. Its refusals must open the group. */
  boolean isLooking() {
    return name.look().equals(standing.backup());
  }

  private boolean mustBeEmpty() {
    return !options.overwrite && !isBegun();
  }

  private boolean isBegun() {
    var notReviving = new RestoreName(name.plain(), "", name.erasures());
    return name.resumes(standing.backup())
        || (erasures.revive && notReviving.resumes(standing.backup()));
  }

  private boolean canReplace() {
    return options.overwrite && selection.isAll();
  }

  /** How many objects there are to put. */
  long objects() {
    return lines.objects();
  }

  /** Compares every object, which takes as long as an export. */
  List<Differences> differences() {
    Set<String> touched = new TreeSet<>(classes.live());
    touched.addAll(manifest.classes().keySet());
    return touched.stream().filter(selection::touches).map(this::differences).toList();
  }

  private Differences differences(String className) {
    GroupMarks.Ids ids = folder.ids(selection.partsOf(manifest, className), selection);
    return Differences.of(
        named,
        folder,
        parts(),
        selection,
        className,
        classes.live().contains(className),
        review.marks(standing).inDirectory(className, ids),
        review.revivesThroughMs(standing));
  }

  private List<ClassSize> parts() {
    return manifest.parts().stream()
        .filter(part -> part.objects() > 0 && selection.touches(part.className()))
        .toList();
  }
}
