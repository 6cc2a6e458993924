/** An external sort of byte records, for histories that exceed memory. */
package io.oxbow.checker.sort;
