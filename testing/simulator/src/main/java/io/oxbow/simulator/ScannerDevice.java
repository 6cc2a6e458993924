package io.oxbow.simulator;

import io.oxbow.client.core.SessionCore;
import io.oxbow.engine.write.WriteId;
import io.oxbow.simulator.SimulatedScanner.Launch;
import io.oxbow.simulator.SimulatedScanner.Storage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A handheld with its outbox, and the faults that it meets. Each fault ends the {@link
 * SimulatedScanner} and starts another. After the faults, the device goes to the sites and users
 * that its pending writes need.
 */
final class ScannerDevice implements Participant {
  private static final int DRAIN_INTERVAL_MILLIS = 500;

  private enum Fault {
    RESTART,
    BACKUP_AND_RESTORE,
    CLONE,
    RESET,
    OTHER_PRINCIPAL,
    OTHER_SITE
  }

  private final RunContext run;
  private final RandomGenerator random;
  private final OperationAudit audit;
  private final String name;
  private final List<Fault> faults;
  private final boolean isRoaming;
  private final List<ScannerDevice> clones = new ArrayList<>();

  /** The sites whose tentative writes a token of this device can name. */
  private final Set<String> visitedSites = new HashSet<>();

  private String principal;
  private String site;
  private Storage storage;
  private SimulatedScanner scanner;
  private boolean stopped;
  private boolean finished;

  private ScannerDevice(RunContext run, OperationAudit audit, Launch launch, List<Fault> faults) {
    this.run = run;
    this.random = run.getRandom();
    this.audit = audit;
    this.faults = faults;
    name = launch.name();
    principal = launch.principal();
    site = launch.site();
    visitedSites.add(site);
    isRoaming = launch.isRoaming();
    storage = launch.storage();
    scanner = new SimulatedScanner(run, audit, launch);
    if (!faults.isEmpty()) {
      scheduleNextFault();
    }
  }

  /** Starts a device with a random subset of the faults. Only a roaming one changes its site. */
  static ScannerDevice startDevice(
      RunContext run, OperationAudit audit, String name, String site, boolean isRoaming) {
    List<Fault> faults = new ArrayList<>();
    for (Fault fault : Fault.values()) {
      if (fault == Fault.OTHER_SITE ? isRoaming : run.getRandom().nextInt(3) == 0) {
        faults.add(fault);
      }
    }

    return new ScannerDevice(
        run, audit, new Launch(name, "user-0", site, isRoaming, new Storage()), faults);
  }

  @Override
  public void stop() {
    clones.forEach(ScannerDevice::stop);
    if (!stopped) {
      stopped = true;
      scanner.stopIssuing();
      drainOutbox();
    }
  }

  @Override
  public boolean isFinished() {
    return finished && clones.stream().allMatch(ScannerDevice::isFinished);
  }

  @Override
  public String toString() {
    List<SessionCore.Entry> pending = scanner.listPendingWrites();
    return "%s of %s at %s with %d pending writes from %s, and the clones %s"
        .formatted(name, principal, site, pending.size(), pending.stream().findFirst(), clones);
  }

  private void scheduleNextFault() {
    scheduleStep(
        random.nextInt(6000),
        () -> {
          injectFault(run.drawElement(faults));
          scheduleNextFault();
        });
  }

  private void injectFault(Fault fault) {
    run.trace().accept(fault + " " + name);
    run.recorder().incrementCount("device_" + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case RESTART -> restartScanner();
      case BACKUP_AND_RESTORE -> {
        Storage backup = storage.copy();
        scheduleStep(random.nextInt(5000), () -> replaceStorage(backup));
      }
      case CLONE -> {
        ScannerDevice clone =
            new ScannerDevice(
                run,
                audit,
                new Launch(
                    name, principal, isRoaming ? run.drawSite() : site, isRoaming, storage.copy()),
                List.of());
        clone.visitedSites.addAll(visitedSites);
        clones.add(clone);
        run.scheduleTask(random.nextInt(2000), clone::stop);
      }
      case RESET -> replaceStorage(new Storage());
      case OTHER_PRINCIPAL -> {
        principal = principal.equals("user-0") ? "user-1" : "user-0";
        restartScanner();
      }
      case OTHER_SITE -> {
        site = run.drawSite();
        restartScanner();
      }
    }
  }

  private void replaceStorage(Storage replacement) {
    storage.erase();
    storage = replacement;
    restartScanner();
  }

  private void restartScanner() {
    run.trace().accept(name + " starts at " + site + " for " + principal);
    scanner.close();
    visitedSites.add(site);
    scanner =
        new SimulatedScanner(run, audit, new Launch(name, principal, site, isRoaming, storage));
    if (stopped) {
      scanner.stopIssuing();
    }
  }

  private void drainOutbox() {
    List<SessionCore.Entry> pending = scanner.listPendingWrites();
    if (pending.isEmpty()) {
      readOnceMore();
      return;
    }
    SessionCore.Entry first = pending.getFirst();
    String blockedPartition =
        first.blockingProblem() == null
            ? ""
            : Objects.requireNonNull(first.write().toBody().args()).path("partition").asText();
    // A blocked write to a shared partition must get its verdict wherever the device is. So must
    // one at its partition's site: restarts there would preempt the lookup of an expired verdict.
    if (SimulatedCluster.SITES.contains(blockedPartition) && !blockedPartition.equals(site)) {
      site = blockedPartition;
      restartScanner();
    } else if (!first.write().principal().equals(principal)) {
      principal = first.write().principal();
      restartScanner();
    } else if (run.ledger()
            .isAheadOfReads(new WriteId(first.write().session(), first.write().sequence()))
        && hasReadLostWrite()) {
      scanner.dropReadGuarantees();
    }
    run.scheduleTask(DRAIN_INTERVAL_MILLIS, this::drainOutbox);
  }

  /** Some node must cover the client's token, unless that names a write which a disk has lost. */
  private void readOnceMore() {
    scanner.readRecords(
        isServed -> {
          finished = isServed || hasReadLostWrite();
          if (finished) {
            scanner.close();
          } else {
            run.scheduleTask(DRAIN_INTERVAL_MILLIS, this::readOnceMore);
          }
        });
  }

  private boolean hasReadLostWrite() {
    return visitedSites.stream().anyMatch(run.ledger()::hasLostDisk)
        && LostEntries.isNamedBy(run.cluster(), scanner.getSessionToken());
  }

  private void scheduleStep(long delayMillis, Runnable step) {
    run.scheduleTask(
        delayMillis,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }
}
