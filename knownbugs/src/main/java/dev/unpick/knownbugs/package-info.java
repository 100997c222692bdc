/** For Unpick's own tests of its known issues. It is not distributed. */
@NullMarked
package dev.unpick.knownbugs;

import org.jspecify.annotations.NullMarked;
