/** The layout of a partition in stored rows: heads, bodies, index entries and session marks. */
package io.oxbow.engine.row;
