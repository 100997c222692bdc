package dev.unpick.replication.micro;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.Members;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.RaftGroupMembersView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Changes who belongs to a group: one member at a time, or by force. */
final class Membership {
  /** A newcomer votes once it is this close to the end of the log. */
  private static final int CAUGHT_UP_ENTRIES = 100;

  private record Order(List<String> wanted, CompletableFuture<List<String>> result) {}

  private final String self;
  private final Turn turn;
  private final Consensus consensus;
  private @Nullable Order order;
  private boolean forced;

  Membership(String self, Turn turn, Consensus consensus) {
    this.self = self;
    this.turn = turn;
    this.consensus = consensus;
  }

  void change(List<String> wanted, CompletableFuture<List<String>> result) {
    if (order == null && consensus.leads()) {
      order = new Order(wanted, result);
    } else {
      String reason =
          order == null ? "This replica does not lead" : "Its members are already being changed";
      turn.then(() -> result.completeExceptionally(new IOException(reason)));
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
    } else if (order != null) {
      stepTowards(order.wanted(), now, followers);
    }
  }

  /** A leader that leaves ends at the moment that its change commits. */
  void leadershipEnded() {
    if (order != null) {
      boolean reached =
          !consensus.isChangingMembers()
              && Set.copyOf(consensus.members().voters()).equals(Set.copyOf(order.wanted()));
      finish(reached ? null : "The leader changed");
    }
  }

  /** Makes the survivors the whole group, without a vote, if they are too few to elect anyone. */
  void shrinkIfNoMajority(Set<String> gone) {
    List<String> voters = consensus.members().voters();
    List<String> rest = voters.stream().filter(member -> !gone.contains(member)).toList();
    if (rest.size() > voters.size() / 2) {
      return;
    }
    consensus.stepDown();
    RaftState state = consensus.state();
    RaftGroupMembersView view =
        Model.view(state.effectiveGroupMembers().getLogIndex(), Members.of(rest));
    if (consensus.isChangingMembers()) {
      state.revertGroupMembers();
      state.updateGroupMembers(view.getLogIndex(), view.getMembers(), view.getVotingMembers(), 0);
    } else {
      state.installGroupMembers(view);
    }
    forced = true;
  }

  /** Newcomers come first, and a leader that is leaving goes last. */
  private void stepTowards(List<String> wanted, Members now, Followers followers) {
    List<String> voters = new ArrayList<>(now.voters());
    List<String> joining = wanted.stream().filter(member -> !voters.contains(member)).toList();
    List<String> leaving = voters.stream().filter(member -> !wanted.contains(member)).toList();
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
    } else if (followers.isSilent(newcomer)) {
      propose(Members.of(voters));
      finish(newcomer + " does not answer, and so cannot catch up");
    } else if (matched > 0 && matched + CAUGHT_UP_ENTRIES >= consensus.last().index()) {
      voters.add(newcomer);
      propose(Members.of(voters));
    }
  }

  private void propose(Members members) {
    var _ = consensus.node().replicate(Model.change(members));
  }

  private void finish(@Nullable String failure) {
    CompletableFuture<List<String>> result = requireNonNull(order).result();
    List<String> voters = consensus.members().voters();
    order = null;
    turn.then(
        () -> {
          var _ =
              failure == null
                  ? result.complete(voters)
                  : result.completeExceptionally(new IOException(failure));
        });
  }
}
