package io.oxbow.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.oxbow.site.replica.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may use only those on the lines above its own. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("api", "runtime"),
          List.of("client", "storage", "engine"),
          List.of("witness", "mirror"),
          List.of("freight", "replay", "replication", "consensus", "checker"),
          List.of("service"),
          List.of("site", "commit"),
          List.of("server", "simulator"),
          List.of("fleet"),
          List.of("cluster"),
          List.of("bench"),
          List.of("cli"));

  private static final String[] PROTOCOL_PACKAGES =
      toPackages(
          List.of(
              "site",
              "commit",
              "consensus",
              "witness",
              "replication",
              "replay",
              "service",
              "client.core"));

  private static final Pattern THREADS =
      Pattern.compile(
          "java\\.lang\\.Thread\\.(?!currentThread).*|java\\.lang\\.Object\\.wait\\(.*"
              + "|java\\.util\\.Timer\\..*|.*\\.parallel(Stream|Sort)?\\(.*"
              + "|java\\.util\\.concurrent\\.(Executors|\\w*ThreadPoolExecutor|ForkJoinPool)\\..*"
              + "|java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor\\)).*");
  private static final Pattern SYSTEM_TIME =
      Pattern.compile(
          "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)|java\\.time\\.\\w+\\.now\\(\\)"
              + "|java\\.time\\.(Clock|InstantSource)\\.system.*|java\\.util\\.Date\\.<init>\\(\\)");
  private static final Pattern UNSEEDED_RANDOMNESS =
      Pattern.compile(
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|java\\.lang\\.Math\\.random\\(\\)"
              + "|java\\.util\\.concurrent\\.ThreadLocalRandom\\..*|java\\.security\\.SecureRandom\\..*"
              + "|java\\.util\\.UUID\\.randomUUID\\(\\)|java\\.util\\.Collections\\.shuffle\\([^,]*\\)");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.oxbow");

  @Test
  void everyModuleHasLayer() {
    classes()
        .that()
        .resideOutsideOfPackage("io.oxbow.testkit..")
        .should()
        .resideInAnyPackage(toPackages(LAYERS.stream().flatMap(List::stream).toList()))
        .check(CLASSES);
  }

  @Test
  void dependenciesPointDownward() {
    for (int layer = 0; layer < LAYERS.size(); layer++) {
      for (String module : LAYERS.get(layer)) {
        List<String> forbidden = new ArrayList<>();
        LAYERS.subList(layer, LAYERS.size()).forEach(forbidden::addAll);
        forbidden.remove(module);
        noClasses()
            .that()
            .resideInAnyPackage(toPackages(List.of(module)))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(toPackages(forbidden))
            .check(CLASSES);
      }
    }
  }

  /**
   * A site replays only the writes that {@code CatalogImpact} selects, so it must know each use.
   */
  @Test
  void executionsUseOnlyTheCatalogMethodsThatCatalogImpactCovers() {
    Pattern covered =
        Pattern.compile(
            "find(Credential|Principal|Submitter)Revocation|findFootprint|getAccepting(OrRetired)?Site"
                + "|get(Guards|Index|LatestProcedures|MaintainedIndexes|Owners|Procedure)"
                + "|get(ReplicaSetMembers|Restores|Restrictions|RetiredSite|Site|VersionState)"
                + "|hasPartition|isSuperseded|lacksPartition"
                + "|getNodeRevocationCsn|streamUsedFieldNames|createKey|equals");
    // CatalogImpact knows what these callers do with the result.
    Set<String> coveredCalls =
        Set.of("listSelecting hasFeatureVersion", "isRejectedBy getAcceptanceKey");
    noClasses()
        .that()
        .haveNameMatching(
            ".*\\.(WriteExecutor|CutoffRule|ConflictScopes|FollowerSuspension|TentativeRunner)"
                + "|io\\.oxbow\\.engine\\.transaction\\.(?!CatalogImpact|IndexStep|AuditRunner).*")
        .should()
        .callMethodWhere(
            describe(
                "the target is another method of Catalog",
                (JavaAccess<?> call) ->
                    call.getTargetOwner().getSimpleName().equals("Catalog")
                        && !call.getOrigin().getName().equals("maySuspendWrites")
                        && !coveredCalls.contains(call.getOrigin().getName() + " " + call.getName())
                        && !covered.matcher(call.getName()).matches()))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.oxbow.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void onlyRaftCoreUsesMicroRaftInternals() {
    noClasses()
        .that()
        .doNotHaveFullyQualifiedName("io.oxbow.consensus.RaftCore")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.microraft.impl..")
        .check(CLASSES);
  }

  @Test
  void noClassUsesRocksDbHandles() {
    noClasses()
        .should()
        .accessTargetWhere(
            describe(
                "the target is a native handle of RocksDB",
                (JavaAccess<?> access) ->
                    access.getTargetOwner().getPackageName().equals("org.rocksdb")
                        && access.getName().equals("getNativeHandle")))
        .check(CLASSES);
  }

  @Test
  void httpServerClassesHaveNoCycles() {
    SliceAssignment byTopLevelClass =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().equals("io.oxbow.server.http")
                ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the HTTP server's top-level classes";
          }
        };
    slices().assignedFrom(byTopLevelClass).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void siteRequestHandlersSeeOnlyPublishedView() {
    noClasses()
        .that()
        .resideInAPackage("io.oxbow.site.request")
        .should()
        .dependOnClassesThat(equivalentTo(Replica.class).or(resideInAPackage("io.oxbow.site.log")))
        .check(CLASSES);
  }

  @Test
  void protocolLogicStartsNoThreads() {
    checkProtocolLogicAvoids(THREADS);
  }

  @Test
  void protocolLogicReadsNoSystemTime() {
    checkProtocolLogicAvoids(SYSTEM_TIME);
  }

  @Test
  void protocolLogicUsesOnlySeededRandomness() {
    checkProtocolLogicAvoids(UNSEEDED_RANDOMNESS);
  }

  @Test
  void protocolLogicOpensNoSockets() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "io.netty..")
        .check(CLASSES);
  }

  @Test
  void checkerIsIndependentOfEngine() {
    noClasses()
        .that()
        .resideInAPackage("io.oxbow.checker..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(List.of("engine", "freight")))
        .check(CLASSES);
  }

  @Test
  void clientNeedsOnlyApiJacksonAndOkHttp() {
    classes()
        .that()
        .resideInAnyPackage(toPackages(List.of("client", "api")))
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            "io.oxbow.client..",
            "io.oxbow.api..",
            "java..",
            "javax..",
            "com.fasterxml.jackson..",
            "okhttp3..",
            "okio..",
            "org.jspecify..",
            "")
        .check(CLASSES);
  }

  @Test
  void storeKnowsNothingOfFreight() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .or()
        .resideInAPackage("io.oxbow.server..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.oxbow.freight..")
        .check(CLASSES);
  }

  private static void checkProtocolLogicAvoids(Pattern methods) {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .or()
        .resideInAPackage("io.oxbow.engine..")
        .should()
        .accessTargetWhere(
            describe(
                "the target matches " + methods,
                (JavaAccess<?> access) ->
                    methods.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  private static String[] toPackages(List<String> modules) {
    return modules.stream().map(module -> "io.oxbow." + module + "..").toArray(String[]::new);
  }
}
