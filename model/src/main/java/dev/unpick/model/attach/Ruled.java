package dev.unpick.model.attach;

import java.util.List;

/**
 * What a database's rules make of one transaction.
 *
 * @param derivations each after those that it depends on
 */
public record Ruled(List<Rule> rules, List<Derivation> derivations, List<Sending> sends) {
  public static final Ruled NOTHING = new Ruled(List.of(), List.of(), List.of());

  public Ruled with(List<Derivation> others) {
    return new Ruled(others.isEmpty() ? List.of() : rules, others, sends);
  }
}
