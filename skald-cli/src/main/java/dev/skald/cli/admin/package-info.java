/** The operator's commands for a running cluster's nodes and shards. */
package dev.skald.cli.admin;
