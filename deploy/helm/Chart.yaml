apiVersion: v2
name: shoal
description: A Shoal cluster. docs/deployment.md creates the Secrets that it names.
version: 0.1.0
appVersion: 0.1.0
# The preStop hook sleeps without a shell.
kubeVersion: ">= 1.30.0-0"
