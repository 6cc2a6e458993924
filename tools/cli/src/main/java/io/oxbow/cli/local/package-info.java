/** The commands that run a cluster on one machine: {@code cluster}, {@code fault}, {@code demo}. */
package io.oxbow.cli.local;
