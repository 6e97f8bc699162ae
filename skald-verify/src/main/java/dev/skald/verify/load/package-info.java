/** The load engine: sends Tidewell traffic, retries as the contract says and records it all. */
package dev.skald.verify.load;
