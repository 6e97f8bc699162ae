/** The commands {@code verify}, {@code demo} and {@code bench}. */
package dev.skald.verify.cli;
