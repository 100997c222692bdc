package dev.unpick.core.revocation;

import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The state of every principal at one moment. It is immutable, so any thread may ask it. */
public final class Revocations {
  public static final Revocations NONE = new Revocations(new HashTrie<>());

  private final HashTrie<PrincipalState> states;

  private Revocations(HashTrie<PrincipalState> states) {
    this.states = states;
  }

  /** It costs what is changed, however many others there are. */
  public Revocations with(Collection<PrincipalState> changed) {
    HashTrie<PrincipalState> next = states;
    for (PrincipalState state : changed) {
      next = next.with(state.principal(), state);
    }
    return new Revocations(next);
  }

  /** Of all that any change has named, in the order of their names. */
  List<PrincipalState> all() {
    var all = new ArrayList<PrincipalState>();
    states.forEach(all::add);
    all.sort(Comparator.comparing(PrincipalState::principal));
    return all;
  }

  public PrincipalState of(String principal) {
    PrincipalState state = states.get(principal);
    return state == null ? new PrincipalState(principal, 0, 0, List.of()) : state;
  }

  public boolean isBlocked(String principal) {
    PrincipalState state = states.get(principal);
    return state != null && state.isBlocked();
  }

  /** Whether a revocation in force cancels an action. */
  public boolean revokes(String service, Action action) {
    return any(action, revocation -> revocation.covers(service, action));
  }

  /** Whether it cannot be told if an action came after the order of a revocation in force. */
  public boolean mayHaveSlipped(Action action) {
    return any(action, revocation -> revocation.mayHaveSlipped(action));
  }

  /** A bundle changes nothing, and writes that stand may rest on it. */
  private boolean any(Action action, Predicate<Ruling.Revoke> test) {
    return action.origin() instanceof Origin.Request request
        && !action.handler().equals(Action.CITE)
        && (any(request.principal(), test)
            || (!request.via().isEmpty()
                && request.via().stream().anyMatch(name -> any(name, test))));
  }

  private boolean any(String name, Predicate<Ruling.Revoke> test) {
    PrincipalState state = states.get(name);
    for (int index = 0; state != null && index < state.inForce().size(); index++) {
      if (test.test(state.inForce().get(index).revocation())) {
        return true;
      }
    }
    return false;
  }
}
