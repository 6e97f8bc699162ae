/** The operator's commands for a running application's objects, sagas and calls. */
package dev.skald.cli.ops;
