package io.oxbow.bench.load;

import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.client.core.SessionCore;
import io.oxbow.client.core.StoredWrite;
import io.oxbow.engine.write.Caller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Runs scanners whose outboxes are restored from copies, cloned, reset, opened by another principal
 * and carried to other sites. Its state belongs to one event loop; the public methods are for a
 * script's thread.
 */
public final class DeviceFaults {
  /** Its token at each site is valid only there, so some of its verdicts are withheld. */
  static final String SINGLE_SITE_PRINCIPAL = "day-shift";

  private static final int DEVICE_COUNT = 8;
  private static final List<String> PRINCIPALS = List.of(SINGLE_SITE_PRINCIPAL, "night-shift");
  private static final long STEP_MICROS = 20_000;
  private static final double FAULT_RATIO = 0.05;
  private static final double ANY_SITE_RATIO = 0.1;
  private static final long DRAIN_TIMEOUT_MICROS = 120_000_000;

  private enum Fault {
    RESTART_DEVICE,
    RESTORE_OUTBOX,
    CLONE_OUTBOX,
    RESET_OUTBOX,
    CHANGE_PRINCIPAL,
    CARRY_OUTBOX
  }

  private final LoadDriver driver;
  private final LoadWorker worker;
  private final List<String> sites;
  private final Map<List<String>, SiteContext> contexts = new HashMap<>();
  private final List<FaultyDevice> devices = new ArrayList<>();
  private final Map<String, FaultyDevice.Disk> backups = new HashMap<>();
  private final OpenWrites openWrites = new OpenWrites();
  private final Map<String, Long> faultCounts = new TreeMap<>();
  private boolean isStopped;

  public DeviceFaults(LoadDriver driver, List<String> sites) {
    this.driver = driver;
    this.worker = driver.getFirstWorker();
    this.sites = sites;
    for (String site : sites) {
      for (String principal : PRINCIPALS) {
        contexts.put(
            List.of(site, principal),
            driver.createContext(
                site,
                principal,
                ClientKind.RETRYING,
                worker,
                node -> principal.equals(SINGLE_SITE_PRINCIPAL) ? node.site() : Caller.ANY_SITE));
      }
    }
  }

  public void start() {
    worker.runAfterMicros(0, this::runStep);
  }

  /** Stops the writes and faults, and returns how often each fault occurred. */
  public Map<String, Long> stop() {
    return worker.callTask(
        () -> {
          isStopped = true;
          return new TreeMap<>(faultCounts);
        });
  }

  /** Hands each outbox to the principals and sites that its writes wait for, until it is empty. */
  public void drainOutboxes() {
    long deadlineMicros = WallClock.getMicros() + DRAIN_TIMEOUT_MICROS;
    for (List<StoredWrite> waiting = worker.callTask(this::reopenOutboxes);
        !waiting.isEmpty();
        waiting = worker.callTask(this::reopenOutboxes)) {
      if (WallClock.getMicros() > deadlineMicros) {
        throw new LoadException(
            "an outbox does not drain; its first write is " + waiting.getFirst());
      }
      driver.sleepSeconds(0.2);
    }
    var _ = worker.callTask(this::stopDevices);
  }

  /**
   * Records the verdicts of the writes whose outbox was lost or skipped them. No site may have a
   * tail.
   */
  public void auditOpenWrites() {
    openWrites.auditWrites(driver);
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    worker.runAfterMicros(STEP_MICROS, this::runStep);
    SplittableRandom random = worker.random();
    try {
      if (devices.size() < DEVICE_COUNT) {
        devices.add(
            openDevice(
                "device-" + devices.size(),
                getContext(chooseSite(), PRINCIPALS.getFirst()),
                new FaultyDevice.Disk()));
      } else if (random.nextDouble() < FAULT_RATIO) {
        applyFault(
            Fault.values()[random.nextInt(Fault.values().length)], random.nextInt(DEVICE_COUNT));
      } else {
        FaultyDevice device = devices.get(random.nextInt(DEVICE_COUNT));
        device.submitReceipt(choosePartition(device));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyFault(Fault fault, int index) throws IOException {
    faultCounts.merge(fault.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    FaultyDevice device = devices.get(index);
    String name = device.name;
    SiteContext context = device.getSite();
    FaultyDevice.Disk disk = device.crash();
    FaultyDevice.Disk backup = backups.put(name, disk.copy());
    switch (fault) {
      case RESTART_DEVICE -> {}
      case RESTORE_OUTBOX -> disk = Objects.requireNonNullElseGet(backup, FaultyDevice.Disk::new);
      case RESET_OUTBOX -> {
        // Otherwise cloning would in the end give all devices one name.
        name = "device-" + index;
        disk = new FaultyDevice.Disk();
      }
      case CLONE_OUTBOX -> {
        FaultyDevice original = devices.get((index + 1) % DEVICE_COUNT);
        name = original.name;
        context = original.getSite();
        disk = original.copyDisk();
      }
      case CHANGE_PRINCIPAL ->
          context =
              getContext(
                  context.name(), PRINCIPALS.get(1 - PRINCIPALS.indexOf(context.principal())));
      case CARRY_OUTBOX ->
          context =
              getContext(
                  sites.get((sites.indexOf(context.name()) + 1) % sites.size()),
                  context.principal());
    }
    devices.set(index, openDevice(name, context, disk));
  }

  private FaultyDevice openDevice(String name, SiteContext context, FaultyDevice.Disk disk)
      throws IOException {
    return new FaultyDevice(
        name, context, disk, openWrites, principal -> getContext(context.name(), principal));
  }

  private int stopDevices() {
    try {
      for (FaultyDevice device : devices) {
        device.stop();
      }
      return devices.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the first write of each outbox that is not empty. */
  private List<StoredWrite> reopenOutboxes() {
    List<StoredWrite> waiting = new ArrayList<>();
    for (int index = 0; index < devices.size(); index++) {
      FaultyDevice device = devices.get(index);
      List<SessionCore.Entry> entries = device.listPendingWrites();
      if (entries.isEmpty()) {
        continue;
      }
      StoredWrite write = entries.getFirst().write();
      waiting.add(write);
      String site =
          entries.getFirst().blockingProblem() == null
              ? device.getSite().name()
              : FaultyDevice.getPartition(write);
      SiteContext context = getContext(site, write.principal());
      try {
        if (!context.equals(device.getSite())) {
          devices.set(index, openDevice(device.name, context, device.crash()));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return waiting;
  }

  /** Only a site itself may write its partition, so some writes are refused or blocked. */
  private String choosePartition(FaultyDevice device) {
    if (worker.random().nextDouble() < ANY_SITE_RATIO) {
      return chooseSite();
    }
    return worker.random().nextBoolean() ? device.getSite().name() : WorkloadShape.GLOBAL_PARTITION;
  }

  private String chooseSite() {
    return sites.get(worker.random().nextInt(sites.size()));
  }

  private SiteContext getContext(String site, String principal) {
    return Objects.requireNonNull(contexts.get(List.of(site, principal)));
  }
}
