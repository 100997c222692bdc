/**
 * What a right repair is: a serial replay of all recorded requests under the rulings, compared with
 * what the partitions hold. It shares no code with the engine.
 */
@NullMarked
package dev.unpick.oracle;

import org.jspecify.annotations.NullMarked;
