package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class InboxTest {
  @Test
  void itSaysHowLongItsOldestMessageHasWaited() throws InterruptedException {
    var inbox = new Inbox(Inbox.Rooms.ofHeap(512 << 20), () -> {});
    inbox.open();
    inbox.offer(new byte[] {1});
    Thread.sleep(5);
    inbox.offer(new byte[] {2});

    assertThat(inbox.unreadMicros()).isGreaterThanOrEqualTo(5_000);
    assertThat(inbox.pollMessage()).containsExactly(1);
    assertThat(inbox.pollMessage()).containsExactly(2);
    assertThat(inbox.unreadMicros()).isZero();
  }
}
