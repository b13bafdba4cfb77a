package api

import "regexp"

// SecretPlaceholder, followed by a secret's name, is all that the engine stores of a secret.
const SecretPlaceholder = "camunda.secrets."

var secretName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,239}$`)

// IsSecretName reports whether a name can be a secret's, and so a file's.
func IsSecretName(name string) bool { return secretName.MatchString(name) }
