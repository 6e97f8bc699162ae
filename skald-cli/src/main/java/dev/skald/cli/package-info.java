/** The {@code skald} command. Its subcommands live in the packages below this one. */
package dev.skald.cli;
