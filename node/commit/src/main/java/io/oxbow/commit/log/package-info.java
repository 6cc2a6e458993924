/** The write log, which keeps every executed command and stores the large verdict runs. */
package io.oxbow.commit.log;
