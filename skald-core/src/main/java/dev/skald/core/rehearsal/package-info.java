/** Runs a leader's code on made-up work, so that it is compiled before a node leads. */
@NullMarked
package dev.skald.core.rehearsal;

import org.jspecify.annotations.NullMarked;
