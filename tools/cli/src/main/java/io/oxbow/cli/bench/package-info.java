/** The commands {@code bench}, {@code check} and {@code torture}. */
package io.oxbow.cli.bench;
