/** Writes a new user's first project. */
package dev.skald.cli.project;
