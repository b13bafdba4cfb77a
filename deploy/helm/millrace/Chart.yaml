apiVersion: v2
name: millrace
description: A BPMN workflow engine that scales by adding machines
type: application
version: 0.1.0
appVersion: local
kubeVersion: ">=1.27.0-0"
