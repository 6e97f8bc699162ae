/** Joins the command line, the example and the verifier, none of which knows the others' code. */
package dev.skald.dist;
