/** An application, checked and indexed by the names under which its parts are stored. */
package dev.skald.model.catalog;
