/** What each build of an application has, and what a cluster that runs several of them may use. */
package dev.skald.model.deploy;
