/** The zstd codec that blocks, frames and the write log share. */
package io.oxbow.replication.compression;
