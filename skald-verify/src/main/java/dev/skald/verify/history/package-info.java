/** The record of what clients sent and got back: all that passes from the load to the audit. */
package dev.skald.verify.history;
