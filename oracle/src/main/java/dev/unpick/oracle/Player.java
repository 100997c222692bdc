package dev.unpick.oracle;

/** Takes one action at a time through a world: judges it, audits its record, and applies it. */
record Player(World world, Judge judge, Audit audit) {
  Judgement play(Subject subject) {
    Judgement right = judge.judge(subject);
    audit.check(subject, right);
    world.apply(subject.partition(), subject.action().position(), right.run());
    return right;
  }
}
