/** Encrypted objects in an S3-compatible store, through the AWS SDK and Tink. */
package dev.skald.s3;
