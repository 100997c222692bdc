/** A made-up repair on throwaway data, which has the JIT compile a node's repair code early. */
@NullMarked
package dev.unpick.node.drill;

import org.jspecify.annotations.NullMarked;
