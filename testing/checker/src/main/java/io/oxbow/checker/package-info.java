/** The history checker and its own sequential freight model. */
package io.oxbow.checker;
