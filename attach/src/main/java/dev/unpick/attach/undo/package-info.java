/** Carries out Unpick's steps: locks rows, and gives each the fold of the changes that stand. */
@NullMarked
package dev.unpick.attach.undo;

import org.jspecify.annotations.NullMarked;
