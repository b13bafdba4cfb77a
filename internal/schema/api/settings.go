package api

import (
	"fmt"
	"strings"
	"time"
)

// A Setting is one member of Settings. All of them say how long the cluster keeps something.
type Setting struct {
	// Name is that of its flag, without the hyphens in front.
	Name           string
	Default, Least time.Duration
	// ZeroIsForever says that zero is the longest value.
	ZeroIsForever bool
	field         func(*Settings) **int64
}

// The settings.
var (
	Retention   = Setting{Name: "retention", Default: 7 * 24 * time.Hour, field: func(s *Settings) **int64 { return &s.Retention }}
	DedupWindow = Setting{Name: "dedup-window", Default: 24 * time.Hour, Least: time.Second, field: func(s *Settings) **int64 { return &s.DedupWindow }}
	BackupKeep  = Setting{Name: "backup-keep", Default: 7 * 24 * time.Hour, ZeroIsForever: true, field: func(s *Settings) **int64 { return &s.BackupKeep }}

	AllSettings = []Setting{Retention, DedupWindow, BackupKeep}
)

// In returns the setting's value in some settings, which may be nil.
func (s Setting) In(settings *Settings) (value time.Duration, isSet bool) {
	if settings == nil || *s.field(settings) == nil {
		return 0, false
	}
	return time.Duration(**s.field(settings)) * time.Millisecond, true
}

// Set gives the setting a value in some settings.
func (s Setting) Set(settings *Settings, value time.Duration) {
	*s.field(settings) = new(value.Milliseconds())
}

// Flag returns the flag that gives the setting a value.
func (s Setting) Flag(value time.Duration) string { return fmt.Sprint("--", s.Name, "=", value) }

// Longer returns the value that keeps more.
func (s Setting) Longer(a, b time.Duration) time.Duration {
	if s.ZeroIsForever && min(a, b) == 0 {
		return 0
	}
	return max(a, b)
}

// SettingsIn returns the settings that some results of Setting.Flag give. It ignores other flags.
func SettingsIn(flags []string) *Settings {
	settings := new(Settings)
	for _, flag := range flags {
		name, text, _ := strings.Cut(flag, "=")
		for _, s := range AllSettings {
			if value, err := time.ParseDuration(text); err == nil && name == "--"+s.Name {
				s.Set(settings, value)
			}
		}
	}
	return settings
}

// Flags returns a flag for each of the members that are set.
func (x *Settings) Flags() (flags []string) {
	for _, s := range AllSettings {
		if value, isSet := s.In(x); isSet {
			flags = append(flags, s.Flag(value))
		}
	}
	return flags
}

// Unlike returns those members that are set, and that others lack or have with another value.
func (x *Settings) Unlike(others *Settings) *Settings {
	unlike := new(Settings)
	for _, s := range AllSettings {
		value, isSet := s.In(x)
		if other, hasOther := s.In(others); isSet && (!hasOther || value != other) {
			s.Set(unlike, value)
		}
	}
	return unlike
}

// longestSetting is in milliseconds, and fits a time.Duration.
const longestSetting = int64(200 * 365 * 24 * time.Hour / time.Millisecond)

// Check returns an error if a member is out of range. x may be nil.
func (x *Settings) Check() error {
	if x == nil {
		return nil
	}
	for _, s := range AllSettings {
		if value := *s.field(x); value != nil && (*value < s.Least.Milliseconds() || *value > longestSetting) {
			return fmt.Errorf("--%s must be from %s to 200 years", s.Name, s.Least)
		}
	}
	return nil
}
