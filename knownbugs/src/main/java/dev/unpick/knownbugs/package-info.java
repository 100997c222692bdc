/** For Unpick's own tests of the README's known issues. It is not distributed. */
@NullMarked
package dev.unpick.knownbugs;

import org.jspecify.annotations.NullMarked;
