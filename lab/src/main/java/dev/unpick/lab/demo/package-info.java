/** The bad night from start to finish, told for a newcomer. */
@NullMarked
package dev.unpick.lab.demo;

import org.jspecify.annotations.NullMarked;
