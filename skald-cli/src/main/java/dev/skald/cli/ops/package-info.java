/** The operator's commands, which ask a running cluster over HTTP. */
package dev.skald.cli.ops;
