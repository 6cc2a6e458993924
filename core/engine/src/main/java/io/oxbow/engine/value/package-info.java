/** JSON values in a canonical binary encoding, and their conversions. */
package io.oxbow.engine.value;
