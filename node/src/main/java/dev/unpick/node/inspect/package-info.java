/**
 * The routes for summaries, decisions, explanations, history and export, and the console's files.
 */
@NullMarked
package dev.unpick.node.inspect;

import org.jspecify.annotations.NullMarked;
