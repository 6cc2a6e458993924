/** The write-back cache between the executor and the store. It keeps no heap object per record. */
package io.oxbow.commit.cache;
