/** Tests on real processes, and the architecture rules. */
package io.oxbow.systemtests;
