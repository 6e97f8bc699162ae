apiVersion: v2
name: skald
description: A Skald cluster that runs your application. See docs/containers.md.
type: application
version: 0.7.0
appVersion: 0.7.0
kubeVersion: ">=1.28.0-0"
