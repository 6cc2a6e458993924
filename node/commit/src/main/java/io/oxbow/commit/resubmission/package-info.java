/** Has forked site nodes resubmit what a gap lost, before they follow the restored history. */
package io.oxbow.commit.resubmission;
