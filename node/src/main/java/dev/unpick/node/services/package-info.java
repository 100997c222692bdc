/** Loads service jars, and meters their code so that no handler can hold a node. */
@NullMarked
package dev.unpick.node.services;

import org.jspecify.annotations.NullMarked;
