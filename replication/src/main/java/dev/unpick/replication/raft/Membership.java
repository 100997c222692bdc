package dev.unpick.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.Members;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.RaftGroupMembersView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Changes who belongs to a group: one member at a time, or by force. */
final class Membership {
  /** A newcomer votes once it has saved all that the log held this long ago. */
  private static final int ROUND_TICKS = 20;

  private static final int MAX_HANDOVER_TICKS = 30;

  private record Order(List<String> wanted, CompletableFuture<List<String>> result) {}

  private final String self;
  private final GroupLock lock;
  private final Consensus consensus;
  private final Handover handover;
  private @Nullable Order order;

  /** Below zero unless the order waits for another leader. */
  private int handoverTicks;

  private boolean passedOn;
  private boolean forced;

  /** The end of the log when the newcomer's present round of catching up began. */
  private long roundEnd;

  private int roundTicks;

  Membership(String self, GroupLock lock, Consensus consensus, Handover handover) {
    this.handover = handover;
    this.self = self;
    this.lock = lock;
    this.consensus = consensus;
  }

  /** An order that is repeated ends with the first. Any other takes its place. */
  void change(List<String> wanted, CompletableFuture<List<String>> result) {
    if (order != null && Set.copyOf(order.wanted()).equals(Set.copyOf(wanted))) {
      var _ =
          order
              .result()
              .whenComplete(
                  (voters, error) -> {
                    var _ =
                        error == null
                            ? result.complete(voters)
                            : result.completeExceptionally(error);
                  });
    } else if (consensus.leads() && !(order != null && passedOn)) {
      if (order != null) {
        finish("A later order has taken its place");
      }
      order = new Order(wanted, result);
      handoverTicks = -1;
      passedOn = false;
      beginRound();
    } else {
      lock.then(() -> result.completeExceptionally(new IOException("This replica does not lead")));
    }
  }

  /** After each step of a leader that has committed an entry. */
  void advance(Followers followers) {
    if (consensus.isChangingMembers()) {
      return;
    }
    Members now = consensus.members();
    if (forced || consensus.state().effectiveGroupMembers().getLogIndex() == 0) {
      // From here on the log says who is a member.
      forced = false;
      propose(now);
    } else if (order != null && !passedOn) {
      stepTowards(order.wanted(), now, followers);
    }
  }

  /** After each step of a replica that does not lead. */
  void follow() {
    String leader = consensus.leader();
    if (order == null || passedOn) {
      return;
    }
    if (handoverTicks < 0) {
      finish("The leader changed");
    } else if (leader != null) {
      passedOn = true;
      lock.request(
          leader,
          new Message.ChangeMembers(order.wanted()),
          answer -> finish(answer instanceof Message.Refusal(String reason) ? reason : null));
    }
  }

  boolean isIdle() {
    return order == null;
  }

  void tick() {
    roundTicks++;
    if (order != null && !passedOn && handoverTicks >= 0 && ++handoverTicks > MAX_HANDOVER_TICKS) {
      finish("No other replica took over from the leader");
    }
  }

  /** Makes these the whole group, without a vote. */
  void force(List<String> voters) {
    if (voters.equals(consensus.members().voters())) {
      return;
    }
    consensus.stepDown();
    RaftState state = consensus.state();
    RaftGroupMembersView view =
        Model.view(state.effectiveGroupMembers().getLogIndex(), Members.of(voters));
    if (consensus.isChangingMembers()) {
      state.revertGroupMembers();
      state.updateGroupMembers(view.getLogIndex(), view.getMembers(), view.getVotingMembers(), 0);
    } else {
      state.installGroupMembers(view);
      // MicroRaft promotes a learner only for a change at a later index. Taking it back keeps that.
      state.updateGroupMembers(
          view.getLogIndex() + 1, view.getMembers(), view.getVotingMembers(), 0);
      state.revertGroupMembers();
    }
    forced = true;
  }

  /**
   * Newcomers are filled first. A leader that is leaving hands over for its own removal: after a
   * power cut it might have the only log that can win, and by that log be unable to stand.
   */
  private void stepTowards(List<String> wanted, Members now, Followers followers) {
    List<String> voters = new ArrayList<>(now.voters());
    List<String> joining = wanted.stream().filter(member -> !voters.contains(member)).toList();
    List<String> leaving = voters.stream().filter(member -> !wanted.contains(member)).toList();
    if (joining.isEmpty() && leaving.equals(List.of(self))) {
      handoverTicks = Math.max(0, handoverTicks);
      handover.begin(Collections.max(wanted, Comparator.comparingLong(followers::matchIndex)));
      return;
    }
    if (joining.isEmpty()) {
      if (!leaving.isEmpty()) {
        voters.remove(leaving.getFirst().equals(self) ? leaving.getLast() : leaving.getFirst());
      }
      if (Members.of(voters).equals(now)) {
        finish(null);
      } else {
        propose(Members.of(voters));
      }
      return;
    }
    String newcomer = joining.getFirst();
    long matched = followers.matchIndex(newcomer);
    if (!now.learners().contains(newcomer)) {
      propose(new Members(voters, List.of(newcomer)));
      beginRound();
    } else if (followers.isSilent(newcomer)) {
      propose(Members.of(voters));
      finish(newcomer + " does not answer, and so cannot catch up");
    } else if (matched >= roundEnd && roundTicks > ROUND_TICKS) {
      beginRound();
    } else if (matched >= roundEnd) {
      // Beside a dead voter, the newcomer's vote would be needed for every majority.
      Optional<String> dead =
          leaving.stream().filter(it -> !it.equals(self) && followers.isSilent(it)).findFirst();
      dead.ifPresentOrElse(voters::remove, () -> voters.add(newcomer));
      propose(new Members(voters, dead.isPresent() ? List.of(newcomer) : List.of()));
    }
  }

  private void beginRound() {
    roundEnd = consensus.last().index();
    roundTicks = 0;
  }

  private void propose(Members members) {
    var _ = consensus.node().replicate(Model.change(members));
  }

  private void finish(@Nullable String failure) {
    CompletableFuture<List<String>> result = requireNonNull(order).result();
    List<String> voters = order.wanted();
    order = null;
    lock.then(
        () -> {
          var _ =
              failure == null
                  ? result.complete(voters)
                  : result.completeExceptionally(new IOException(failure));
        });
  }
}
