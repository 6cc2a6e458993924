package io.oxbow.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PageSchedulerTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final List<String> servedPrincipals = new ArrayList<>();
  private long nowNanos;
  private final PageScheduler scheduler = new PageScheduler(new ManualLoop(timers), () -> nowNanos);

  @Test
  void costlyPageYieldsToTheLoopAndToOtherPrincipals() {
    schedulePage("bo", 0);
    assertThat(timers).isEmpty();
    for (int index = 0; index < 40; index++) {
      schedulePage("ana", 50);
    }
    schedulePage("bo", 0);
    assertThat(servedPrincipals).containsExactly("bo", "ana");

    timers.get(0).run();
    timers.get(1).run();

    assertThat(servedPrincipals).containsExactly("bo", "ana", "ana", "bo", "ana");
  }

  private void schedulePage(String principal, long costMillis) {
    scheduler.schedulePage(
        principal,
        () -> {
          servedPrincipals.add(principal);
          nowNanos += costMillis * 1_000_000;
        });
  }
}
