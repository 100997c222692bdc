/**
 * Notices that a group has lost some of its history, as in a resume or a restore, and mends what it
 * has in common with other groups. See journal/going-back-in-time.md.
 */
@NullMarked
package dev.unpick.core.recovery;

import org.jspecify.annotations.NullMarked;
