/** One run on a local cluster, from start-up to audit. All three commands are made of it. */
package dev.skald.verify.trial;
