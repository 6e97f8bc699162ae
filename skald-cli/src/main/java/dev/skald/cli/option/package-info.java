/** Options that several kinds of command share. */
package dev.skald.cli.option;
