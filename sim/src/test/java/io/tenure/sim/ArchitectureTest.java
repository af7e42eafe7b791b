package io.tenure.sim;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tenure.core.config.GroupView;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.LongMap;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.Reach;
import io.tenure.core.session.LiveSessions;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.view.ViewPublisher;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import org.junit.jupiter.api.Test;

/** What makes the core fit to simulate, and the order in which its packages may be read. */
class ArchitectureTest {
  /** From the bottom up. A package may use those in earlier rows and in its own. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("port"),
          List.of("rpc"),
          List.of("work"),
          List.of("store"),
          List.of("controller"),
          List.of("path"),
          List.of("gossip", "config"),
          List.of("session"),
          List.of("view"),
          List.of("shard"),
          List.of("layout"),
          List.of("record"),
          List.of("ownership", "directory"),
          List.of("move"),
          List.of("handover"),
          List.of("catalog", "backup", "history"),
          List.of("transfer"),
          List.of("gateway"));

  private static final Set<String> UNSEEDED =
      Set.of(
          "java.lang.System.nanoTime()",
          "java.lang.System.currentTimeMillis()",
          "java.lang.System.identityHashCode(java.lang.Object)",
          "java.lang.Math.random()",
          "java.time.Instant.now()",
          "java.time.Clock.systemUTC()",
          "java.time.Clock.systemDefaultZone()",
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.UUID.randomUUID()",
          "java.util.Collections.shuffle(java.util.List)",
          "java.util.random.RandomGenerator.getDefault()");

  private static final DescribedPredicate<JavaClass> PURE =
      resideInAnyPackage("io.tenure.core..", "io.tenure.placement..");

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/wire/"))
          .importPackages("io.tenure");

  @Test
  void noPackageUsesOneAboveIt() {
    for (int row = 0; row < LAYERS.size() - 1; row++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(row, row + 1))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(row + 1, LAYERS.size()))
          .allowEmptyShould(true)
          .check(CODE);
    }
  }

  /** What the code that serves shards may use of control's packages: values, and messages. */
  private static final DescribedPredicate<JavaClass> IN_THE_VIEW =
      belongToAnyOf(
          Hosts.class,
          Roster.Host.class,
          LongMap.class,
          GroupView.class,
          Reach.class,
          LiveSessions.class,
          Sessions.Session.class,
          SessionCalls.class,
          Countersigns.class);

  @Test
  void shardsAreServedFromTheViewAlone() {
    DescribedPredicate<JavaClass> control =
        resideInAnyPackage(
                "..core.controller..",
                "..core.config",
                "..core.gossip",
                "..core.session",
                "..core.shard.terms")
            .or(belongToAnyOf(ShardMap.class, ViewPublisher.class));
    noClasses()
        .that(
            resideInAnyPackage("..core.shard.replication..", "..core.shard.copying")
                .or(resideInAnyPackage(packages(LAYERS.indexOf(List.of("record")), LAYERS.size()))))
        .should()
        .dependOnClassesThat(control.and(not(IN_THE_VIEW)))
        .check(CODE);
  }

  @Test
  void neitherTheJobsOfAShardNorGossipAndTheConfigurationFormACycle() {
    slices()
        .matching("io.tenure.core.(**)")
        .that(
            DescribedPredicate.describe(
                "share a layer", slice -> slice.getNamePart(1).matches("(shard|gossip|config).*")))
        .should()
        .beFreeOfCycles()
        .check(CODE);
  }

  @Test
  void everyPackageOfTheCoreHasALayer() {
    classes()
        .that()
        .resideInAPackage("io.tenure.core.*..")
        .should()
        .resideInAnyPackage(packages(0, LAYERS.size()))
        .check(CODE);
  }

  @Test
  void theCoreHasNoFilesSocketsOrThreads() {
    noClasses()
        .that(PURE)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..")
                .or(belongToAnyOf(Thread.class, Timer.class, Runtime.class, ProcessBuilder.class))
                .or(
                    DescribedPredicate.describe(
                        "open files, run threads or draw secrets",
                        type ->
                            type.getName()
                                .matches(
                                    "java\\.io\\.(RandomAccess)?File.*|.*\\.SecureRandom"
                                        + "|java\\.util\\.concurrent\\.(.*Executor.*|Thread.*|Fork.*)"))))
        .check(CODE);
  }

  @Test
  void theCoreReadsNoClockAndNoUnseededChance() {
    noClasses()
        .that(PURE)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the result differs from run to run",
                access -> UNSEEDED.contains(access.getTarget().getFullName())))
        .check(CODE);
  }

  @Test
  void theCoreHasNoStaticVariables() {
    fields().that().areDeclaredInClassesThat(PURE).and().areStatic().should().beFinal().check(CODE);
  }

  @Test
  void theSimulatedWorldKnowsNoProtocol() {
    noClasses()
        .that()
        .resideInAPackage("io.tenure.sim.world")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages(2, LAYERS.size()))
        .check(CODE);
  }

  private static String[] packages(int fromRow, int toRow) {
    return LAYERS.subList(fromRow, toRow).stream()
        .flatMap(List::stream)
        .map(name -> "io.tenure.core." + name + "..")
        .toArray(String[]::new);
  }
}
