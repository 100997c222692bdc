/** The smallest application, to copy from: tabs that are charged at wrong prices. */
@NullMarked
package dev.unpick.lab.apps.example;

import org.jspecify.annotations.NullMarked;
