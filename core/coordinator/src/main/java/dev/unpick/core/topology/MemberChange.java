package dev.unpick.core.topology;

import java.util.List;

/**
 * An order for a group's leader. It adds one node at most and removes one at most, and is void
 * unless the members are still as they were seen.
 */
public record MemberChange(int group, String leader, List<String> from, List<String> to) {}
