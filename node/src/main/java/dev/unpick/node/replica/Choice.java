package dev.unpick.node.replica;

import java.util.List;

/**
 * What a choice between histories has done, or would do.
 *
 * @param groups those that had forked
 */
public record Choice(List<Integer> groups, List<Dropped> dropped) {
  /**
   * The actions of one replica that the chosen history lacks.
   *
   * @param file on that node's machine, with one line of JSON for each
   * @param sinceMicros the time of the last action that both histories have
   */
  public record Dropped(String node, int group, long actions, String file, long sinceMicros) {}
}
