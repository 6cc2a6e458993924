/** Values, expressions, procedures and the deterministic write executor. */
package io.oxbow.engine;
