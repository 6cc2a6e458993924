package io.oxbow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Queues a listener's events for the test's thread: a link, a message, or {@link #CLOSED}. */
class RecordingListener implements LinkListener {
  private static final String CLOSED = "closed";

  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  @Override
  public void onOpen(Link link) {
    events.add(link);
  }

  @Override
  public void onMessage(Link link, byte[] message) {
    events.add(message);
  }

  @Override
  public void onClose(Link link) {
    events.add(CLOSED);
  }

  Link expectOpen() throws InterruptedException {
    return takeEvent(Link.class);
  }

  byte[] expectMessage() throws InterruptedException {
    return takeEvent(byte[].class);
  }

  void expectClose() throws InterruptedException {
    takeEvent(String.class);
  }

  void expectNoEvent() {
    assertThat(events).isEmpty();
  }

  private <T> T takeEvent(Class<T> type) throws InterruptedException {
    Object event = events.poll(TestFleet.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    assertThat(event).isInstanceOf(type);
    return type.cast(event);
  }
}
