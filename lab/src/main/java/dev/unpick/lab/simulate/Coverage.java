package dev.unpick.lab.simulate;

/**
 * What a run did, to show that it tested something.
 *
 * @param publishedInOutages revisions, while a service had been away since before their order
 * @param overtakings repairs that changed some action while another was publishing
 */
record Coverage(
    long actions,
    long changedActions,
    long decisions,
    long repairs,
    long faults,
    long publishedInOutages,
    long overtakings) {
  static final Coverage NONE = new Coverage(0, 0, 0, 0, 0, 0, 0);

  Coverage plus(Coverage other) {
    return new Coverage(
        actions + other.actions,
        changedActions + other.changedActions,
        decisions + other.decisions,
        repairs + other.repairs,
        faults + other.faults,
        publishedInOutages + other.publishedInOutages,
        overtakings + other.overtakings);
  }
}
