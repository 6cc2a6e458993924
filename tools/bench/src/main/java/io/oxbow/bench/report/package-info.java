/** The result that every benchmark prints, as text or as one line of JSON. */
package io.oxbow.bench.report;
