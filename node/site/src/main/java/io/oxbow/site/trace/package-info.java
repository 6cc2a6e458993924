/** Measures the stages in which acknowledgements, reads and verdicts spend their time. */
package io.oxbow.site.trace;
